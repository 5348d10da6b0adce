# The upgrade's check of a restored store does not name the upgrade that it waits for

Status: fixed
Scripts: dates/upgrade-step-waits-without-naming-upgrade

- **Found by:** a model tester, on real processes. Release 0.3.0 has it too.
- **Symptom:** Step 2 of the upgrade from format 3 waits for `xalog status --endpoint`, which exited with 4 and advised only `--endpoints` or a waiver.
- **Cause:** Only the error for a listed node that does not serve named the upgrade.
- **Fix:** The error for an unlisted store names it too, and step 2 has this exception. [The wait itself](restored-store-waits-for-last-upgrade.md) is open.
- **Test:** `a_restored_store_refuses_votes_and_commits_until_a_check_of_every_store_has_passed` in `end_to_end/fleet/timelines.rs` asserts the advice. Only the script runs format 3.
