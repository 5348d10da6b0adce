# Any application can forget an operator's decision of another's XID outside a series

Status: fixed
Scripts: access/known-b15-foreign-xids-outside-a-series

- **Found by:** a model tester, on real processes.
- **Symptom:** Inventory's `Forget` removed an operator's rollback from `Recover`, before billing's manager had seen it. The script also shows two open bugs: [reading an outcome](foreign-xids-outside-a-series.md), and [taking an unused XID](unused-xids-belong-to-their-first-user.md).
- **Cause:** The vote's owner was dropped at the decision.
- **Fix:** The row of a heuristic decision has the owner after its other fields, where 0.3.0 ignores it. Every request for that XID checks it.
- **Cost:** None.
- **Test:** `only_the_owner_reads_and_forgets_an_operators_decision` in `crates/xalog/tests/end_to_end/tls/access_rules/owners.rs`.
