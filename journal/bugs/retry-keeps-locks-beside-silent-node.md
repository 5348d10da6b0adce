# If one node is silent in two attempts of a booking, the second keeps its locks on healthy nodes for 6 s

Status: open, in part
Rank: 4
Scripts: clients/retry-keeps-locks-beside-silent-node

- **Found by:** a model tester, on real processes.
- **Symptom:** One node pauses, so an attempt of `run_with_retries` rolls back. During the retry a node goes silent, and the healthy node's key stayed locked for 5.7 s instead of 0.2 s.
- **Cause:** After one `Unavailable`, later attempts never rolled back for a silent node. That exemption lets a booking commit whose own large request silences its stream, or whose store is 200 ms away.
- **Fix, in part:** The exemption covers only the nodes that have ended an attempt. The script, in which another node goes silent, passes.
- **Second fix, in part:** The first call of the next attempt runs on the silent node before the others, as [on a slow one](../slow-store.md), so it waits without their locks. Cost: that attempt takes two syncs in turn, and waits at most 50 ms for the other locks. Later attempts do not do so, because that limit could starve them beside a contended key. Giving this order precedence over that for a slow or restarted node failed four tests of `slow_start.rs`.
- **Open:** The same node can stall again in a later call or attempt, under an explicit lock policy, or beside a slow node. Two options lost by argument. An exemption only for large requests would end every attempt on a distant or saturated store. A limit that doubles with each attempt would send a large request five or six times.
- **Tests:** `first_call_of_a_retry_takes_no_other_lock_while_the_same_node_is_silent_again`, `retry_rolls_back_beside_another_silent_node`, and the expected failure `retry_rolls_back_beside_a_node_that_is_silent_again`. The last two now take their lock in an earlier call. The helper `begin_retried` reports one failure for each node, and then another error.
