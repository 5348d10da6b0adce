# A JVM that restarts on an empty directory logs nothing about its predecessor's branches

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** The branches stay in doubt, as they must, but without the warning that the manual promises.
- **Cause:** Recovery hides the branches of a run that its log does not list, before the check that warns.
- **Fix:** The orphan resolver's pass at startup warns of each such branch that has the manager's name.
- **Test:** `LostDecisionTest.restartOnAnEmptyDirectoryWarnsOfThePredecessorsBranches`.
