# Large values that were being read from the disk counted towards no limit

Status: fixed
Scripts: protocol/cold-large-reads-memory

- **Found by:** a model tester, on real processes of 0.2.0.
- **Symptom:** 200 reads of cold 8 MiB values took up to 818 MiB on a node sized for 448.
- **Cause:** admission counted reads, not their bytes, and a value was charged only after its read.
- **Fix:** a get or a scan that misses the cache with 64 KiB or more first waits for its share of 32 MiB. So at most four of the largest values are read at once, and a get of such a value takes two steps. Charging branch memory before the read lost: it would refuse reads that only had to wait.
- **Test:** `crates/xalog/tests/scenarios/memory.rs`, `large_values_that_wait_for_the_disk_stay_within_the_sizing_rule`.
