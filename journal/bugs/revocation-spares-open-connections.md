# An open connection keeps its operator's or peer's role after a revocation

Status: open
Rank: 2
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

Revocation is incomplete. Open connections keep their operator or peer role until they close, and both roles bypass the rules. A malformed rules file leaves the previous rules in force. Without rules, every certificate reads and writes every row; without TLS, every caller has every role. [docs/deployment.md](../../docs/deployment.md), [docs/access-rules.md](../../docs/access-rules.md).

Inferred by reading. No test.
