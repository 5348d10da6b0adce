# One disk that is reverted to before a member joined, or before all others were replaced, needs an operator

Status: open
Rank: 3
Scripts: none

- **Found by:** `recordcheck`, which no longer injects those two faults.
- **Symptom:** If one of two voters returns on an image from before it joined, the store stops until a forced removal. In a group of three, a member never rejoins on an image whose directories have all been replaced, including its own, until it is emptied. It does rejoin if its own ID is still listed.
- **Tried, for the group of three:** accepting a directory without a common member if its membership is older than the leader's. The image then rejoined, but so did another history of the store: two tests in `crates/xalog/tests/replication/two_histories.rs` failed, so it is undone. Versions do not order two histories. Comparing the image's tip with the leader's incarnations could, and is not built.
- **For two voters:** such an image has a new ID, like an empty substitute under the name of a member that is cut off. That member may have become the sole voter by a forced removal. The leader gets the same replies in both runs, so replacing the voter by itself could start a second history.
- **Test:** `one_of_two_voters_rejoins_on_an_image_from_before_it_joined` and `a_voter_rejoins_on_an_image_that_lists_no_current_directory` in `crates/xalog-replication/src/control/tests.rs`, which are expected to fail.
