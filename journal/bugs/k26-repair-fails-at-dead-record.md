# A damaged dead record makes an index repair fail for ever

Status: open, in part
Rank: 3
Scripts: known/known-k26-repair-fails-at-dead-record (K26)

- **Found by:** a model tester, on real processes.
- **Symptom:** No mirror, and two flipped bits: one in an index table, one in the metadata of any record. The keys of
  that index block answer `OVERLOADED` without end, and `export` and `clean` fail. No answer is wrong, and `dump` still
  shows the rows.
- **Cause:** The repair reads the whole log, and stops at the first damaged record. That record's keys are unknown, so
  it may hold the newest version of any lost key.
- **Fix, in part:** Without mirrors, the pass skips damaged batches, and inserts into the memtable each lost entry that
  no skipped record can have replaced. Those keys can be read and written again. That is an outcome that has never
  expired, or a row whose version is above every skipped record. A skipped prepare record takes effect later, but its
  lock keeps other writers out until then. A sealed record has no sequence number, so damage to a sealed segment, or
  to the last batch of a head segment, leaves only the outcomes. A failed read still ends the pass. Other keys get a
  refusal that names the damaged record. Cost: each failing repair reads the whole log.
- **Why the repair cannot finish:** In one execution the record wrote a key that was deleted later. In the other it
  wrote a key of the same length that lies in the lost block, and the later record deleted a key that never existed.
  Damage takes that record's metadata and that block, which were the only two places with the key. The checksums and
  filter bits that remain neither give it back nor exclude it. A scan of the range is complete in the first execution
  and lacks an acknowledged row in the second, so no fix can let scans, `export` or the absence of a key succeed.
- **Lost option, not built:** Correcting one flipped bit from the record's CRC would pass the script. But it takes other
  damage for such a bit once in 2^32 / (8 × length) cases, and then indexes a wrong key.
- **Test:** `xalog-engine/tests/engine/scrub.rs`: `a_later_row_is_readable_although_a_table_and_a_dead_record_are_damaged`,
  and for scans the expected failure `a_table_is_repaired_although_a_dead_record_is_damaged`. `scrub/index_salvage.rs`
  checks that no older entry returns.
