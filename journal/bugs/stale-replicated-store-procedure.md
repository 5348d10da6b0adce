# The procedures for a stale disk and an accepted loss leave out the other copies

Status: fixed
Scripts: operator7/stale-replicated-store-procedure

- **Found by:** a model tester, on real processes.
- **Symptom:** Followed literally, they left a stale group or a restored mirrored store waiting for good. Nothing was lost.
- **Cause:** The steps named only the node.
- **Fix:** They now empty the other copies first, as the script's control does.
- **Test:** None in the suites, because only the manual has changed.
