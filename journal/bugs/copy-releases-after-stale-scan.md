# A coordinator on a copy of a decision log releases a commit that it never saw

Status: fixed
Scripts: clients/copy-releases-after-stale-scan

- **Found by:** a model tester, on real processes.
- **Symptom:** the copy scanned both nodes and was cut off. The original returned, and committed on one node. The copy then released that epoch there, and took the release for proof of a rollback on the other node.
- **Cause:** any scan of the copy's epoch counted, although its session had stopped fencing the original when the connection ended.
- **Fix:** a store's earlier epochs are released only on a stream that has scanned it, and after every other store has started a later scan. `Client::bind_to_stream` keeps that request from a later stream. `recovery/scan_order.rs` has the argument.
- **Option that lost:** closing the epoch durably on each node needs a format and a protocol change, protects no node of 0.3.0, and lets a stray `xalog resolve` stop the original for good.
- **Cost:** one more scan of each store after a start or a reconnection, which delays the first release. The proof needs readers that are prepared, as the model shows; an original of 0.3.0 may still vote read-only beside a writer.
- **Test:** `copy_of_the_log_releases_no_commit_that_the_original_has_made_since_its_scan` in `crates/xalog-coordinator/tests/in_process/release.rs`. `model/unmarked.pml` has releases, and refutes the removal of either condition.
