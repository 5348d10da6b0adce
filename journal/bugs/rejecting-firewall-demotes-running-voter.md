# A firewall that rejects connections has a running voter demoted

Status: open
Rank: 3

- **Found by:** the model that fixed [the demotion of paused voters](pause-then-loss-stops-group.md), by reading.
- **Symptom:** a firewall rejects the connections to one of three voters for more than 3 s, and another voter is lost before that ends. The two running members serve nothing until a forced removal. Nothing is lost.
- **Cause:** a refused connection is the leader's evidence that a process has ended.
- **Tried:** without that evidence, no survivor could crash and restart beside a killed process. Counting the demoted member's vote [loses commits](../demotion.md#only-with-evidence). A fix needs evidence from the member's host that a firewall cannot imitate.
- **Test:** `a_voter_behind_a_rejecting_firewall_stands_in_for_a_lost_leader` in `crates/xalog-replication/src/control/tests/silent_members.rs`, which is expected to fail.
