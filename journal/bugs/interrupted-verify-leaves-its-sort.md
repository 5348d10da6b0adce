# An interrupted `verify` leaves its sort in `TMPDIR`

Status: fixed

- **Found by:** a model tester, on real processes. It was never released.
- **Symptom:** SIGTERM after 12 s left 183 MB in a hidden directory. At 2 TB, a run of hours could leave hundreds of gigabytes.
- **Cause:** only a destructor deleted the directory.
- **Fix:** a handler of SIGINT and SIGTERM deletes it, and meanwhile no fault is printed. Its name starts with `xalog-verify-`, for whoever cleans up after another signal.
- **Test:** `an_interrupted_verification_deletes_its_sort_directory` in `crates/xalog/tests/end_to_end/offline.rs`.
