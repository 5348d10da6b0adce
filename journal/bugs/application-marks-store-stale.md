# An application that may write can stop a store with an invented history point

Status: open
Rank: 2
Scripts: access/known-b14-application-marks-store-stale

- **Found by:** a model tester, on real processes.
- **Symptom:** Under access rules, an application that may write only `scratch/` sends `GetStoreInfo` with a `synced_position` beyond the log. The store marks itself stale, and refuses every client across restarts, until an operator accepts a loss that has not happened.
- **Cause:** A store cannot tell an invented point from one that a later copy of it has issued.
- **Considered, and not built:** Signing the points of `GetStoreInfo` is not enough, because a client advances its point with the `synced_position` of every response. Making the mark a separate grant would let an old disk serve every application without it, which trades this outage for wrong answers.
- **Why an unsigned point cannot be checked:** Take a store that has returned on an old disk, and a client of 0.3.0 with a later point. Take the same disk without any loss, and an application that invents that point. The node gets the same bytes over the same state, and must stop in the first run only. Even a point of the running incarnation can be true, after a VM has resumed from an older image.
- **What that does not prove:** It assumes that any writer's point must stop the store for everybody. That is a policy, and a reader's point already leaves no mark. The separate grant would serve clients of 0.3.0, at the cost above. It says nothing about new clients.
- **Left to try:** A code with each response's position, under the store's key, which all three clients keep with their points. An unsigned point, as from a client of 0.3.0, must still mark the store until those clients are gone.
- **Test:** `invented_history_point_stops_no_other_application` in `crates/xalog/tests/end_to_end/tls/access_rules/owners.rs` is expected to fail.
