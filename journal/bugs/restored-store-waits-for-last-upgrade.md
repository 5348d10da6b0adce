# An upgraded store that needs the fleet check refuses writes until an operator runs it

Status: open
Rank: 3
Scripts: dates/restored-store-waits-for-last-upgrade

- **Found by:** a model tester, on real processes. Another showed that it had been marked as fixed too early.
- **Symptom:** Format 3 has restored a fleet, and nobody has run its optional check. The first upgraded store refuses writes until `xalog status --endpoints` has checked it.
- **Cause:** A store does not know its partners' addresses, so only an operator's command can compare them.
- **Tried:** [The errors of `status` name the upgrade](upgrade-step-waits-without-naming-upgrade.md), and the earlier release's check avoids the wait. Neither is a fix. Confirming a store without its partners lost, because that lets a split fleet vote.
- **Fixed part:** The store used to wait for the last store's upgrade too. `status --endpoints` now reads the restore of a node of format 3, and has it record its partners' timelines with that release's `RecordRestores`. On real processes, the upgraded store then took writes beside it, and so did the second store after its own upgrade. If that node had voted without a check, the command exited with 8, as it does after the upgrade. The command still lists such a node as unreachable, and exits with 6. A waiver for it must be repeated after its upgrade.
- **Option that lost,** by argument: Refusing to open such a directory until the earlier release has checked it. That release cannot check a partner that is upgraded already, so the store could never start.
- **Proof:** In one run every store was restored from the cut. In another a partner was not. The upgraded store's directory and its clients' requests are equal, and its first vote splits transactions in the second. So it must refuse in both until it is told of its partners.
- **Test:** Commit 4f113357 has the script `reproductions/dates/restored-store-waits-for-last-upgrade`, which needs a binary of format 3. `a_record_counts_only_if_the_same_restore_has_it_before_its_first_vote` covers the conversion of the status; no test in CI runs that check against format 3.
