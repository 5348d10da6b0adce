# An entity listener's statement on a hidden `DataSource` commits alone, and the booking succeeds

Status: fixed
Scripts: changes/flush-listener-commits-alone

- **Found by:** a model tester, on real processes.
- **Symptom:** A `@PostUpdate` callback inserted an audit row through a `DataSource` that was no bean. One booking with retries left five rows, without an error. 0.3.0 does that too.
- **Cause:** `ConnectionCheck` allowed every borrow from Spring's `beforeCompletion` on, for the hooks after the commit. Hibernate flushes later, in JTA's commit.
- **Fix:** The check ends only once the JTA transaction is also neither active nor marked for rollback.
- **Cost:** A `beforeCompletion` hook cannot use such a source either.
- **Test:** `DatabaseSafetyTest.flushAtTheCommitGetsNoConnectionOfASourceThatIsInNoBean`. `commitHookMayUseASourceThatIsInNoBean` keeps the hooks working.
