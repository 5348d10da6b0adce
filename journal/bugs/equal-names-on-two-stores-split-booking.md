# A forged vote counts if two stores use one name for different applications

Status: fixed
Scripts: owners/equal-names-on-two-stores-split-booking

- **Found by:** a model tester, on real processes.
- **Symptom:** One store named billing "writer", and the other inventory. Inventory voted in billing's place, and a resolver committed the booking on one store.
- **Cause:** A node looked up a name from another store's rules in its own, although those had both subjects, in different applications.
- **Fix:** At first, a remote owner's labels counted only if the local rules lacked its subject. That left [a case open](equal-names-without-a-common-subject.md), and [separated a moved subject](moved-subject-mismatches-its-sibling.md) from its siblings. Now an application is [identified by its subjects](../application-identity.md).
- **Options that lost:** Trusting the name if the `write` lists are equal too, as they are when each application may write all of its own store.
- **Test:** `remote_name_does_not_count_for_a_subject_that_the_local_rules_have` in `crates/xalog-access/src/owner.rs`.
