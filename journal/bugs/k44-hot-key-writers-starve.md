# Beyond a node's capacity, the writers of keys that many branches read starve

Status: open
Scripts: none (K44)

- **Found by:** a model developer, while comparing [lock policies](../lock-policy.md).
- **Symptom:** with `workloads/read-mostly.toml` beyond its capacity, the hottest keys took 0 to 2 updates a second. Nothing is lost, but `xalog.proto` says that older work goes first, so that none starves.
- **Cause:** not established. Every variant of the policy behaved alike.
- **Fix:** none was tried since, and the run was not repeated. Readers can use `read_committed`, which delays no later writer.
- **Test:** none, because it would assert a rate.
