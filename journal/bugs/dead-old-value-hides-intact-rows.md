# Damage to one value of an earlier release makes the intact rows of its batch unreadable

Status: open
Rank: 3
Scripts: storage8/dead-old-value-hides-intact-rows

- **Found by:** a model tester, on real processes. It is the known cost of [the fix for misplaced values](misplaced-block-passes-checksums.md).
- **Symptom:** An upgraded store without mirrors has damage that covers a value and its checksum, as a bad sector does. All 4,999 other rows of that batch got `DATA_CORRUPTED`, where 0.2.0 served them. `dump` still shows them, and they can be written again. The cleaner now [rewrites the old segments](../damage-by-batch.md#old-segments) by itself, which prevents it from then on, and a follower repairs it.
- **Cause:** Only the batch's checksum ties such a value to its position, and this damage makes it fail without an explanation.
- **Why no fix is left to try:** In one execution a sector is overwritten, and the value beside it is current. In the other, a misdirected write brings the same bytes for that sector and, beside it, an older value of the same key. Each has one failing value, one that passes, and a batch checksum that matches neither. Serving the neighbour is right in the first and returns an old balance in the second. The two CRCs do not help: they give two equations, and damage to a value and its checksum has two unknowns. Undoing the fix lost, because a wrong answer is worse than a refusal.
- **Test:** `crates/xalog-engine/tests/engine/format.rs`, the expected failure `damage_across_a_value_of_an_earlier_version_and_its_checksum_leaves_its_batch_readable`.
