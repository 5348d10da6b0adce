# A feed reports `HISTORY_EXPIRED` while the member that has the history is down

Status: fixed
Scripts: history/feed-expired-while-member-is-down

- **Found by:** a model tester, on real processes.
- **Symptom:** Two members had been refilled, and the third was restarting. A consumer got `HISTORY_EXPIRED`, and so would discard its copy, although the position worked again after the restart.
- **Cause:** At the request timeout, all three clients preferred any member's refusal to the retryable error. They also took the refusal of all configured addresses as final, although those may be only some of the voters.
- **Fix:** `HISTORY_EXPIRED` and `DATA_CORRUPTED` carry `Error.members`: the member's own address, the voters and the learners. A client tries those voters, and returns the refusal only once each of them, and each learner in its endpoint, has given one. Otherwise the error is retryable, and lists each member's answer. `STALE_STORE` of one address proves nothing about the history.
- **Options that lost:** Requiring the refusal of every known address never ends if the endpoint has a former member's address, or if the advertised addresses are unreachable behind NAT. Counting refusals against the number of voters takes a learner or an alias for a voter.
- **Cost:** A position that has expired everywhere gets `UNAVAILABLE` while a voter is down. Members of 0.3.0 send no list, so the client then requires the voters that it has learned of, or else all configured addresses.
- **Test:** `position_expires_only_once_every_voter_lacks_it` in `crates/xalog/tests/replication/change_feed.rs`, and the tests of that name in Python and Java.
