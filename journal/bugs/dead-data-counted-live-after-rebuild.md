# Rows that an in-doubt branch replaced after a rebuild counted as live for ever

Status: fixed
Scripts: storage/dead-data-counted-live-after-rebuild

- **Found by:** a model tester, on real processes.
- **Symptom:** The cleaner moved rows while their deletes were in doubt, and the node rebuilt its index. After the
  commits, no cleaning freed those rows.
- **Cause:** A prepare record names the segment of each value that it replaces. Only a map in the checkpoint leads from
  a cleaned segment to its output, and a rebuild starts without it.
- **Fix:** A rebuild looks up the keys of the in-doubt branches, and names their current segments. Two other ways to the
  same miscount remain, both found only by reading: a crash after a checkpoint in the middle of a swap, which affects
  one pass, and a branch that stays in doubt for more than 4,096 cleaned segments. A rebuild corrects both.
- **Test:** `xalog-engine/tests/engine/live_bytes.rs`.
