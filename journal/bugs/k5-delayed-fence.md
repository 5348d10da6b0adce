# A delayed promise request overwrote the successor's promise

Status: fixed
Scripts: mirrors/known-k5-delayed-fence (K5)

- **Found by:** reasoning before 0.2.0; a model tester then showed it on real processes.
- **Symptom:** the request of an aborted start arrived after a whole takeover, with a higher counter. It ended the successor and erased the only sign of it, so the old node later served without its commits.
- **Cause:** a mirror accepted any higher epoch, although the sender had drawn its conclusions from the promise that it saw earlier.
- **Fix:** `Promise` is a compare-and-swap: it names the promise that its sender saw, and a mirror with another refuses it.
- **Test:** `crates/xalog-simulation/tests/simulation/mirror_evidence.rs`, `a_delayed_promise_request_does_not_replace_a_later_promise`. The models do not have the rule, which only removes steps from them: the schedule needs a second lost disk, which `mirror.pml` excludes.
