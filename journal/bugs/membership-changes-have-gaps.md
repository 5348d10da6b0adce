# Some membership changes are refused or missed beside restarts and outdated names

Status: open
Rank: 3
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

Membership changes have gaps. `replace-member` waits for ever if each failing attempt outlasts `--timeout`. A forced removal during a change is refused if the other side restarted. An empty directory can be listed under an outdated DNS name. An idle client that missed a single node's growth knows only the failed address. Residuals.

[journal/bugs/replace-member-never-returns.md](../../journal/bugs/replace-member-never-returns.md), [journal/bugs/forced-removal-during-change.md](../../journal/bugs/forced-removal-during-change.md), [journal/bugs/outdated-name-reaches-other-member.md](../../journal/bugs/outdated-name-reaches-other-member.md), [journal/bugs/client-of-single-node-misses-its-growth.md](../../journal/bugs/client-of-single-node-misses-its-growth.md). Inferred by reading. No test.
