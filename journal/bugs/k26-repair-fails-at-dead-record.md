# A damaged dead record makes an index repair fail for ever

Status: open
Scripts: known/known-k26-repair-fails-at-dead-record (K26)

- **Found by:** a model tester, on real processes.
- **Symptom:** No mirror, and two flipped bits: one in an index table, one in the metadata of any record. The keys of
  that index block answer `OVERLOADED` without end, and `export` and `clean` fail. No answer is wrong, and `dump` still
  shows the rows.
- **Cause:** The repair reads the whole log, and stops at the first damaged record. That record's keys are unknown, so
  it may hold the newest version of any lost key.
- **Fix:** None; the refusal now names the damaged record. Considered, but not built: restoring the lost keys that have
  an intact version above the record's sequence number. A damaged prepare record takes effect at its later decision, and
  a sealed record has no sequence number, so that bound is easy to get wrong. The absence of a key stays unproven in any
  case, so scans and `export` would still fail unless the operator accepted the risk, which needs a new command.
- **Test:** `xalog-engine/tests/engine/scrub.rs`: the expected failure
  `a_table_is_repaired_although_a_dead_record_is_damaged`.
