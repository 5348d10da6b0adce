# Amazon S3, the container image and the manifests never ran in their real environment

Status: open
Rank: 4
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

Documented features that never ran in their real environment: Amazon S3, the container image, the manifests on a cluster, the dashboard's rendering, NFS detection, and message brokers as XA resources. The final check omitted rolling upgrades, backups, Spring, skewed clocks, and Python and Rust snapshots and feeds. [journal/archive.md](../../journal/archive.md), [docs/kubernetes.md](../../docs/kubernetes.md), [journal/final-check.md](../../journal/final-check.md).

Inferred by reading. No test.
