# After a failover to PostgreSQL's standby, recovery rolls back half of a logged commit

Status: fixed
Scripts: connectors/atomikos-forgets-unreplicated-commit

- **Found by:** a model tester, on real processes.
- **Symptom:** A `COMMIT PREPARED` that waited for the synchronous standby was interrupted, and the standby was promoted. Recovery rolled the branch back there, although xalog had committed.
- **Cause:** Atomikos repeated the commit on the old primary, took its `XAER_NOTA` for success, and deleted the record. Narayana's replay did the same once the branch was not listed. Agroal's recovery resource had hidden that by failing every such call, and [its replacement](recovery-keeps-a-dead-connection.md) exposed it.
- **Fix:** Under Atomikos, the record outlasts a commit that failed at first in a resource other than xalog's. Under Narayana, SQLSTATE 42704 no longer completes a branch.
- **Cost:** Such a record stays for ever, as after a crash at that step. Narayana warns of it in each scan.
- **Test:** `ResourceSafetyTest.commitThatOnlyTheOldPrimaryHasIsRepeatedAfterAFailover`, under both managers, with a wrapper that gives those answers.
