# Decision logs of 0.1.0 and 0.2.0 can split or drop a commit after their upgrade

Status: fixed
Scripts: none

- **Found by:** a model that read the manual and the journal of 0.3.0.

| Case | Cause | Fix | Test |
|---|---|---|---|
| `resolve` on a copy of a coordinator's log, with incomplete `--endpoints`, releases a commit that a node needs | Those releases did not record [unanswered endpoints](old-log-releases-without-unpinned-node.md) | Each of their epochs counts as having had one. Cost: the outcomes that they had not released stay on the nodes | `epochs_of_format_version_2_may_have_listed_any_endpoint` |
| An Atomikos JVM loses its log under 0.2.0, and is upgraded in another's directory | The import [claimed transactions](other-managers-old-log-claims-lost-log.md) | None was needed: an import [no longer presumes a rollback](old-log-rolls-back-database-branch.md) | `CrashRecoveryTest.firstImportOfAtomikosOwnLogDoesNotReplaceALostLog` |
| After a downgrade, a JVM with another name imports first, and this one drops a decision for an omitted node | The [check of resource names](atomikos-reupgrade-forgets-resource-name.md) depended on the ID file, which the other JVM renames | It also precedes every import of one of this JVM's decisions | `LogImportTest.resourceOfADowngradeIsRequiredAfterAnotherJvmHasImportedTheIdFile` |
