# A change feed never gets past a commit whose transfer takes over 8 s

Status: fixed
Scripts: reports/feed-never-passes-large-commit

- **Found by:** a model tester, on real processes.
- **Symptom:** With a commit of 48 MiB on a link of 32 Mbit/s, Python and Java cancelled each transfer, and failed with `UNAVAILABLE` although bytes arrived throughout.
- **Cause:** The timeout covered a whole response, which has a whole commit.
- **Fix:** A client sets `accepts_fragments`, and the member then sends the commits of a page above 128 KiB in fragments of that size. The timeout applies to each.
- **Options that lost:** gRPC for Python does not report a message's partial arrival. A timeout that keeps growing across calls repeats most of the transfer several times, and then leaves a hung member late.
- **Cost:** Two protocol fields, and one more copy of each large page in the client; not measured. A client or member of 0.3.0 sends or gets whole responses as before. A link must carry 128 KiB within the timeout, which starts at 2 s and grows.
- **Test:** `commit_whose_transfer_outlasts_the_timeouts_arrives_whole` in `crates/xalog/tests/replication/change_feed.rs`, and its twins in Java and Python.
