# Four paused consumers keep every other consumer of a member from passing a large commit

Status: fixed
Scripts: history/stalled-consumers-block-feed

- **Found by:** a model tester, on real processes.
- **Symptom:** With four paused consumers and a commit of 56 MiB, every other consumer got `OVERLOADED` for as long as they paused.
- **Cause:** The feed's memory for large pages is separate from that of other responses, and nothing evicted its holders.
- **Fix:** The transport gets a page in chunks of 128 KiB, which shows progress. A refusal closes the connections of as many consumers as its retry needs, among those that have taken no chunk for 5 s. They resume from their positions.
- **Options that lost:** Ending only the stream frees nothing that the transport holds. The 2.5 s of other responses would let consumers on slow links evict each other sooner.
- **Cost:** A paused consumer may have to reconnect, and receive its page again.
- **Test:** `stalled_consumers_yield_their_memory_to_another` in `crates/xalog/tests/replication/change_feed.rs`.
