# Python's `add(key, None)` adds 0

Status: fixed
Scripts: none

- **Found by:** a model tester, as a lead.
- **Symptom:** The call succeeded and changed nothing.
- **Cause:** Protobuf takes `None` for an unset field.
- **Fix:** It raises `TypeError`, as `increment` does.
- **Test:** `clients/python/tests/test_xa.py`, `test_add_refuses_none`.
