# A node with intact mirrors answered `DATA_CORRUPTED` for a value that was readable

Status: fixed
Scripts: core11/repaired-read-answers-data-corrupted

- **Found by:** a model tester, on real processes. 0.2.0 has it too.
- **Symptom:** with one flipped bit in each of two segments and concurrent reads, or with two failed reads of an intact file, a read got the final error `DATA_CORRUPTED`. The next read returned the value. Nothing was lost.
- **Cause:** a repair that found nothing to replace counted as a failure, unless the request just before it had repaired the same segment. The read then refused without reading again.
- **Fix:** a read always reads again after a repair, and refuses only if the same error recurs: after one repair for wrong bytes, and after three for a failed read. The cleaner and the index repair get a success if any request before them in the queue has repaired their segment. Reporting every intact segment as repaired lost: the cleaner would repeat its pass for ever on a damaged value that an intact batch holds.
- **Test:** `crates/xalog-simulation/tests/simulation/followers/damage.rs`, `concurrent_reads_of_two_damaged_segments_all_get_their_values` and `a_value_whose_reads_fail_for_a_moment_is_not_reported_as_corrupted`.
