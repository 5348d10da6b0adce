# One key that is read and often updated makes `run_with_retries` refuse 30% of the bookings on another, idle store

Status: fixed
Scripts: clients/hot-key-throttles-other-keys

- **Found by:** a model tester, on real processes.
- **Symptom:** A process ran 100 bookings a second that read a tariff, and 100 of 200 ms on another node. While another process kept updating the tariff in transactions of 100 ms, the other bookings took 5 s, and 565 to 786 of 2,000 failed with `OVERLOADED`.
- **Cause:** Every conflict between a hot key's reader and its writer was [congestion](../congestion.md), so that [writers do not starve](k44-hot-key-writers-starve.md). Here none starved, and no limit could prevent the conflicts, so the process's limit stayed below what its other bookings needed.
- **Fix:** A hot key's reader gets `is_congested` only if one of the node's last 16 refusals was that of a writer by readers. The rule is in the node, so it covers all three clients and their earlier releases.
- **Replaced test:** `conflict_between_a_reader_and_a_writer_of_a_hot_key_is_congestion` asserted the cause.
- **Tests:** `conflict_on_a_hot_key_is_congestion_if_a_reader_refuses_a_writer_and_not_the_reverse` and `refusal_of_a_hot_keys_reader_is_congestion_only_while_readers_keep_writers_out` in `crates/xalog-engine/tests/engine/contention.rs`.

The protection was measured with `read-mostly.toml`, 12,500 keys a node, and 512 in flight from eight processes. Each figure is a run of 4 or 5 s of a debug build on tmpfs, on a 32-core Xeon VM with a load average of 60 to 95, so only large differences count.

| A hot key's conflict is congestion | Retries for each commit | Before, in the same series | The script's other bookings: median |
|---|---|---|---|
| If a reader is refused behind a waiting writer | 1.72, 1.79, 1.88, and the hottest key starved | 1.09, 0.66, 1.15 | 206 ms |
| For a reader, within 16 refusals of a writer's | 0.74, 0.45, 1.29 | 0.56, 0.44, 0.40 | 207 ms |
| **That, and for that writer** | 0.66, 0.69, 0.63, 0.77, 0.48, 0.44 | 0.56, 0.44, 0.40, 1.02, 0.64, 0.49 | 205 to 208 ms in seven runs |
| The same within 64 | 1.44, 0.75, 0.45, 0.46, 0.53, 2.85 | 1.02, 0.64, 0.49, 0.48, 0.50, 0.44 | 291, 208 ms |

Readers that hold the tariff for 100 ms, and a process that writes a key which another reads, delayed no other booking before or after the fix.
