# A member that is restored from a memory snapshot stays admitted

Status: closed; what remains is outside the [assumptions](../../docs/guarantees.md#assumptions)
Scripts: none, because it needs a hypervisor (K11)

- **Found by:** reasoning before 0.2.0.
- **Symptom:** without a readable `/dev/vmclock0` that has a generation counter, the restored member votes or confirms with an old log and promise.
- **Cause:** its admission is in memory, which the snapshot restores.
- **Fix, in part:** the member exits if that counter changes. A leader that is still alive now also revokes the admission of a member that has less than it confirmed; before, it took the member's word (`leader_revokes_the_admission_of_a_member_that_is_restored_from_a_memory_snapshot`).
- **Test:** `crates/xalog-simulation/src/group/directed_tests.rs`, `history_point_reveals_the_vote_of_a_member_that_is_restored_from_a_memory_snapshot`. A paused process stands for the snapshot.

## Proof

A leads, and C is cut off. B is admitted at time t.

- **One.** B is paused at t. A is lost. B resumes, and B and C must elect a leader.
- **Two.** A snapshot of B is taken at t. B confirms a commit to A. A is lost, and B is restored from the snapshot.

B and C have the same memory and disks in both, and A is gone. Only the hypervisor knows the difference. A member could give up its admission after any jump of its clock, but a restored guest's clock need not jump, and a pause beside one failed member would then stop the store. No fix is left to try.
