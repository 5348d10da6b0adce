# Under access rules, an application sees the XIDs and contexts of the others

Status: open
Rank: 2
Scripts: none

- **Found by:** a model that read the manual and the journal of 0.3.0.
- **Symptom:** `Recover` lists every branch's XID, owner and coordinator context to every application, a lock conflict names the holder's XID and client, and any certificate reads `xalog status`. The metrics port is plain HTTP without authentication.
- **Done:** `Recover` omits the reason of another application's heuristic decision, which is an operator's free text.
- **Why `Recover` keeps a JTA branch:** Take two runs. In one, a branch belongs to another application's manager. In the other, it belongs to the caller's manager, which has been restarted with another application's certificate by mistake. `XAResource.recover` names no manager, so the node gets the same request over the same state. The first run needs the branch omitted. The second needs it listed: a manager may discard a logged commit whose branch no resource lists, and then presumes its abort once the certificate is corrected.
- **Why it keeps the context:** The Java client chooses by a context's run ID which branches its manager sees. An empty one hands it the branches of every manager with the same name, and any other placeholder hides its own, as above.
- **What that does not prove:** It holds only for the XID and context of a JTA branch, for a client that names no manager, and if a manager with a wrong certificate must be protected. It says nothing about ordered IDs, lock conflicts, `status` or metrics. Nor does it cover `owner`, which 0.3.0 did not send: that shows every application the owner's whole subject, although only its own application and `decide_all` can act on it.
- **Left to try:** Omitting the votes of ordered IDs, for which nobody keeps a log, and the holder in a lock conflict. Neither was built. A field in `RecoverRequest` that names the manager would separate the two runs for new clients.
- **Test:** `another_application_sees_no_xid_of_a_branch_in_doubt` in `crates/xalog/tests/end_to_end/tls/access_rules/owners.rs` is expected to fail.
