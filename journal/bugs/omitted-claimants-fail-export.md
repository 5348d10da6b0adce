# An export fails once a store omits the former claimant that proves a commit

Status: fixed
Scripts: labels/omitted-claimants-fail-export

- **Found by:** a model tester, on real processes. No release has it.
- **Symptom:** 400 bookings of a coordinator with 16 long former subjects were committed on one store and in doubt on the other. `export` exited with `LOCK_CONFLICT`.
- **Cause:** A snapshot's message repeated every claimant for each booking, and omitted the former ones beyond a size limit.
- **Fix:** A message has each distinct owner once. The limit applies to those, and is over 1,000 owners of ordinary length with 40 stores.
- **Test:** `snapshot_shows_many_branches_whose_commits_only_a_former_claimant_proves` in `crates/xalog/tests/end_to_end/tls/access_rules/owners/snapshots.rs`.
