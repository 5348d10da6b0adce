# After a power loss, an interrupted `add-mirror` can need an empty directory

Status: fixed; [mirror mode is withdrawn](../mirror-withdrawal.md)
Scripts: mirrors21/interrupted-add-mirror-cannot-be-repeated

- **Found by:** a model tester, on real processes. 0.2.0 has it too.
- **Symptom:** The node restarts without the new mirror in `--mirror`. The repeated `add-mirror` exits with 4, and a later start with that mirror with 8, until it is emptied. Nothing is lost.
- **Cause:** The mirror has a batch that the node lost before its sync. Nothing on the mirror proves that this batch was never acknowledged.
- **Fix:** None was built. It needs the same record as [a successor's start](promotion-takes-new-mirror-for-dropped.md).
- **Test:** Deleted with the mode.
