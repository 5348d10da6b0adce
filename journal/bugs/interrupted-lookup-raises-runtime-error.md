# In Python, a `KeyboardInterrupt` at the start of a name lookup can surface as `RuntimeError`

Status: open
Rank: 4
Scripts: none

- **Found by:** the model that fixed [the hang of an interrupted subscription](interrupted-subscription-hangs-python.md), with an injected exception.
- **Symptom:** The caller gets "release unlocked lock" instead of its handler's exception. Nothing hangs.
- **Cause:** `_Host.start_lookup` calls `Thread.start` on the application's thread.
- **Tried:** Nothing yet.
- **Test:** None.
