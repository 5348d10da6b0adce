# Intact bytes in the wrong place passed as records and values

Status: fixed
Scripts: storage/misdirected-block-returns-old-value, storage/foreign-block-parses-and-rows-vanish, replication/cleaner-drops-in-doubt-prepare

- **Found by:** two model testers, on real processes.
- **Symptom:** One 4 KiB block was overwritten with another, as by a misdirected write. A read returned an older value
  of its key. A foreign record parsed in place of the real one, so a rebuild omitted rows, and the cleaner removed a
  segment without its live rows or its prepare record.
- **Cause:** Only batch headers were tied to a position. A batch whose body checksum failed was taken for damage to
  values alone.
- **Fix:** Format version 3 binds the checksum of each record and value to its segment and offset; see
  `checksum_seed.rs`. A batch of an earlier version has no seed, so if its checksum fails, a head segment must have
  consecutive sequence numbers, and a sealed one is neither cleaned nor used for a rebuild unless [its damage is confined to values](upgraded-dead-value-blocks-backups.md). Costs: a multiplication for each value, and the
  cleaner computes each batch checksum. Options that lost: the version cannot be covered, because a prepare record does
  not know it; a boundary in the manifest between old and new data would have to be kept equal on all copies; and
  predicting the segment of a staged payload fails under load, so such a batch has a random seed.
- **Fix for values of earlier releases:** These stayed open at first: a misplaced one was returned, and in a head segment
  the cleaner gave it a bound checksum. A read now finds the value's batch by its header, which has always been tied to
  its position, and verifies it; see `unbound_values.rs`. It caches a CRC for each block, because a flag for each batch
  would miss later damage. The cleaner and `verify` apply the same rule. A rewrite alone lost: it takes hours for 2 TB,
  and reads would be unchecked meanwhile. It is an upgrade step instead, which ends both costs:
  - A cold read of an old value reads its whole batch, about 1 MiB. On a busy virtual disk, the first 50 reads of an
    evicted store of 160 MB took 4.9 ms each from a Python client, against 1.3 ms under 0.2.0 and 2.2 ms after the rewrite.
  - Without a mirror, unexplained damage to an old batch makes all of its values unreadable. Exempting a zeroed sector
    lost: a misplaced block can hold zeros too, as padding or in a value.
- **Test:** `xalog-engine/tests/engine/misplaced_blocks.rs`: `an_older_value_of_the_same_key_fails_its_checksum`,
  `a_foreign_record_stops_the_cleaner_and_a_rebuild_instead_of_hiding_a_prepare_record`; `format.rs`:
  `a_sealed_batch_of_an_earlier_version_with_unexplained_damage_is_not_cleaned`,
  `another_value_of_the_same_key_is_neither_returned_nor_copied_in_a_segment_of_an_earlier_version` and the two tests after it.
