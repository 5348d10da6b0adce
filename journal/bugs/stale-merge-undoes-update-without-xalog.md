# After a rollback that used only xalog, a merge of the detached entity undoes a later update without a write to a store

Status: open
Rank: 2
Scripts: none

- **Found by:** a model tester, as a lead in a survey on real processes.
- **Cause:** Under open-in-view, the starter makes every rollback detach the request's entities, which 0.3.0 did not. [It marks a property as outdated](fallback-lets-save-undo-booking.md) only if the updating transaction has written to a store.
- **Left to try:** Marking it after any transaction.
- **Test:** None.
