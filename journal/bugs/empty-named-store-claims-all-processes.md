# The import of an empty named store makes Narayana roll back a database's half of a booking

Status: fixed
Scripts: java4/empty-named-store-claims-all-processes

- **Found by:** a model tester.
- **Symptom:** `xalog.previousObjectStoreType` was set with a new or lost directory, or on the second start after a lost log. PostgreSQL's branch of a committed booking was rolled back.
- **Cause:** naming a store counted as evidence that it held the decisions of every earlier process. A log knew that it replaced a lost one only during its first start.
- **Fix:** a named store needs the same evidence as the default one: a decision, the ID file or the directory of transactions. A log that may replace a lost one records that. Cost: after the import of a store without such evidence, undecided branches wait for an operator. Refusing an empty store lost, because the journal is imported on every new installation that selects it.
- **Test:** `LogImportTest.namedStoreClaimsEarlierProcessesOnlyIfItWasUsedAndNoLogWasLost`.
