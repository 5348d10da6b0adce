# A restarted follower never catches up while the leader's volume is nearly full

Status: open
Rank: 3
Scripts: ledgers/follower-never-rejoins-full-group

- **Found by:** a model tester, on real processes. 0.3.0 has it too.
- **Symptom:** The leader has less than 12 free segments, and accepts a steady load. A restarted follower with a round trip of 80 ms was still `joining` after 40 s and 18 attempts, so the leader's failure stopped the store.
- **Cause:** The pin of a follower that [the store can spare](../slow-follower.md) gets only the space beyond 12 segments, and so none. With so little space the cleaner removes each head segment soon after it is full, so every last round of the catch-up lost a file.
- **Tried, and undone** (69059ee5)**:** If a follower still loses files after 10 s, and the leader has less than 24 free segments, the cleaner pauses until that follower has caught up, for at most 5 s. No file is removed then, so no pin is needed. The next pause follows only after 20 times that duration.
- **Its cost:** Values can be throttled or get a retryable `STORAGE_FULL` during a pause, and a leader that fills up hands over to a follower with more space. A follower that is too slow in any case costs one pause in 105 s.
- **Also tried:** A pause at the first lost file. The follower rejoined after 8 s, but 141 of 575 writes were refused, and `a_follower_with_slow_file_sets_and_no_room_for_two_copies_delays_no_write` failed: a burst of a few seconds was slowed for a minority. Not built: a minimal budget for the pin. It is charged for every victim, also those that the follower has, and expires once the volume is full.
- **Runs with the pause:** In the tester's script it rejoined after 19 s, during which 94 of 1,110 writes were refused. With the script changed to wait for `counting`, the follower needed 19 and 22 s, and no write was refused. The same build without the pause had not got there after 40 s. In the simulation, a follower with a delay of 500 ms for each chunk still had not caught up after 60 s, but neither had it with 200 free segments.
- **Why it was undone:** A model tester ran a follower with a round trip of 300 ms, which did not catch up in any case. Each pause made the leader refuse values for about 8 s, and in some runs deletes of existing rows for about 6 s. Nothing was refused with that follower stopped, so a minority harmed a healthy majority.
- **Second attempt, also undone:** The pause ended as soon as the volume counted as full. One run of that tester's script then refused no delete, and 50 of 3,942 values, against 686 of 4,438. But the follower of the test below no longer caught up.
- **Test:** `a_distant_follower_catches_up_under_load_while_the_volume_of_the_leader_is_nearly_full` in `crates/xalog-simulation/tests/simulation/followers/refill.rs` is expected to fail. `a_follower_that_cannot_catch_up_causes_no_refusal_of_deletes_on_a_nearly_full_leader` is for a later attempt; it was not run with the first pause.
