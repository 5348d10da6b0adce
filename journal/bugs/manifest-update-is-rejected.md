# The API server rejects the new `group.yaml` for every store that was created with that of 0.3.0

Status: fixed
Scripts: abilities/manifest-update-is-rejected

**Found by:** a model tester, on real processes.

**Severity:** the documented upgrade fails; the store keeps serving., because plain use always triggers it. **Regression** of 0e7b54ad.

**Trigger:** `kubectl apply -f deploy/kubernetes/group.yaml` over the StatefulSet of 0.3.0.

**Expected:** the strategy becomes `OnDelete`, and the image changes.
**Got:** exit status 1, `spec.updateStrategy.rollingUpdate: Invalid value: {"Partition":0,...}: only allowed for updateStrategy 'RollingUpdate'`. An operator who then uses `kubectl set image` gets the rolling update that the commit was to prevent.

**Runs:** 3 of 3 with kube-apiserver 1.34, one of them with `--server-side`; control 0 of 1. The script needs `etcd`, `kube-apiserver` and `kubectl` in `PATH` (conda-forge: `etcd kubernetes-server kubernetes-client`).

**Cause:** the server has defaulted `rollingUpdate: {partition: 0}`, and an apply does not remove a defaulted field.

    kubectl -n xalog patch statefulset inventory --patch '{"spec":{"updateStrategy":{"type":"OnDelete","rollingUpdate":null}}}'

**Fix:** the manifest sets `rollingUpdate: null`, which the tester verified on the real API server. A server-side apply over the manifest of 0.3.0 is still refused, so the manual prescribes a client-side one.

**Test:** `test_the_controller_replaces_no_running_pod` requires the null. No test runs an API server.
