# A running feed does not learn of replaced members

Status: fixed
Scripts: history/feed-forgets-new-members

- **Found by:** a model tester, on real processes.
- **Symptom:** Both followers were replaced while a feed read from the leader. After that leader failed, the feed got `UNAVAILABLE` for good, while the same client's commits worked.
- **Cause:** Only a stream's first response had `member_addresses`, and the feeds ignored the members that their client knew.
- **Fix:** A member sends the addresses again after each change. The Python and Java feeds also try their client's addresses.
- **Cost:** Each response compares the list of voters, under the member's mutex.
- **Test:** `running_feed_resumes_on_members_that_joined_after_its_subscription` in `crates/xalog/tests/replication/change_feed.rs`.
