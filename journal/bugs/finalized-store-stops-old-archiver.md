# The documented upgrade order stops the archive

Status: fixed
Scripts: restores/finalized-store-stops-old-archiver

- **Found by:** a model tester, on real processes, with the archiver of 0.3.0.
- **Symptom:** After `finalize-upgrade`, the archiver logged `has an invalid batch`. No later time was restorable, and the gap became permanent once the history had expired.
- **Cause:** An archiver parses each batch, and the manual upgraded it after the stores' format.
- **Fix:** The manual upgrades archivers and the machines that restore first. An archiver names its newest format in the metadata of `GetLogEnd`, and no value means format 4. A leader refuses `finalize-upgrade` for 10 s after a call of an archiver without the new format, and the command retries until its timeout. A store that already has that format refuses the archiver, and names the upgrade.
- **Cost:** `finalize-upgrade` waits up to 10 s after an archiver's upgrade. The leader's memory is the only record, so an archiver that is stopped, or has not called a new leader yet, meets only the second refusal.
- **Test:** `finalize_upgrade_waits_for_the_upgrade_of_an_archiver` in `replication/archive.rs`.
