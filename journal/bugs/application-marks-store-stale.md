# An application that may write can stop a store with an invented history point

Status: open
Rank: 2
Scripts: access/known-b14-application-marks-store-stale

- **Found by:** a model tester, on real processes.
- **Symptom:** Under access rules, an application that may write only `scratch/` sends `GetStoreInfo` with a `synced_position` beyond the log. The store marks itself stale, and refuses every client across restarts, until an operator accepts a loss that has not happened.
- **Cause:** A store cannot tell an invented point from one that a later copy of it has issued.
- **Considered, and not built:** Signing the points of `GetStoreInfo` is not enough, because a client advances its point with the `synced_position` of every response. Making the mark a separate grant would let an old disk serve every application without it, which trades this outage for wrong answers.
- **Why an unsigned point cannot be checked:** Take a store that has returned on an old disk, and a client of 0.3.0 with a later point. Take the same disk without any loss, and an application that invents that point. The node gets the same bytes over the same state, and must stop in the first run only. Even a point of the running incarnation can be true, after a VM has resumed from an older image.
- **Tried:** Refusing only the application that sends the point, which is also what the separate grant does by default. The invented point then stops nobody else, but a true one does not either: in `point_of_one_application_keeps_an_old_disk_from_serving_another`, the old disk answered another application's read without an acknowledged write. That is a wrong answer in exchange for an outage, so it was undone, and the test stays.
- **Why signed points do not help yet:** The sender chooses the form of its point. While an unsigned one marks the store, an attacker sends that. Once it does not, every client of 0.3.0 has the result above. Nor can a node sign for such a client: it repeats the fields of its handshake, but takes the position from later responses, and the usual old disk differs only in that position.
- **What a fix needs:** A release that refuses clients of 0.3.0 under access rules, and a code with each response's position, which the clients, decision logs and imports keep with their points. No fix exists while those clients must keep working.
- **Second reader:** A model has checked the argument, and found no gap while clients of 0.3.0 must keep working.
- **Test:** `invented_history_point_stops_no_other_application` in `crates/xalog/tests/end_to_end/tls/access_rules/owners.rs` is expected to fail.
