# A slow name server makes `add-member` refuse a healthy member

Status: fixed
Rank: 4
Scripts: core/slow-lookup-fails-add-member

**Found by:** a model tester, on real processes.

**Severity:** other promise.

**Promise:** promise (a) and promise (b). docs/deployment.md: "The first connection waits for the system's resolver, outside the connection timeout." A membership command exits with 5 once errors have recurred for `--timeout`.

**Trigger:** an ordinary fault. Each lookup takes 1.5 s. A dead first name server costs 5 s by default.

**Expected:** the command waits for the leader's first lookup of the new name.
**Got:** exit status 4, a final refusal, despite `--timeout 30s`: "d must run `xalog serve --peer` on an empty directory: it did not answer within 1s". The same command succeeds 2 s later. `replace-member` uses the same code.

**Runs:** 3 of 3; control (no delay) 0 of 2.

**Cause:** `inspect_directory` (`crates/xalog-replication/src/group/commands.rs`) calls `exchange_heartbeats`, whose timeout of 1 s includes `wait_for_first_lookup`, and turns every error into `Refused`, which the command does not repeat.

**Fix:** that of [the distant member](distant-learner-never-connects.md).

**Test:** `add_member_waits_for_the_first_lookup_of_the_new_name`, which failed without the fix.

The promises:

- (a) Members may restart on other IP addresses, each other's included, and a slow name server delays no failover.
- (b) A membership command exits with 5 after errors recur for `--timeout`, the group finishes the stored request after any crash, and `remove-member` cancels an addition.
