# A store that is restored alone leaves every later transaction split

Status: open
Rank: 2
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

One store is restored alone, or waived in a fleet check. Every later transaction stays split. [journal/bugs/k19-restoring-one-store-splits-transactions.md](../../journal/bugs/k19-restoring-one-store-splits-transactions.md), [docs/backup.md](../../docs/backup.md).

Observed. `restoring_one_store_loses_only_its_own_branches_of_later_transactions` asserts it. Operator: yes, by a documented procedure with `accept-data-loss`. A real fix for branches in doubt; proof for the rest.
