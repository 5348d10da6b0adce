# A running node counted a copy of one mirror as the other

Status: fixed
Scripts: mirrors/copied-mirror-blocks-restart

- **Found by:** a model tester, on real processes.
- **Symptom:** the membership listed one ID twice. The next start failed, and `promote` dropped the wrong mirror.
- **Cause:** the handshake checked for a duplicate ID only in a group.
- **Fix:** it refuses a directory whose ID another of its mirrors has.
- **Test:** `crates/xalog-simulation/tests/simulation/mirror_evidence.rs`, `a_copy_of_one_mirror_does_not_count_as_the_other`.
