# A replaced leader's list made `add-member` report a cancellation

Status: fixed
Scripts: quorum/resumed-leader-cancels-command

- **Found by:** a model tester.
- **Symptom:** a paused leader was replaced, and resumes while `add-member` waits. The command exits with 4 and "another command has cancelled this change", although the member becomes a voter.
- **Cause:** the command took any leader's list without its request for a later one.
- **Fix:** a list has its membership's version, and the command ignores one that is older than the version in which a quorum had stored the request. A list of 0.3.0 has no version, and is believed.
- **Test:** `the_list_of_a_replaced_leader_is_older_than_a_change_and_that_of_a_cancellation_is_not` in `crates/xalog-replication/src/control/tests.rs`. Only the script covers the command's use of that comparison.
