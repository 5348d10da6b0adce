# A vote whose `new_xid` is in a series loses its owner at a restart

Status: fixed
Scripts: access/vote-renamed-into-series-loses-owner

- **Found by:** a model tester, on real processes.
- **Symptom:** After a restart, inventory rolled back billing's vote on a key that both may write.
- **Cause:** A vote in a series omitted its owner and relied on the claim, which a rename never made.
- **Fix:** Every vote logs its owner, and a rename claims the new XID's series as a start does.
- **Cost:** `decide_all` can no longer vote in another application's series by a rename.
- **Test:** `vote_under_a_new_xid_claims_its_series_and_keeps_its_owner` in `crates/xalog/tests/end_to_end/tls/access_rules/owners.rs`.
