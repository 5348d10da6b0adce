# `xalog export` never starts while bookings that take over 200 ms keep arriving, however quickly they are decided

Status: fixed
Scripts: history/export-starves-under-load

- **Found by:** a model tester, on real processes.
- **Symptom:** Beside 30 overlapping bookings a second that took 0.3 s, the export exited with 5 after 60 s.
- **Cause:** A creation waited for a prepared branch only until 200 ms after its start. Each retry began anew, and met other branches.
- **Fix:** With `decision_timeout_ms`, the creation first waits for the prepared branches that write under `exact_prefix`. Later votes are not flagged, so a load cannot prolong the wait. The export's first attempt does not wait, and names a blocker at once. Each later one waits as long as all before it took, up to half of `--timeout`, and the store caps that at 10 s.
- **Options that lost:** Counting the 200 ms from the vote helps only one of the two loads. A fixed wait would delay the message that names a stalled branch.
- **Cost:** One protocol field, which a store of 0.3.0 ignores. No commit is held during the wait.
- **Test:** `export_starts_while_branches_in_doubt_overlap` in `crates/xalog/tests/end_to_end/transfer/snapshots.rs`, and `decision_timeout_awaits_only_the_earlier_branches_under_the_exact_prefix` in `crates/xalog-engine/tests/engine/snapshots.rs`.
