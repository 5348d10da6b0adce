# Clocks that are far ahead at the first watermark make a store refuse ordered IDs

Status: open
Rank: 3
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

Wrong clocks refuse work. If a node's and a client's clocks are far ahead at the first watermark, the store refuses ordered IDs, and so Java fleet commits, until that time. A coordinator with a lost log and a slow clock is refused until the clock catches up. [docs/protocol.md](../../docs/protocol.md), [docs/coordinator.md](../../docs/coordinator.md).

- **Why the watermark cannot go back:** The outcomes below it are discarded. A late duplicate of a committed one-phase request would then run again, and the node cannot tell it from a new ID with the same start time.
- **Proof that a node cannot admit such an ID, for the records of today:** In the test's run, the ID is new. In a second run, it commits while the clocks are right. Then both clocks jump, the node restarts, and everything goes on as in the first: the watermark discards that outcome, and the clocks are corrected. A duplicate of its request then meets the same watermark, no outcome and the same clock, and must not run again. This does not exclude a client that changes its IDs.
- **Left to try:** The refusal could report the watermark, and a client could draw its start times above it, on every store of its fleet. Those stores would have to accept such a time, which their clock check refuses today. It was not built.
- **Test:** `ordered_ids_start_again_once_the_fast_clocks_of_a_node_and_a_client_are_corrected` in `crates/xalog-engine/tests/engine/expiry_threshold.rs` is expected to fail. The coordinator's case is inferred by reading.
