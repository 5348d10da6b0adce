# A second upgrade ignores a commit that Atomikos logged during the downgrade

Status: open, in part
Scripts: java9/atomikos-second-upgrade-rolls-back-commit

- **Found by:** a model tester. It was a regression of b590806.
- **Symptom:** after an upgrade, a clean downgrade, a crash and another upgrade, recovery rolls back PostgreSQL's branch of a logged commit.
- **Cause:** the first import claims all of Atomikos's own transaction IDs, later ones included. Only an ID file caused another import, but 0.1.0 writes none, and another JVM in the directory can rename 0.2.0's.
- **Fix:** the decision log keeps a digest of the imported files, and each start imports their decisions again if it differs. That import claims no further IDs. Cost: each start reads the old files, and is refused while an old release in the same directory has changed and locked them. Ending the claim at the time of the import lost, because it depends on the clock.
- **Still open:** if the files of the downgraded run are lost and the decision log is not, the first import's claim still covers that run, so recovery rolls back the rest of its commits.
- **Test:** `LogImportTest.commitThatWasLoggedDuringADowngradeWithoutAnIdFileIsDelivered`. `knownBugFirstImportClaimsTheBranchesOfADowngradedRunWhoseLogIsLost` shows the open part.
