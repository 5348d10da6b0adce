# An upgraded JVM fails to start while a JVM of 0.2.0 books in the same directory

Status: fixed
Scripts: java4/shared-directory-import-fails-under-load

- **Found by:** a model tester.
- **Symptom:** in a rolling upgrade, registration threw `NoSuchFileException` in 3 of 8 first starts.
- **Cause:** the import listed the records and then read them, and the other JVM deletes each within milliseconds.
- **Fix:** a path that has vanished is skipped; every other error still fails the import. The files are read twice, because the other JVM's recovery may also move a record to the expired type during one pass.
- **Test:** `LogImportTest.recordThatAnotherJvmDeletesDuringTheImportIsSkipped`.
