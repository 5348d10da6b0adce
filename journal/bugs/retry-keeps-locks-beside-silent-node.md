# If one node is silent in two attempts of a booking, the second keeps its locks on healthy nodes for 6 s

Status: open, in part
Rank: 4
Scripts: clients/retry-keeps-locks-beside-silent-node

- **Found by:** a model tester, on real processes.
- **Symptom:** One node pauses, so an attempt of `run_with_retries` rolls back. During the retry a node goes silent, and the healthy node's key stayed locked for 5.7 s instead of 0.2 s.
- **Cause:** After one `Unavailable`, later attempts never rolled back for a silent node. That exemption lets a booking commit whose own large request silences its stream, or whose store is 200 ms away.
- **Fix, in part:** The exemption covers only the nodes that have ended an attempt. The script, in which another node goes silent, passes.
- **Open:** The same node can stall again between the retry's start and its response. Two options lost by argument. An exemption only for large requests would end every attempt on a distant or saturated store. A limit that doubles with each attempt would send a large request five or six times.
- **Test:** `retry_rolls_back_beside_another_silent_node`, which failed without the fix, and the expected failure `retry_rolls_back_beside_a_node_that_is_silent_again`. The helper `begin_retried` now reports one failure for each node.
