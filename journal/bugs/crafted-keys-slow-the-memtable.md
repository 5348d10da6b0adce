# Keys that were crafted to collide slowed the memtable and the lock table

Status: fixed
Scripts: K55

- **Found by:** a model, by reading.
- **Symptom:** any number of keys with a known 8-byte prefix have one XXH3 hash, so each insert would compare all earlier ones under its shard's mutex. The collision is shown by a test; the slowdown was not measured.
- **Cause:** one unseeded hash served the tables in memory and the filters on disk, which made it part of the format. The lock table had a fixed seed.
- **Fix:** the program draws a seed for the memtable, the caches and the lock table. Filters keep the old hash, under a type of its own, so no format changes. A lookup that reaches a table hashes its key twice. Remixing the old hash with a secret lost, because full collisions survive it. XXH3 is not a cryptographic hash.
- **Test:** `crates/xalog-index/tests/hash_seed.rs`. Every test that restarts a real node reads its tables under another seed.
