# A change feed never gets past a commit whose transfer takes over 8 s

Status: open
Rank: 3
Scripts: reports/feed-never-passes-large-commit

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** hang of the consumer.

**Promise:** promise (a) and promise (b), docs/change-feed.md, whose remedy for `UNAVAILABLE` is "Read again".

**Trigger:** plain use. One commit of 48 MiB, within the limit of 65 MiB, and a consumer with default options on a link of 32 Mbit/s.

**Expected:** the commit arrives after about 13 s.

**Got:** Python cancels the transfer after 2, 2, 4 and 8 s, and raises `UNAVAILABLE: no response arrived within 8.1 s`, although bytes arrive throughout. Each further read starts at 2 s again. After 60 s it has received 240 MiB and no change. Java fails alike. `xalog changes` allows 16 s, so it passes here, and exits with 6 at 16 Mbit/s.

**Runs:** Python fails in 3 of 3, and Java in 3 of 3 reads. The same rows in 48 commits pass in 2 of 2. With the kernel's traffic shaping, Python fails at 32 Mbit/s and passes at 100.

**Cause:** the timeout covers a whole response, and resets with each call: `clients/python/src/xalog/_change_feed.py:184`, `ChangeFeed.java:153` and `crates/xalog-client/src/change_feed.rs:101`.

**Suggested fix:** send a large commit in parts, so that the timeout measures silence. At least keep the grown timeout across calls, and name the request timeout in the error.

**Test:** [`reproductions/reports/feed-never-passes-large-commit`](../../reproductions/reports/feed-never-passes-large-commit/run), which is expected to fail.

The promises:

- (a) Each committed branch of a store appears once, whole and in commit order, only after it is durable on a majority, and a feed fails rather than skip one.
- (b) A feed gets `DATA_CORRUPTED` only if no member has an intact batch, `LOCK_CONFLICT` if a one-sync branch on an unreadable counter stays undecided for 5 s, and keeps its position after `UNAVAILABLE` or `OVERLOADED`.
