# A second upgrade ignores a commit that Atomikos logged during the downgrade

Status: fixed
Scripts: java9/atomikos-second-upgrade-rolls-back-commit

- **Found by:** a model tester. It was a regression of b590806.
- **Symptom:** after an upgrade, a clean downgrade, a crash and another upgrade, recovery rolls back PostgreSQL's branch of a logged commit.
- **Cause:** the first import claims all of Atomikos's own transaction IDs, later ones included. Only an ID file caused another import, but 0.1.0 writes none, and another JVM in the directory can rename 0.2.0's.
- **First fix:** the decision log kept a digest of the imported files, and each start imported their decisions again if it differed. That [blocked restarts](atomikos-other-jvm-blocks-restart.md), and the claim still covered a downgraded run whose files were lost. Ending the claim at the time of the import was rejected then, because it depends on the clock.
- **Fix:** a start imports again if the files have a new decision of this manager. The claim ends at the import, or when [the old log's last record expired](atomikos-other-managers-tmlog-claims-branches.md), whichever is first. Both bounds only shorten the claim, so a wrong clock at the import cannot make it cover more than one transaction timeout after the old run. Cost: each start reads the old files.
- **Test:** `LogImportTest.commitThatWasLoggedDuringADowngradeWithoutAnIdFileIsDelivered` and `firstImportClaimsNoBranchOfADowngradedRunWhoseLogIsLost`.
