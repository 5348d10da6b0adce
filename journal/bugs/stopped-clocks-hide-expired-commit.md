# An expired commit can pass for a rollback if both of a machine's clocks stop

Status: fixed
Scripts: none

- **Found by:** a model that read the manual and the journal of 0.3.0.
- **Symptom:** A machine's monotonic and wall clocks both stop for over half of `--outcome-retention`, as in a suspended virtual machine. It understates the age of a vote or a commit, so an outcome that has expired elsewhere [passes for a rollback](k20-unproven-decisions.md).
- **Cause:** Both measures of the age came from that machine. A store expires outcomes only while its own clocks run, so it has the missing time.
- **Fix:** Whoever weighs a missing outcome also measures the age by the wall clock of the store that lacks it: `xalog transaction`, a fleet backup, a snapshot, the Java resolver, a running import and the three clients' one-phase commits. `Rollback` and `GetBranch` report that clock, and a snapshot's message has each vote's time in a suffix that 0.3.0 ignores. A resumed import needs a witness on the node anyway. Nodes of 0.3.0 send neither time, so the fix needs the upgrade.
- **Cost:** It only adds doubt. If that store's clock is ahead by half of the period, the outcome is unknown, or the snapshot refuses the key.
- **Test:** `missing_outcome_is_doubted_if_the_vote_is_old_by_the_clock_of_the_other_store` in `end_to_end/fleet/lookup.rs` and in `two_phase_cases.rs`; `a_commit_that_is_old_by_the_clock_of_the_node_may_have_expired` in `commit_time.rs`; `OrphanResolverTest.stoppedClocksOfTheNodeDoNotHideThatTheSiblingsCommitMayHaveExpired`; `CommitTimeTest.commitThatIsOldByTheNodesClockMayHaveExpired`; `test_commit_that_expires_while_the_machine_is_suspended_is_unknown`. On real nodes, with the voter's clock two hours behind, `export --last-committed` flagged the key before the fix, and now exits with 5.
