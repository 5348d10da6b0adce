# `@RetryTransaction` repeats the change of an entity inside a DTO

Status: fixed

- **Found by:** a model tester, on real processes.
- **Symptom:** A method incremented and merged a detached entity that it got in a record or a plain class. After one retry, the row had 2 and the store 1. The manual promised no retry if an argument contains an entity.
- **Cause:** Only collections, arrays, maps, `Optional` and Spring Data's pages were searched.
- **Fix:** The search also follows each field whose declared type can lead to an entity, or has a type variable. Following every field would lead from a servlet request into the whole server, so a field declared as `Object` or an interface is still not searched.
- **Test:** `EarlierEntityTest.entityInsideADtoIsFoundInTheArguments`.
