# The starter does not track entities that the rollback of a plain JTA transaction detaches

Status: open
Rank: 2
Scripts: none

- **Found by:** a model, by reading, while it fixed the related case.
- **Symptom:** If JTA itself began the transaction, and it never called `getSession`, a later booking can commit without a change to such an entity. See [the rule](../spring-entity-changes.md).
- **Tried:** nothing yet.
- **Test:** none.
