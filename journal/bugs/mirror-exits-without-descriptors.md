# A mirror or follower exited when it lacked a file descriptor for 10 ms

Status: fixed
Scripts: contracts/mirror-exits-without-descriptors

- **Found by:** a model tester, on real processes.
- **Symptom:** `cannot list` or `cannot install a snapshot`, with `Too many open files`.
- **Cause:** a listing did not wait for a descriptor, and every error after an installation's commit was final.
- **Fix:** a listing waits like a creation. The steps after the commit, which are repeatable, wait for up to 60 s. I also found that a follower forgot its torn tail if the first attempt to cut it failed in a read; it now tries again.
- **Test:** `crates/xalog-simulation/tests/simulation/followers/damage.rs`, `an_installation_waits_for_file_descriptors`.
