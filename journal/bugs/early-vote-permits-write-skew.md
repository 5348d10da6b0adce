# A manager that asks for a vote before the siblings' operations permits write skew

Status: open
Rank: 2
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

A manager asks for a vote before the siblings have run their operations. Strict serializability is then not promised, and write skew is possible. [docs/guarantees.md](../../docs/guarantees.md), [journal/known-bug-verdicts.md](../../journal/known-bug-verdicts.md), [journal/bugs/k91-deferred-write-skew.md](../../journal/bugs/k91-deferred-write-skew.md).

Inferred by reading. No test. Operator: yes with a hand-written manager; the Python manual's own example prepares one branch before it starts the next, though it only increments. A real fix for Java's deferred locking; no attempt or proof for other managers.
