# In Python, a `KeyboardInterrupt` at the start of a name lookup can surface as `RuntimeError`, or hang a first `subscribe`

Status: open
Rank: 4
Scripts: none

- **Found by:** the model that fixed [the hang of an interrupted subscription](interrupted-subscription-hangs-python.md), with an injected exception. A model tester repeated it with real signals.
- **Symptom:** The caller gets "release unlocked lock" instead of its handler's exception. Lookup threads leak, and a process's first `subscribe` can hang.
- **Cause:** `_Host.start_lookup` calls `Thread.start` on the application's thread.
- **Tried:** Nothing yet.
- **Test:** None.
