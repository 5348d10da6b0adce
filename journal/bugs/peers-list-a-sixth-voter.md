# A sole voter's `--peer` can list a sixth voter

Status: fixed
Scripts: none

- **Found by:** the group simulation, in seed 3653 of 825d9098.
- **Symptom:** a healthy member stays `Demoted`, and reports that it has not caught up.
- **Cause:** a starting sole voter lists each unknown `--peer` as joining, without the limit of five voters that `add-member` checks. `serve` accepts only four peers, but the stored membership may have other joining members.
- **Fix:** a peer beyond the limit becomes a learner.
- **Test:** `a_peer_of_a_sole_voter_becomes_a_learner_if_it_would_be_the_sixth_voter` in `crates/xalog-replication/src/control/tests.rs`.
