# An expired outcome decides a later transaction with the same XID

Status: fixed
Scripts: evidence/expired-outcome-decides-reused-xid

- **Found by:** a model tester, on real processes.
- **Symptom:** after `--outcome-retention`, a manager used an XID again and voted on one store. `xalog transaction` proved a commit, a snapshot showed the write, and a fleet restore committed that half.
- **Cause:** the lookup reported expired outcomes that the index still had, and they replaced the vote.
- **Fix:** one function, `find_decided_branches`, reads outcomes for `GetTransaction`, backups and snapshots, and omits the expired ones. An outcome replaces a vote only if its sequence number is higher. A vote that follows an outcome of its XID has `is_reused`, and then no outcome proves a decision. See [the rules](../two-phase-evidence.md).
- **Options that lost:** refusing the XID while the index has its outcome would depend on the time of a flush, and help no more. Letting an expired outcome add doubt would too.
- **Cost:** an expired commit no longer decides its own siblings before a flush. A backup lacks the retention period, so every outcome below the saved horizon, which is half of the period, is only doubt; such a restore needs `--commit`.
- **Test:** `crates/xalog-engine/tests/engine/two_phase_cases.rs` runs `proto/two-phase-cases.txt` on two engines. 22 of its runs failed before the fix.
