# A commit that one store still retains decides a transaction that reuses its ID on another

Status: open
Rank: 2

- **Found by:** a model developer, while fixing [the expired case](expired-outcome-decides-reused-xid.md). It was shown on two engines in one process.
- **Symptom:** a transaction commits on two stores. Its outcome expires on the first and is flushed, while the second has a longer retention, more downtime or a later commit. A manager then uses the ID again on the first. The old commit proves the new vote. XA forbids that manager to repeat an ID, and no client of xalog does.
- **Cause:** a vote and an outcome are linked only by the global transaction ID.
- **Tried:** `is_reused` covers the time until the flush. Comparing the commit's time with the vote's needs two nodes' wall clocks, and would doubt right commits after a step. Left to try: a lower bound of each outcome's age from the uptime, against the upper bound of the vote's. That covers a longer retention and more downtime, but not the test's later commit: it precedes the new vote by less than any bound's error, and the records are equal if it follows a first vote instead.
- **Test:** `two_phase_cases.rs`, `reused_xid_does_not_follow_an_earlier_commit_that_another_store_still_retains`, is expected to fail.
