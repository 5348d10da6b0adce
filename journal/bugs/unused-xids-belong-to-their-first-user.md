# Another application can take an XID or a series that a store has not seen yet

Status: open
Rank: 2
Scripts: access/known-b15-foreign-xids-outside-a-series

- **Found by:** a model tester, on real processes.
- **Symptom:** Under access rules, any certificate can roll back a JTA manager's next XID, whose branch then fails with `DUPLICATE_XID`. An application can also claim or release another's series on a store that this series has not used, which then refuses all of its branches. If it votes there under the XID of a booking whose process has died, resolvers leave that booking to an operator. A series from before the rules likewise goes to its first user, with the right to release its earlier outcomes.
- **Cause:** An XID does not name its application, so a store can only trust the first one that uses it.
- **Tried:** Refusing `Rollback` of an unknown XID to certificates without an application. A refused `Execute` records the same rollback, and must, or every misconfigured client would get an unknown outcome.
- **Why one namespace has no fix for starting a branch:** Take an application that starts a branch under an unused XID of its own manager, and one that starts the same branch under the XID that another's manager will draw next. The node gets the same request over the same state, and must accept only the first.
- **Why the rollback of an unknown XID must bind every application:** Take a recovery that runs with another application's certificate, while the dead process's one-phase commit is still in the network. It gets `ROLLED_BACK`, and reports that. If that bound only its own application, the commit would then succeed. `rollback_of_an_unknown_xid_excludes_a_late_commit_of_any_application` checks this. The same holds for the release of an unclaimed series. Refusing either request would stop the recovery of an XID that never reached the store. And neither change would stop an attacker, who takes the XID or the series with an `Execute` instead.
- **Done:** A lock conflict [no longer names another application's XID](metadata-crosses-applications.md), from which its next ones follow. `Recover` and snapshots still do.
- **Left to try:** A namespace of XIDs for each application, which is the only way around the proof. It needs the application as a parameter of resolvers' and operators' requests, which those of 0.3.0 lack, and an identity of applications that [survives every change of the rules](../application-identity.md). It also has the wrong answer above, because that recovery would search its own namespace. A series ID that is a hash of the application's name would cover series, but not existing coordinator logs.
- **Second reader:** A model has checked the argument, and found no gap while clients of 0.3.0 must keep working.
- **Test:** `another_application_cannot_take_an_unused_xid` in `crates/xalog/tests/end_to_end/tls/access_rules/owners.rs` is expected to fail.
