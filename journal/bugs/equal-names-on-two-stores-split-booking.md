# A forged vote counts if two stores use one name for different applications

Status: fixed
Scripts: owners/equal-names-on-two-stores-split-booking

- **Found by:** a model tester, on real processes.
- **Symptom:** One store named billing "writer", and the other inventory. Inventory voted in billing's place, and a resolver committed the booking on one store.
- **Cause:** A node looked up a name from another store's rules in its own, although those had both subjects, in different applications.
- **Fix:** A remote owner's labels count only if the local rules do not have its subject. [That case is open](equal-names-without-a-common-subject.md).
- **Options that lost:** Trusting the name if the `write` lists are equal too, as they are when each application may write all of its own store.
- **Cost:** A node cannot tell this from a subject that has moved to another application. If a moved subject's vote is in doubt, and its sibling is another subject's and has committed, an operator must commit it. `owners_of_one_application_stay_the_same_through_changes_of_the_rules` expected a match in both directions; that row is now the test below, which expects one.
- **Test:** `remote_name_does_not_count_for_a_subject_that_the_local_rules_have` in `crates/xalog-access/src/owner.rs`.
