# A group needs the operator after one lost disk and one restart

Status: fixed; the rest is outside the fault model
Scripts: record/empty-member-blocks-election (K31)

- **Found by:** a model tester, on real processes.
- **Symptom:** one member comes back empty, and another restarts before it is refilled. All three run, but nothing is served until `admit-member --accept-data-loss-risk`. Nothing is lost.
- **Cause:** the empty directory has a new ID, which only an admitted follower can witness, and the restarted one is admitted only by the old ID.
- **Tried:** I considered taking the empty directory as proof that the one permitted loss has happened, so that the restarted member is intact. That is unsafe. The empty directory may be a substitute under the same name, while the real member is only cut off. The restarted member may then be the one that lost data: it elected the real member, confirmed its commits and was rolled back. The old leader sees the same replies in both cases. The manual now names the remedy.
- **Fix:** the leader [demotes](../control-plane.md) the old ID as soon as the empty directory answers, or 3 s after its process has ended. Either survivor may then restart, however long the refill takes. A restart before the demotion is two failures of three at once. It still needs `admit-member`, as the proof below shows and the manual says.
- **Tests:** `group_recovers_from_an_empty_member_and_a_later_restart` and `empty_member_and_a_simultaneous_restart_wait_for_the_operator` in `crates/xalog-simulation/src/group/directed_tests.rs`, and `the_survivors_restart_while_an_emptied_member_is_refilled` in `crates/xalog/tests/replication/membership.rs`.

## Proof

A leads epoch 1, with followers B and C.

- **One.** C's disk is lost, and it starts empty. B restarts on its own disk.
- **Two.** A is cut off. B and C elect C, which commits. C is cut off from A and B, and a substitute starts empty under its name. B restarts on an image from before the election.

A and B have the same memory and disks in both, and get the same replies from the empty directory. Two has only one loss, B's, and C still has the commit. If A admitted B, it would serve without that commit. So it must wait in One too. No fix is left to try.
