# One read-only transaction on a clone makes an archiver take it for the unreachable original

Status: fixed
Scripts: markers/read-only-transaction-admits-clone

- **Found by:** a model that reviewed [the check for idle clones](clone-of-unreachable-store-is-archived.md), on real processes.
- **Symptom:** The clone was archived at once, and `latest` lacked a commit of the original.
- **Cause:** Any record of the store's current incarnation counted as a write, but a read-only transaction and a resolver's decision log one too.
- **Fix:** The archiver reads the log from the archived position, and requires a vote or a one-phase commit of that incarnation that changes a row. If that history has expired, it waits for a later one. A process that had logged the archived position itself needs none. [A later fix](written-clone-is-archived.md) has replaced this search by a refusal.
- **Cost:** After a move, the backlog up to the first write is read twice. A moved store that is only read needs `--accept-history-change`.
- **Test:** `an_archiver_of_a_clone_that_has_logged_only_outcomes_makes_no_time_restorable` in `replication/archive/ownership.rs`.
