# The starter does not track entities that the rollback of a plain JTA transaction detaches

Status: fixed
Scripts: none

- **Found by:** a model, by reading, while it fixed the related case; the test reproduces it.
- **Symptom:** If JTA itself began the transaction, and it never called `getSession`, a later booking committed without a change to such an entity.
- **Cause:** Only Spring's listener and `getSession` started [the tracking](../spring-entity-changes.md).
- **Fix:** Narayana reports each `begin()`. The starter then notes the request's entities, and tracks them if Hibernate reports that the session's transaction has rolled back.
- **Options that lost:** Hibernate's clear event comes after the entities are gone, and also follows the application's own `clear()`.
- **Cost:** One pass over the request's entities at each `begin()`.
- **Test:** In `EntityChangeTest`, `bookingAfterAJtaTransactionWithoutXalogIsRefusedOnlyIfThatRolledBack` and `rollbackThatALazyLoadHasJoinedKeepsTrackingItsEntities`.
