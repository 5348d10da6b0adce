# Each `REQUIRES_NEW` booking copies all suspended entities, so a batch job times out

Status: fixed
Scripts: entities/inner-bookings-copy-all-entities

- **Found by:** a model tester, on real processes.
- **Symptom:** A job that loaded 10,000 entities and ran 1,000 inner bookings took 50 s instead of 7 s, or exceeded Narayana's timeout. A regression of 9c71fdad.
- **Cause:** Each inner transaction wrapped and copied every property three times, through streams.
- **Fix:** It takes one array for each entity, in which an immutable value is its own copy, and compares in place. On a loaded machine the job then took 10 s against 2.5 s with IDs only, or 17 s against 10 s. The first ratio is at the script's limit of 4. Half of the added time is Hibernate's reflective reading of the fields, under `-XX:TieredStopAtLevel=1`.
- **Options that lost:** One baseline for all inner transactions would still need both passes, to tell the outer transaction's changes from an inner one's.
- **Cost:** The time still grows with the product of entities and inner transactions, as that of Hibernate's own dirty check does with its flushes.
- **Test:** Only the tester's script, because no test asserts a speed.
