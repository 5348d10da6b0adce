# One common entry joins two applications of one name

Status: fixed
Scripts: subjects/common-entry-joins-equal-names

- **Found by:** a model tester, on real processes.
- **Symptom:** Two stores used the name `writer` for billing and for inventory, and a third subject had been in both. A resolver counted inventory's vote for billing's booking, and committed that on one store alone.
- **Cause:** One name and any common entry [made one application](../application-identity.md), even if that entry was neither owner's.
- **Fix:** With one name, one list must have the other owner's entry. A list that is cut to 16 checksums may have any higher one.
- **Option that lost:** Letting a node's current rules overrule the logged lists, which would leave [a moved subject's vote](moved-subject-leaves-vote-in-doubt.md) in doubt again.
- **Cost:** If one edit replaces a subject, its dead process's vote no longer matches its successor's claim through a third subject. Listing both lets the resolver finish.
- **Test:** Both `remote_name_does_not_count_...` tests in `crates/xalog-access/src/owner.rs`, which now have common entries.
