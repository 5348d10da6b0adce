# `dump --key` omitted a rollback, so a rolled-back value looked like the latest one

Status: fixed
Scripts: operator/dump-key-omits-decision

- **Found by:** a model tester.
- **Symptom:** the output ended with a prepare record whose decision the cleaner had moved. A moved row was also printed before older values.
- **Cause:** records were filtered and printed in file order, with sealed segments first.
- **Fix:** a second pass finds the missing decisions, and the records are sorted by the sequence number at which they took effect. The output of `--key` is held in memory for that.
- **Test:** `end_to_end/offline/dump.rs`, `dump_prints_the_history_of_a_key_in_order_wherever_its_records_are`.
