# A fleet snapshot shows a state that no serial order produces

Status: fixed
Scripts: known/known-b6-snapshot-is-not-serializable

- **Found by:** a model tester, on real processes.
- **Symptom:** a booking read a period on one store and added an invoice on another. With 10 ms of link delay, 183 of 1,112 unflagged snapshots showed the period closed and lacked one of its invoices.
- **Cause:** the reader's read-only vote released its locks while the writer was still active or in doubt, and a snapshot hides both.
- **Fix:** in a transaction that writes, no branch votes read-only, in the Java client and the Rust coordinator. The reader is prepared and keeps its locks until the decision. Whoever overwrites its keys follows its commit, and that commit shows the writers. A Java vote now names its reading siblings too, since one may be the first to commit.
- **Option that lost:** read-only votes after the writers' votes. That takes another round trip and is not enough: a snapshot hides, without a flag, a two-phase vote that follows its start, and a one-sync transaction whose second reader has not voted.
- **Cost:** such a reader logs a vote and a commit, and holds its locks across a sync. [An earlier measurement](../coordinator-hot-keys.md#readers) of that design with 90% reading branches overloaded the coordinator; it was not repeated. Under Narayana, a reader beside one writing resource takes two phases instead of one. An orphan waits for its readers' stores too.
- **Changed tests:** eight asserted or relied on a read-only vote beside a writer. They now expect a prepared or committed reader. `read_only_vote_is_not_released_while_the_outcome_is_unknown` uses two readers, and `unmarked_commit_is_reported_only_once_it_survives_a_copy_of_the_log_from_its_own_epoch` also lets the reader acknowledge first.
- **Test:** `ReaderLocksTest` in Java, and `reader_keeps_its_locks_until_the_decision_if_its_transaction_writes` for the coordinator. The JTA record check requires a snapshot that shows an overwrite to show every earlier reader of that version.
