# Decision logs of 0.1.0 and 0.2.0 can split or drop a commit after their upgrade

Status: open
Rank: 2
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

Decision logs of 0.1.0 and 0.2.0 can split or drop a commit. (a) `resolve` on a copy with incomplete `--endpoints` releases a commit that a node still needs. (b) An Atomikos JVM loses its log under 0.2.0 and is upgraded in another's directory. (c) After a downgrade, a JVM with another name imports first in a shared directory, so this JVM skips its check and import. Residuals; the import changed after (b) was written.

[journal/bugs/old-log-releases-without-unpinned-node.md](../../journal/bugs/old-log-releases-without-unpinned-node.md), [journal/bugs/other-managers-old-log-claims-lost-log.md](../../journal/bugs/other-managers-old-log-claims-lost-log.md), [journal/bugs/atomikos-reupgrade-forgets-resource-name.md](../../journal/bugs/atomikos-reupgrade-forgets-resource-name.md). Inferred by reading. No test.
