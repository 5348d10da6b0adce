# An import that was taken over reconnects, and overwrites acknowledged updates

Status: fixed
Scripts: operator14/superseded-import-overwrites-updates

- **Found by:** a model tester, on real processes.
- **Symptom:** A run is suspended and loses its streams. A second run takes over and is interrupted, and an application updates its rows. The first run continues, and writes tens of thousands of rows again while the sync of its progress file takes 200 ms.
- **Cause:** A session fences an earlier epoch only while it is connected, and only the periodic save noticed the takeover.
- **Fix:** The later run rolls back each connection's next attempt, and a run checks the progress file between a rollback and its next attempt. If that check passes, the rollback preceded the takeover, so the later run sees it and settles the next attempt too. Rollbacks can expire, so the later run then [releases the remaining XIDs](killed-takeover-leaves-import-unfenced.md).
- **Options that lost:** A release alone leaves a gap after the count of the committed batches, and would hide a commit within it. A check of the file alone leaves one between the check and the commit.
- **Test:** `end_to_end/transfer/resumption.rs`, `a_superseded_import_that_reconnects_writes_nothing`.
