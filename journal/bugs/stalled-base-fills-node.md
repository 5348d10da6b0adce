# An archiver that dies or stalls during a base fills the node's volume, and the node refuses writes with STORAGE_FULL

Status: fixed
Scripts: archive/stalled-base-fills-node

- **Found by:** a model tester, on real processes.
- **Symptom:** The pin of a killed archiver kept 330 MB on a volume of 512 MiB, and up to 151 writes got `STORAGE_FULL`.
- **Cause:** A base took a backup's pin, which expires only when the volume is full.
- **Fix:** The archiver marks its `OpenFileSet`, and gets a pin of its own kind, which ranks between a snapshot's and a backup's. It expires at the snapshots' margin.
- **Options that lost:** Expiring every backup there: an operator could not back up a nearly full node whose cleaner runs.
- **Cost:** A node within 8 segments of refusing values completes a base only if it removes no file meanwhile. The call has four more bytes, which 0.3.0 ignores, so the fix needs a new node and a new archiver.
- **Test:** `a_base_expires_before_a_write_is_refused_and_a_backup_does_not`.
