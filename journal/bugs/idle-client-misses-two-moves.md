# A client that sends nothing while all of its store's addresses are replaced twice never finds the store

Status: open
Rank: 4
Scripts: none

- **Found by:** a model tester, with Python on real processes.
- **Cause:** A client that has lost its stream reconnects only at its next request, so it misses the second change.
- **Left to try:** Reconnecting in the background.
- **Workaround:** Update the endpoint.
- **Test:** None.
