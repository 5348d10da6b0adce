# A damaged dead record makes an index repair fail for ever

Status: open
Scripts: known/known-k26-repair-fails-at-dead-record (K26)

- **Found by:** a model tester, on real processes.
- **Symptom:** No mirror, and two flipped bits: one in an index table, one in the metadata of any record. The keys of
  that index block answer `OVERLOADED` without end, and `export` and `clean` fail. No answer is wrong, and `dump` still
  shows the rows.
- **Cause:** The repair reads the whole log, and stops at the first damaged record. That record's keys are unknown, so
  it may hold the newest version of any lost key.
- **Fix:** None; the refusal names the damaged record.
- **Why the repair cannot finish:** In one execution the record wrote a key that was deleted later. In the other it
  wrote a key of the same length that lies in the lost block, and the later record deleted a key that never existed.
  Damage takes that record's metadata and that block, which were the only two places with the key. The checksums and
  filter bits that remain neither give it back nor exclude it. A scan of the range is complete in the first execution
  and lacks an acknowledged row in the second, so no fix can let scans, `export` or the absence of a key succeed.
- **Options that lost, none built:**
  - Correcting one flipped bit from the record's CRC would pass the script. But it takes other damage for such a bit
    once in 2^32 / (8 × length) cases, and then indexes a wrong key.
  - Lost keys with an intact version above the record's could be inserted into the memtable. That is the one fix left,
    and it restores only their point reads and writes, on a node that can still neither clean nor be backed up. A
    damaged prepare record takes effect at its later decision, and a sealed record has no sequence number, so an error
    in that bound would turn a refusal into a wrong answer.
- **Test:** `xalog-engine/tests/engine/scrub.rs`: the expected failure
  `a_table_is_repaired_although_a_dead_record_is_damaged`.
