# A converted node with two mirrors keeps a write quorum of three of three while one address of `--peer` has not joined

Status: open
Rank: 3
Scripts: upgrade/conversion-keeps-unanimous-quorum

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** outage. The loss of any one member stops commits and decisions; the mirrored store survived that of a mirror.

**Promise:** promise (a) and promise (b): three voters serve without any one member (docs/replication.md, docs/upgrade.md).

**Trigger** (plain use, then an ordinary fault): at the conversion, the node's `--peer` has a further address. That is its own host name while it listens on its IP address ("`--peer` may include the member's own address"), or with `run --absent-peer` a member that is not started yet. Later one follower dies.

**Expected:** the other two voters commit.

**Got:** no commit for 20 s, and no demotion. Before the kill, `xalog members` shows one leading and two counting voters and one unreachable `joining` row, and `xalog status` exits with 0. `--safe-to-stop` says "a commit needs 3 voters". Removing the extra address with `remove-member` lowers the quorum to 2.

**Runs:** 4 of 4, and 3 of 3 with `--absent-peer`; control 0 of 3.

**Cause:** `convert_node` starts with a write quorum of every copy (crates/xalog-replication/src/state/format.rs:47). `plan_voters` keeps the current quorum up to a majority of voters plus joining members (control/changes.rs:186), which is 3 of 4. That rule is meant for an emptied voter, but also counts the placeholders of `apply_addresses`.

**Suggested fix:** lower the conversion's quorum to a majority before adding placeholders, or count only emptied voters there.

**Test:** [`reproductions/upgrade/conversion-keeps-unanimous-quorum`](../../reproductions/upgrade/conversion-keeps-unanimous-quorum/run), which is expected to fail.

The promises:

- (a) Three or four voters serve without any one member, and five without any two, or without one while another is on an old disk; two voters need both, but either disk may be lost.
- (b) A node and up to four mirrors become a group with `--peer` without copying, refuse to start without it, and serve nothing if the node's disk is older than a mirror's knowledge.
