# The Python client cannot use PEM files that Windows saved

Status: fixed
Scripts: none

- **Found by:** a model tester, as a lead.
- **Symptom:** A byte order mark gave a connection error that named no file, and UTF-16 was refused. The node reads both.
- **Cause:** The bytes went to gRPC as they were.
- **Fix:** They are decoded first.
- **Test:** `test_pem_files_may_be_saved_by_windows` in `clients/python/tests/test_tls.py`.
