# A commit decides another transaction that has voted under the same ID by then, or within 10 s

Status: open, in part
Rank: 2

- **Found by:** a model developer, while fixing [the expired case](expired-outcome-decides-reused-xid.md). It was shown on two engines in one process.
- **Symptom:** a transaction commits on two stores. Its outcome expires on the first and is flushed, while the second has a longer retention, more downtime or a later commit. A manager then uses the ID again on the first. The old commit proves the new vote. XA forbids that manager to repeat an ID, and no client of xalog does.
- **Cause:** a vote and an outcome are linked only by the global transaction ID.
- **Fixed part:** a commit follows every vote of its transaction. So one that precedes a vote by over 10 s proves nothing in `xalog transaction`, a fleet backup or a snapshot. Two comparisons must both show that: the two nodes' times, and the two ages, each by its own node. A skew changes only the first and a step only the second, so neither alone doubts a right commit. [Both together do](corrected-clock-doubts-commit.md). On real nodes, a vote 13 s after such a commit was decided as committed and exported; now the decision is unknown, and the export exits with 5.
- **Option that lost:** a lower bound of the outcome's age from the uptime needs no wall clock, but misses the store that had more downtime.
- **Proof for the rest:** in both runs, b votes, a votes under the same global ID, and b commits, at the same times. In one they are a single transaction, and in the other two. The stores get the same requests, and only the first may commit on a. The 10 s cover the time between two stores' responses; a smaller margin would doubt right commits. A clock that is off by more than the gap also hides it.
- **Checked:** A second reader (a model) has checked that proof, and it holds: the earlier transaction need not have used a, so no retention or further record on a store separates the runs. It covers a commit that follows the new vote. For one that precedes it, a measured time between the responses could shorten the 10 s, but not below the timestamp's resolution of 1 s.
- **Test:** in `two_phase_cases.rs`, `commit_that_precedes_a_vote_does_not_decide_it` and `no_step_of_one_clock_makes_a_commit_precede_its_vote`. `reused_xid_does_not_follow_an_earlier_commit_that_another_store_still_retains` is expected to fail.
