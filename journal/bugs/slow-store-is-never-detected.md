# The coordinator never runs a slow store's branch first if the other store's bookings use the slow one too

Status: open
Rank: 4
Scripts: clients/slow-store-is-never-detected

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** other promise. A key on the healthy store serves a fifth of its bookings.

**Promise:** no number. docs/contention.md, "Overload": if one store is much slower, the Rust coordinator runs "that store's branch first", and "the booking then holds no lock elsewhere while it waits".

**Trigger:** an ordinary fault, or plain use with a distant store. Every booking uses both of two stores under `run_with_retries`, and one takes 80 ms against about 2 ms.

**Expected:** the fast store's key is held for milliseconds. **Got:** it is held across the slow store's round trip, for good: 9 bookings a second. After only 60 transactions on the fast store alone, the same load reaches 40 to 54.

**Runs:** 3 of 3; control (those 60 transactions) 0 of 3.

**Cause:** `crates/xalog-coordinator/src/protocol/branches.rs:410` takes each branch's latency when the transaction's task reads the response. `crates/xalog-client/src/response_set.rs:50` wakes that task only after the last response, so every participant is charged with the slowest one's time. By that arithmetic, the ratio of 4 is never reached once a quarter of a store's transactions include the slow store.

**Suggested fix:** record each response's arrival time in the inbox, or measure the latency in the stream.

**Test:** [`reproductions/clients/slow-store-is-never-detected`](../../reproductions/clients/slow-store-is-never-detected/run), which is expected to fail.
