# `plan-restore` fails on a healthy S3 archive, because it leaves its own requests unpolled until they time out

Status: open
Rank: 3
Scripts: contracts/plan-restore-times-out-own-reads

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** outage (no plan).

**Promise:** promise (a) (docs/archive.md): any second within the retention can be restored.

**Trigger:** an ordinary fault, then plain use. After an outage of the archiver, its catch-up puts 30 or more chunks into one round. A branch has been in doubt since before that round, and `plan-restore` reads it at 50 Mbit/s.

**Expected and got:** a plan. It exits with 1: `Error performing GET …/000000000009.round in 50.98s - operation timed out`. The server had answered that request in 8 ms, and no response took over 11.1 s. The command does not resume, so a repetition meets the same round.

**Runs:** 5 of 5. With the same log in rounds of one chunk, on the same link, 0 of 4. Each run also succeeds on its own archive without the rate limit. One run with `AWS_TIMEOUT=120s` passed.

**Cause:** `crates/xalog-archive/src/round.rs:154` starts 32 reads of rounds. `chunk.rs:114` polls that stream again only when the current round's chunks are nearly consumed. reqwest's timeout of 30 s runs meanwhile, and `retry_timeout` (5 s) forbids a retry. `verification.rs` avoids this with windows; `map_chunks` does not. `restore` uses it too.

**Suggested fix:** read rounds in completed windows, or in spawned tasks.

**Test:** [`reproductions/contracts/plan-restore-times-out-own-reads`](../../reproductions/contracts/plan-restore-times-out-own-reads/run), which is expected to fail.

The promises:

- (a) A fleet can be restored to any second within `--retention` (7 d) outside gaps and outages, using the last round by that time, and the plan refuses if that round is over 15 s earlier.
