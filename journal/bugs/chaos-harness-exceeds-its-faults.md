# `xalog chaos` causes faults that it has not chosen

Status: fixed
Scripts: none

- **Found by:** CI at a load average near 200, and [a run with moving connections](../thread-packing.md#faults).
- **Symptom:** no group of a run had a leader for 90 s, whether or not it had a fault. In the other run, a group rightly elected nobody after the loss of a disk.
- **Cause of the first:** the relays between members shared two threads with all clients and proxies. At a load average of 50, those threads were already runnable for 94% of the time. All three groups lost their leaders within the same second, three times, while the members' timers were on time. The overload itself was not reproduced.
- **Cause of the second:** a fault started once every member was admitted, but a joining or demoted voter can be admitted. The harness killed a voter while another was joining, and later destroyed the directory of a survivor of that demotion.
- **Fix:** each relay has a thread, which uses at most 7% of a core. A fault starts only when every other member follows the leader and reports the same number of voters. A demotion between that check and the fault remains possible.
- **Test:** `bytes_are_relayed_while_the_runtime_of_the_run_is_blocked` and `a_group_with_an_admitted_member_that_does_not_vote_is_not_redundant` in `crates/xalog-harness`.
