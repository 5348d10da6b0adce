# A firewall that cuts a voter off in both directions, and rejects connections, has it demoted

Status: open, in part
Rank: 3

- **Found by:** the model that fixed [the demotion of paused voters](pause-then-loss-stops-group.md), by reading.
- **Symptom:** a firewall rejects the connections to one of three voters for more than 3 s, and another voter is lost before that ends. The two running members serve nothing until a forced removal. Nothing is lost.
- **Cause:** a refused connection is the leader's evidence that a process has ended.
- **Fix, in part:** a rule for incoming connections lets the voter's own heartbeats through. A call from its process after a refusal now outweighs the refusals for 3 s, so it keeps its vote, like a silent voter. `a_voter_whose_firewall_rejects_only_incoming_connections_stands_in_for_a_lost_leader` failed without that.
- **Cost:** a survivor that crashes meanwhile [waits for that voter](crash-beside-silent-voter-stops-group.md), as beside a firewall that drops packets.
- **Still open:** if its own calls are blocked too, the others receive exactly what they would after the end of its process.
- **Tried:** without that evidence, no survivor could crash and restart beside a killed process. Counting the demoted member's vote [loses commits](../demotion.md#only-with-evidence). A fix needs evidence from the member's host that a firewall cannot imitate.
- **Test:** `a_voter_behind_a_rejecting_firewall_stands_in_for_a_lost_leader` in `crates/xalog-replication/src/control/tests/silent_members.rs`, which is expected to fail.
