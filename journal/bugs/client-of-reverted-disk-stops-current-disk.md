# A client that only read from a reverted disk marks the current disk stale

Status: open
Rank: 3
Scripts: fixes16/client-of-reverted-disk-stops-current-disk

- **Found by:** a model tester, on real processes.
- **Symptom:** A store's disks are reverted, and a client connects before the store becomes stale. The operator mounts the current disks, and that client reconnects. Every client then gets `STALE_STORE`, across restarts. No row is lost. A coordinator's log keeps the history point, so its restart does not help. 0.2.0 behaves alike.
- **Cause:** The start of the reverted disk creates an incarnation that the current log lacks, and the client adopts it at its handshake.
- **Fix:** None in the store, which cannot distinguish two executions. In both, disks A and B descend from one image. A runs incarnation *a*. B runs incarnation *b*, and a client obtains the point (*b*, *p*) at B's start. Then A starts again, and the client presents that point.
  1. B acknowledged no write. A has every commit, and could serve.
  2. B acknowledged a write of another client after *p*. A lacks it, and must refuse every client.

  A's disk and the request are identical in both. A flag "this client has not written" would be too. The comparison of *p* with the start of *b* therefore proves nothing either.
- **Runbook:** It now stops the clients first, accepts the loss if a manager's log or a missed client has such a point, and says that commits on the reverted disk are lost. That was run on real processes for a single node and for three and two current disks, with the Python client and with `xalog resolve` as the coordinator. It was not run with a JTA log.
- **Test:** `the_current_disk_serves_after_it_has_refused_a_reader_of_the_reverted_disk` is expected to fail. `a_reader_of_the_reverted_disk_marks_the_current_disk_as_stale` in `crates/xalog/tests/end_to_end/store_identity.rs` asserts the refusal. `after_an_accepted_loss_the_current_disk_refuses_only_the_client_of_the_reverted_disk` covers the runbook's remedy.
