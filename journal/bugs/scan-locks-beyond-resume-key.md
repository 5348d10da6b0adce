# A scan with a limit keeps a lock beyond its `resume_key`

Status: fixed
Scripts: record/scan-locks-beyond-resume-key, protocol/limited-scan-locks-past-resume-key

- **Found by:** a model tester, on real processes of 0.2.0.
- **Symptom:** A consumer that waited for a queue's first row kept the whole queue locked, across restarts.
- **Cause:** A plan is a guess until its range is locked. When the next plan covered less, nothing released the rest. The simulation's model allowed for that.
- **Fix:** The scan trims the locks that it took to the range of its final plan. The model no longer allows the excess.
- **Test:** `a_limited_scan_that_waited_locks_only_up_to_its_resume_key` in `xalog-engine/tests/engine/lock_waits.rs`.
