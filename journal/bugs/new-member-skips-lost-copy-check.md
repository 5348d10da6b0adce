# A disk from a mirror's first copy served although that mirror had lost its copy

Status: fixed
Scripts: mirrors18/new-member-skips-lost-copy-check

- **Found by:** a model tester, on real processes.
- **Symptom:** A node restarts with a second mirror in `--mirror`, and its disk is imaged during that mirror's first copy. The first mirror stops, and the second confirms a commit. The node returns on the image, and the second mirror returns empty. The node serves without the commit.
- **Cause:** The check for [a lost copy](k10-two-copies-lose-a-record.md) exempted every member that the node's disk listed as never admitted. An old disk does not know of a later admission.
- **Fix:** The exemption needs a reply with the member's ID, which an emptied directory lacks. The cost: `drop-mirror` and `add-mirror` if a new mirror is emptied and the node restarts before it has refilled it. A mirror that keeps its ID but no batch looks like one in its first copy, which is the rest of K10.
- **Wrong guess:** `add-mirror` does not show the bug. It lists a mirror only after its copy, so the other mirror's membership reveals the old disk.
- **Test:** `a_disk_from_a_mirrors_first_copy_waits_only_if_that_mirror_is_emptied` in `crates/xalog-simulation/tests/simulation/mirror_evidence.rs`.
