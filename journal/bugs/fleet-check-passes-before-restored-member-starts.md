# Without `--restored-cut`, `status` exits with 0 beside an ignored restore while the restored members have not started

Status: open, in part
Rank: 2
Scripts: uploads/fleet-check-passes-before-restored-member-starts, uploads/cut-check-passes-without-restored-member

- **Found by:** a model that reviewed [the check of members](fleet-check-passes-ignored-restore.md), on real processes.
- **Symptom:** The operator restores one member of each group, leaves the other directories in place against the manual, and starts those first. `status --endpoints` exits with 0, and the stores serve the writes that the restore should have discarded.
- **Cause:** The check sees only the members that answer.
- **Proof for `status`:** Its arguments and every response equal those of a fleet that was never restored and has one member of each group down, which must pass.
- **Fixed part:** `resolve --accept-data-loss` passed too. It now exits with 4 if a named store has never accepted a loss and has an unreachable member. It still passes for a store with an earlier restore.
- **Changed test:** `resolve_accepts_the_data_loss_of_the_last_member_of_a_group` had left out `xalog accept-data-loss`, so it got this refusal. It now runs that step of the manual.
- **Second fixed part:** The manual's check now passes the cut that `restore` prints, as `--restored-cut`. It exits with 4 unless a store serves that cut, and none has voted since: the old members may serve an earlier restore of the same cut. The flag is no fix for a command that lacks it, where the proof holds. It also holds with the flag if [nodes of 0.3.0 have only committed in one phase](cut-check-passes-after-one-phase-commit.md) since an earlier restore of the cut, and either the restored member is not listed, or the upgrade was finalized without a later write.
- **Not tried:** No fix was attempted for those two cases with 0.3.0. The second script shows the unlisted member on real processes. The finalized upgrade is known only from reading, and has no test.
- **Option that lost:** A step of the manual that required that no member is `unreachable`.
- **Test:** `status_without_the_cut_fails_while_the_restored_member_of_a_group_is_down` is an expected failure. Commit 4f113357 has the script `reproductions/uploads/cut-check-passes-without-restored-member`, which needs 0.3.0. `status_fails_while_a_group_serves_without_the_restore_of_one_member` covers `resolve`, and `status_with_the_cut_fails_while_the_restored_member_of_a_group_is_down` the flag.
