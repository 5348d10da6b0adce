# A Python client that has followed one move of a single node misses the next, and never reconnects

Status: fixed
Scripts: streams/python-client-misses-second-move

**Found by:** a model tester, on real processes.

**Severity:** outage of the application, until it restarts with a new endpoint.

**Trigger:** plain use. `replace-member` moves a single node, and the client follows. A second `replace-member` takes less than 1 s, the client is idle, and the operator stops the old node 3 s later.

**Expected:** every client reads from the third node. **Got:** 8 of 10 clients try only the first two addresses, and fail with "no member leads".

**Runs:** 3 of 3, each with 8 of 10 clients. Control (the clients start after the first move) 0 of 2.

**Regression:** of 6b4bc76b. The client of 923b93b0 passes 2 of 2, and 0.3.0 passes 1 of 1. By reading, their clients with a `NOT_LEADER` hint or several addresses have the same gap.

**Second trigger, also in 0.3.0:** with `--old-vote`, the client misses even its first move, if an ordered ID was in doubt for 2 s before it. That update ends the wait for `member_update`. 10 of 10 clients fail, in 2 of 2 runs, and in 1 of 1 with 0.3.0. A Java client follows four moves.

**Cause:** `_monitor_stream` (`clients/python/src/xalog/_connection.py`) reads `stream.member_update` only once, and only if `is_group()` is false. Otherwise it polls once a second, and its probe ignores a `NOT_LEADER` hint. A client now stays a group's client after the first move, so it discards the node's update with the new voter. Java and Rust record every update.

**Fix:** the monitor records each update that the node sends, also for a group.

**Test:** `test_idle_client_follows_two_moves_of_a_single_node`, which failed without the fix.
