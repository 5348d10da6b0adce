# A diskless JVM accepted a sole voter beside a demoted member, and sold a slot twice on its old disk

Status: fixed
Scripts: streams/diskless-jvm-accepts-sole-voter

- **Found by:** a model tester, on real processes.
- **Symptom:** After a forced removal, the client no longer refused the store as unreplicated. No release had it.
- **Cause:** The Java client takes two `member_addresses` as proof of replication, and [an earlier fix](sole-voter-reports-no-members.md) listed a sole voter's demoted members there.
- **Fix:** The list is again empty while a sole voter acknowledges alone. Its demoted members are in `learner_addresses`, which clients use only to identify the store.
- **Option that lost:** A new flag, which clients of 0.3.0 would ignore.
- **Test:** `a_sole_voter_beside_a_demoted_member_reports_no_voter_addresses` in `crates/xalog-replication/src/control/tests/forced_removal.rs`, which failed without the fix.
