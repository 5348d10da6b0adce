# Two JVMs in one log directory erase or replay each other's decisions

Status: fixed
Scripts: jta/narayana-shared-journal-loses-commit

- **Found by:** a model tester.
- **Symptom:** two JVMs with different identifiers and one journal directory overwrote each other's records. With the default store they replayed and rewrote them.
- **Cause:** the client locked a file for each identifier, but the records' files were shared.
- **Fix:** each identifier has its own locked [decision log](../java-decision-log.md), which also replaces the journal.
- **Test:** `DefaultSettingsTest.secondJvmOnOneLogIsRefused`; `LostDecisionTest.jvmsWithDifferentNamesShareADirectory`.
