# With the shipped StatefulSet, an upgrade stopped both surviving members in turn while `inventory-0` was down

Status: fixed
Scripts: contracts/rolling-update-stops-degraded-group

- **Found by:** a model tester, with the API server and the StatefulSet controller of Kubernetes 1.34.3.
- **Symptom:** Nothing committed for 11 s, twice.
- **Cause:** Under `podManagementPolicy: Parallel`, the controller waits only for pods with a higher ordinal, and ignores the disruption budget.
- **Fix:** `updateStrategy: OnDelete`. `deploy/kubernetes/replace-pods` deletes each pod once `/health/safe-to-stop` succeeds. It has run only against a mock of `kubectl`.
- **Options that lost:** A `preStop` hook delays the stop only for the grace period. With `OrderedReady`, the first pod never becomes ready.
- **Cost:** A changed template needs that command.
- **Test:** `deploy/tests/test_replace_pods.py`.
