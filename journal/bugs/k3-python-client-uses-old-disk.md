# The Python client goes on with an old disk

Status: fixed
Scripts: known/known-k3-python-client-uses-old-disk (K3)

- **Found by:** a model tester, on real processes of 0.2.0.
- **Symptom:** After its node restarted on an older copy, an open client listed no branch in doubt and sold the last slot twice.
- **Cause:** Its handshake had no `known_point`.
- **Fix:** It presents the incarnation and the highest synced position of its previous stream. Cost: like the other clients, it can now mark a store stale.
- **Test:** `clients/python/tests/test_faults.py`, `test_old_disk_is_refused`.
