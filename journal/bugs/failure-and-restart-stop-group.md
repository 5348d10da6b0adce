# A group of three needs an operator if a member crashes before a failed one is demoted

Status: open
Rank: 3
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

A group of three stops after one failure and one restart within about 3 s, before the demotion, or after a power loss of all three from which one does not return. It needs `admit-member --accept-data-loss-risk`. While a member is demoted, the loss of a survivor stops the store too. [journal/bugs/empty-member-blocks-election.md](../../journal/bugs/empty-member-blocks-election.md), [docs/replication.md](../../docs/replication.md).

**Proof:** the leader cannot tell this from a run in which the restarted member has elected the other one, committed with it, and was rolled back. [The runs are equal](empty-member-blocks-election.md#proof) for both survivors, also with [a record in the machine's memory](crash-beside-silent-voter-stops-group.md).

**Test:** `a_survivor_restarts_before_the_demotion_of_a_dead_member` in `crates/xalog-replication/src/control/tests/silent_members.rs`, which is expected to fail.
