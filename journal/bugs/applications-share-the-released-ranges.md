# One application can take 15/16 of a store's released ranges

Status: open
Rank: 3
Scripts: none

- **Found by:** a model tester, by reading, and the fix of [the early expiry](foreign-releases-expire-ordered-ids.md).
- **Symptom:** Under access rules, one application's releases that do not touch take 234,000 of the 250,000 ranges. Another then gets `OVERLOADED` after about 7,800 new ranges, so its outcomes take space. Ranges of ordered IDs go after two days, and others never. 25,000 of them also shorten every resolver's time from `--ordered-id-retention` to two days.
- **Cause:** A range has no owner, and a store has one limit and one watermark.
- **Tried, and kept:** The last eighth of the limit is a reserve. An application may add a range there only while it has added fewer of them than remain. Before, the first range of any other application was refused.
- **Why that is no whole fix:** The counts are in memory, so after each restart or failover the first application takes half of the rest again. They also do not fall when a range merges, until the whole reserve is free. A reserve large enough for equal shares would refuse a single application long before the limit.
- **Cost:** Under access rules, a single application is refused from about 234,000 ranges instead of 250,000, and between 219,000 and that after it has added enough ranges that have merged since.
- **Why the [shares of snapshots](snapshot-holds-delay-other-applications.md) do not carry over:** A share needs the owner of each range, and only a claim names one. An application keeps only its latest 10,000 claims of finished series, so one that releases a range in each of 250,000 series never counts as having more than that. Keeping a claim for as long as its range would apply the limit of 100,000 claims to applications that start many processes, and refuse their branches instead of their releases. This is by reading; nothing was built.
- **Left to try:** An owner number in each release record and each range of a checkpoint, and a watermark for each application.
- **Test:** In `crates/xalog-engine/tests/engine/xid_claims.rs`, `releases_of_another_application_leave_room_for_ranges` passes, and `releases_of_another_application_leave_an_equal_share_of_the_ranges` is expected to fail.
