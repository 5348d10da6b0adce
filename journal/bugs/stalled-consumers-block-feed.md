# Four paused consumers keep every other consumer of a member from passing a large commit

Status: open
Rank: 3
Scripts: history/stalled-consumers-block-feed

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** outage of the feed for healthy consumers, for as long as the others pause.

**Promise:** promise (a) (docs/protocol.md): "a client that stops reading cannot stop others", and with 256 MiB unread the node closes connections that have read nothing for 2.5 s. promise (b). docs/change-feed.md says only that large responses share 256 MiB.

**Trigger (ordinary fault):** four consumers stop reading, as when their common database hangs, and a commit of 56 MiB follows. Their connections stay alive. By the code, 32 paused consumers do the same with commits of 8 MiB.

**Expected:** the node closes a stalled subscription, which can resume from its position, and serves the healthy one.
**Got:** `OVERLOADED: other consumers' unread responses leave no memory for one of 58720493 bytes`, on each attempt for 40 s. The healthy consumer gets no later commit either. With a group's endpoint it could use a follower.

**Runs:** 3 of 3; control (one paused consumer) 0 of 2.

**Cause:** a subscription holds its `large_page_permit` until the connection asks for the next response (`read_response`, crates/xalog-server/src/change_feed.rs). That semaphore is separate from `ReplyPool`, so `evict_when_stalled` never ends a feed.

**Suggested fix:** when the permit is refused, end the subscriptions that have held one without progress for 2.5 s.

**Test:** [`reproductions/history/stalled-consumers-block-feed`](../../reproductions/history/stalled-consumers-block-feed/run), which is expected to fail.

The promises:

- (a) A client that stops reading cannot stop others, and once 256 MiB of responses are unread the node closes connections that have read nothing for 2.5 s.
- (b) A slow or dead consumer delays no request and keeps no file, and clients resume on another member by themselves.
