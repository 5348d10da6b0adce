# The coordinator never runs a slow store's branch first if the other store's bookings use the slow one too

Status: fixed
Scripts: clients/slow-store-is-never-detected

- **Found by:** a model tester, on real processes.
- **Symptom:** Every booking uses both of two stores, and one takes 80 ms against about 2 ms. The fast store's key was held across the slow store's round trip for good, at 9 bookings a second.
- **Cause:** A branch's latency was taken when the transaction's task read the response, and only the last response wakes that task. So every participant was charged with the slowest one's time.
- **Fix:** The response set records when each earlier response arrives. The script reached 26 bookings a second on a busy machine, where holding the key permits 12.5.
- **Cost:** One clock read for each response but the last.
- **Test:** `slow_node_is_detected_by_a_transaction_that_also_uses_the_others`, which failed without the fix. Its first version passed without it, because polling in the same task woke the booking early.
