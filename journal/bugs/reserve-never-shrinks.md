# After a burst of branches in doubt, the reserve keeps its size for good

Status: fixed
Scripts: none (a tester's lead)

- **Found by:** a model tester, from the code; reproduced on the simulated disk.
- **Symptom:** the reserve kept a third of a 16 MiB volume after every branch was rolled back. A restart adopted the file's length.
- **Cause:** its target never decreased.
- **Fix:** the target is the largest need of the last 30 to 60 s. It is lowered only if the volume then accepts values, because on a volume that stays full another process would get the surplus.
- **Test:** `crates/xalog-engine/tests/engine/reserve.rs`: `the_reserve_returns_the_space_of_branches_that_were_rolled_back`.
