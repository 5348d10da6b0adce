# A group of three needs an operator if a member crashes before a failed one is demoted

Status: open
Rank: 3
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

A group of three stops after one failure and one restart within about 3 s, before the demotion, or after a power loss of all three from which one does not return. It needs `admit-member --accept-data-loss-risk`. While a member is demoted, the loss of a survivor stops the store too. [journal/bugs/empty-member-blocks-election.md](../../journal/bugs/empty-member-blocks-election.md), [docs/replication.md](../../docs/replication.md).

Observed. No test; `empty_member_and_a_simultaneous_restart_wait_for_the_operator` asserts it. The entry has a proof that no fix exists.
