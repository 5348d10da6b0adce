# The accounting of a follower's space omitted its tables' inodes and a separate index volume

Status: fixed
Scripts: none

- **Found by:** a model that read the manual and the journal of 0.3.0. No outage was seen.
- **Symptom:** A store kept admitting values while its only follower's index volume could take no table. A follower's inodes were overestimated by the tables that it lacked. The timeout of a full leader doubled without limit while the leadership kept returning.
- **Cause:** A follower's report did not say whether `index/` has a volume of its own, or how many tables it has.
- **Fix:** The report has both. The fuller of the two volumes limits the writes, and each missing table counts as an inode. The timeout of a transfer doubles at most five times.
- **Cost:** A follower's index volume needs room for a reserve, as a leader's does. Full members with misleading reports can hand over every 160 s for ever.
- **Test:** `values_are_refused_while_the_index_volume_of_the_only_follower_is_full` in `crates/xalog-simulation/tests/simulation/followers/space.rs`, `an_estimate_follows_each_change_of_the_manifest` in `crates/xalog-replication/src/space_report.rs`, and `the_timeout_of_a_transfer_has_a_limit` in `crates/xalog-replication/src/control/leader_health.rs`.
