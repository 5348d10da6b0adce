# `verify` misses the deletion of an archive's newest round

Status: open
Rank: 2
Scripts: none

- **Found by:** a model that [checked restores](../restore-check.md) on real processes.
- **Symptom:** After the newest round's object is deleted, `verify --archive` exits with 0. The restorable times that it prints are right, and end one round earlier. The archiver does not read its objects back either.
- **Proof, for this archive format:** In one run the archiver is killed after it has uploaded a round's chunks, and before the round. In the other it is killed after the round, which is then deleted. The archives are equal, and the first is intact.
- **Left to try:** An object that names the newest round, written after each. It costs one more request for each round, and two archivers may overwrite each other's. It narrows the case to the deletion of both objects, or a kill between the two writes.
- **Test:** none.
