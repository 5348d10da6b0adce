# A reader sees undecided writes by altering a fleet snapshot's message

Status: fixed
Scripts: access/known-b13-altered-snapshot-shows-undecided-write

- **Found by:** a model tester, on real processes.
- **Symptom:** A read-only application changed one store's evidence to `Committed` in the last `AdvanceSnapshot`, and read a write that was then rolled back.
- **Cause:** The stores trusted the evidence that the client relays between them.
- **Fix:** Under access rules, no evidence shows a branch in doubt: it [follows its own decision](foreign-sibling-exposes-undecided-write.md). An altered message can then only hide a write, from the client that has altered it. Without rules, every client may commit that branch anyway.
- **Options that lost:** Signing the messages with the nodes' TLS keys. It needs a new message format, and an honest store's evidence can be another application's commit.
- **Cost:** That of the linked fix.
- **Test:** `altered_snapshot_message_shows_no_undecided_write` in `crates/xalog/tests/end_to_end/tls/access_rules/owners.rs`.
