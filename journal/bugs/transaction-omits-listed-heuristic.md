# `xalog transaction` ignores the list of heuristic decisions

Status: fixed
Scripts: operator/transaction-omits-listed-heuristic, operator/upgraded-heuristic-counts-as-proof

- **Found by:** a model tester.
- **Symptom:** A listed decision whose outcome had expired showed as `no_record`. One that 0.1.0 had recorded counted as the manager's, and a fleet restore followed it.
- **Cause:** The lookup read only the outcome, which can expire, and which 0.1.0 did not mark.
- **Fix:** The listed decision takes precedence. One that was made under 0.1.0 and is forgotten has left no trace, and a `fleet.json` of 0.2.0 keeps the decisions that it has.
- **Wrong guess:** the first fix read the list in memory. The script still failed, because a backup reads an offline store, which does not load that list.
- **Test:** `crates/xalog/tests/end_to_end/fleet/lookup.rs`, `listed_heuristic_decision_outlives_its_outcome_and_an_expired_commit_is_not_called_rolled_back`; `crates/xalog-engine/tests/engine/format.rs`, `lookup_on_a_store_of_version_1_shows_heuristic_decisions_and_doubts_missing_outcomes`.
