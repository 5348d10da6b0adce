# `replace-member OLD LEARNER` waits for ever if its leader loses the request

Status: fixed
Scripts: followup/replace-member-waits-for-lost-request

- **Found by:** a model tester, on real processes.
- **Symptom:** the leader takes the request just after it has been cut off. The command prints nothing and never exits.
- **Cause:** it took the request for stored once NEW was listed, which a learner always is.
- **Fix:** it repeats the request while NEW is a learner and OLD a voter. The next leader may not reach the learner yet, which is now a retryable error.
- **Test:** `a_listed_learner_does_not_show_that_it_replaces_a_voter` in `crates/xalog/src/commands/group.rs`.
