# An unfinished generator stalls every thread of a Python client

Status: fixed
Scripts: python/unfinished-generator-stalls-client

- **Found by:** a model tester, on real processes of 0.2.0.
- **Symptom:** The collector closed a generator inside a transaction on the client's own thread, and all calls failed after 10 s.
- **Cause:** The rollback waited for a response that only that thread could read.
- **Fix:** After `GeneratorExit` the rollback is sent without waiting. Without an open stream, the stream's end has already rolled the branch back.
- **Test:** `clients/python/tests/test_interruptions.py`, `test_collected_generator_does_not_wait_for_its_rollback`.
