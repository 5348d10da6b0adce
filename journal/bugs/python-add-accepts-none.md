# Python's `add(key, None)` adds 0

Status: fixed
Scripts: clients1/python-add-none

- **Found by:** a model tester.
- **Symptom:** The call succeeded and changed nothing.
- **Cause:** Protobuf takes `None` for an unset field.
- **Fix:** It raises `TypeError`, as `increment` does.
- **Test:** `clients/python/tests/test_xa.py`, `test_add_refuses_none`.
