# A full leader waits longer for each unrelated shortage

Status: fixed
Scripts: none

- **Found by:** a model, from the code. Not shown on real processes.
- **Symptom:** A member whose volume fills now and then refuses values twice as long each time before it transfers the leadership, until its process restarts.
- **Cause:** [The timeout doubled](full-follower-is-elected.md) with each transfer in the life of the process.
- **Fix:** It returns to 5 s for a shortage that begins at least 32 of the last timeouts after the last transfer. Members that pass the leadership around on misleading reports get it back sooner, so their timeouts still grow without limit. A fixed interval would end that growth.
- **Test:** `the_timeout_doubles_while_the_leadership_returns_and_resets_after_a_long_interval` in `crates/xalog-replication/src/group/space_transfer.rs`. It fails if the condition of the reset is removed.
