# An archive whose volume is full is never pruned again, even after a restart with a shorter --retention

Status: fixed
Scripts: archive/full-archive-is-never-pruned

- **Found by:** a model tester, on real processes.
- **Symptom:** On a full volume, pruning failed with "No space left on device" for ever, and 7 bases remained where one was needed.
- **Cause:** Pruning wrote its marker before any deletion. With an unchanged retention nothing expired either, because the uptime advanced only with a written round.
- **Fix:** If the marker does not fit, pruning deletes expired bases and chunks until it does. The rounds stay until then, so an interrupted pass finds the same marker again. The monotonic time for which a running archiver has seen no new round counts towards the retention. A failed base deletes its parts.
- **Options that lost:** A reserve object: an archive that is full already has none, and a round could take its space first.
- **Cost:** Between the first deletion and the marker, `verify` reports an expired base as missing. The time without rounds is [stored with the next round](full-archive-forgets-idle-time.md), so a restart before that counts it anew.
- **Test:** `a_full_archive_is_pruned_once_its_retention_has_passed` and `a_failed_base_leaves_no_part`.
