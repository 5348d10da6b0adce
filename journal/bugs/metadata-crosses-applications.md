# Under access rules, an application sees the XIDs and contexts of the others

Status: open
Rank: 2
Scripts: none

- **Found by:** a model that read the manual and the journal of 0.3.0.
- **Symptom:** `Recover` lists every branch's XID, owner and coordinator context to every application, a fleet snapshot's messages have the XIDs too, and any certificate reads `xalog status`. The metrics port is plain HTTP without authentication.
- **Done:** `Recover` omits the reason of another application's heuristic decision, which is an operator's free text. A lock conflict names only a branch that the caller may inspect, which costs a lookup for each conflict under rules; `lock_conflict_names_only_a_holder_of_the_callers_application` checks it. It still names the client of a read outside any branch, which has no owner.
- **Why `Recover` keeps a JTA branch:** Take two runs. In one, a branch belongs to another application's manager. In the other, it belongs to the caller's manager, which has been restarted with another application's certificate by mistake. `XAResource.recover` names no manager, so the node gets the same request over the same state. The first run needs the branch omitted. The second needs it listed: a manager may discard a logged commit whose branch no resource lists, and then presumes its abort once the certificate is corrected.
- **Why it keeps the context:** The Java client chooses by a context's run ID which branches its manager sees. An empty one hands it the branches of every manager with the same name, and any other placeholder hides its own, as above.
- **Why `Recover` keeps a coordinator's votes too:** If the rules move a running coordinator's series to another application, its session stays, and it would take an omitted vote for a delivered decision.
- **Why omitting ordered IDs alone hides nothing:** The client of a fleet snapshot relays each store's branches in doubt to the other stores, which must read those XIDs and share no key. Any application that may read a key can create one, as the second test shows. The omission would also end the `permission denied` lines that show an operator that a dead JVM's booking has only another application's resolver.
- **Left to try:** Omitting ordered IDs from `Recover`, together with omitting from a snapshot's messages the branches whose keys its creator cannot read. A field in `RecoverRequest` that names the manager would separate the two runs for new clients, but an attacker would omit it. `status` and the metrics are unchanged, because probes and scrapers of 0.3.0 use them without a role.
- **Tests:** `another_application_sees_no_xid_of_a_branch_in_doubt` in `crates/xalog/tests/end_to_end/tls/access_rules/owners.rs` and `snapshot_message_shows_no_xid_of_another_application` in `crates/xalog-engine/tests/engine/xid_claims.rs` are expected to fail.
