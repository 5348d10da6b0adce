# A scan without locks allocates for every undecided key in its range

Status: fixed
Scripts: storage/unlocked-scans-keep-observers

- **Found by:** a model tester, on real processes.
- **Symptom:** beside 5,000 branches in doubt, 250 callers that read ten rows with `last_committed` took a node from 30 MiB to over 2,100, and most of it stayed.
- **Cause:** the scan copied every key that had a writer, and put an observer on each, without a charge. Undecided inserts are no rows, so `limit` did not bound them. An observer that had timed out stayed with its key.
- **Fix:** the scan walks those keys in its own direction, and observes one at a time. It awaits only holders whose grant is no later than its start, so later writers still do not delay it. `last_committed` stops at the first key that stays undecided, which alone decides the flag. A guard removes an observer when its wait ends.
- **Options that lost:** charging the observers would refuse the read that the manual recommends for blocked keys, exactly when many are blocked. Recording each key's grant number first still takes memory for each key.
- **Cost:** a branch that had a shared lock before the scan, and upgrades it while the scan waits for another key, is awaited too.
- **Test:** `short_scans_over_many_undecided_keys_stay_within_the_sizing_rule` in `crates/xalog/tests/scenarios/request_memory.rs`. `an_unlocked_scan_waits_for_the_writers_at_its_arrival_and_for_no_later_one` in `crates/xalog-engine/tests/engine/request_memory.rs` guards the behaviour that must not change.
