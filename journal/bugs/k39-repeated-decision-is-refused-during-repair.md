# A repeated decision is refused during an index repair

Status: open
Scripts: none (K39)

- **Found by:** a model developer, who recorded it as a limit of [the index repair](../index-repair.md).
- **Symptom:** a table of outcomes is lost or damaged. Until it is repaired, a repeated `Commit` of a committed branch gets `OVERLOADED`, although the brief says that it returns the original outcome. Keys in a lost table are unavailable too, although no branch locks them. Without a mirror the repair reads the whole log, which is extrapolated to 1.7 hours at 2 TB. No answer is wrong, and branches that are still prepared can be decided.
- **Cause:** only the index says where an outcome's record is. Answering without it would take a missing entry for an unknown XID.
- **Tried:** no code in the node. [The Python client](python-refused-decision-looks-retryable.md) now resends such a decision. A second local copy of the outcome tables would end it for decisions, but not for rows.
- **Test:** `crates/xalog-engine/tests/engine/index_open_bugs.rs`, `a_repeated_commit_returns_its_outcome_during_an_index_repair`, which is expected to fail.
