# An elected membership let a new member join while the removed one could still win

Status: fixed
Scripts: groups13/elected-version-lets-new-member-join

- **Found by:** a model tester, on real processes. It was a regression.
- **Symptom:** During `replace-member`, two leaders in a row are cut off just after their elections, and the removed member then leads and commits with the retained follower. After a rollback of that follower's disk, the other three elect a leader without those commits and prepared branches.
- **Cause:** f21de63 took a membership that an election had renewed for proof that every earlier one had ended. But the voter stores the version from before the renewal, so that proves nothing until a follower has it. The schedule has five epochs, and Spin's runs with a replacement had at most four.
- **Fix:** f21de63 was undone, because the [outages](leader-crash-during-replacement-blocks-election.md) that it fixed lose nothing. It was in no release.
- **Test:** The script. The suite has none, since the code is gone; a second attempt needs this schedule as a test.
