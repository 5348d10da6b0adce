# A Rust consumer that cancels its read every second never gets past a hung member

Status: open
Rank: 3
Scripts: history/cancelled-read-never-leaves-member

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** hang without an error, while two members serve.

**Promise:** promise (a) (docs/change-feed.md: "The clients resume on another member by themselves"). `ChangeFeed::read_commit` says that it may be cancelled, and fails if no member has served it for the request timeout.

**Trigger (ordinary fault):** the consumer polls with `timeout(1 s, feed.read_commit())`, as any `select!` with a flush timer does. One follower hangs, and the leadership moves to the other.

**Expected:** the feed continues on the new leader within a few seconds, or fails.
**Got:** only ticks for 30 s: no commit and no error. By the code, this lasts for as long as the follower hangs.

**Runs:** 3 of 3; control (a timeout of 60 s) 0 of 2. The first run builds the client, which takes about a minute.

**Cause:** the 2 s response timeout, `failure_time` and `refusals` are local to `receive_response` (crates/xalog-client/src/change_feed.rs:97), and `address` advances only after a failure. A cancellation drops the pending `subscribe`, so each call connects to the same hung member with a new timeout.

**Suggested fix:** keep the attempt's deadline, `failure_time` and `refusals` in the `ChangeFeed`.

**Test:** [`reproductions/history/cancelled-read-never-leaves-member`](../../reproductions/history/cancelled-read-never-leaves-member/run), which is expected to fail.

The promises:

- (a) A slow or dead consumer delays no request and keeps no file, and clients resume on another member by themselves.
