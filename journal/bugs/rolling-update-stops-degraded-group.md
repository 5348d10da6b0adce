# With the shipped StatefulSet, an upgrade stops both surviving members in turn while `inventory-0` is down

Status: open
Rank: 3
Scripts: contracts/rolling-update-stops-degraded-group

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** outage.

**Promise:** promise (a) (docs/kubernetes.md): to upgrade, "Change `image`". docs/upgrade.md: a group upgrades while it serves, by stopping only members that are safe to stop.

**Trigger:** an ordinary fault, then plain use. The machine of `inventory-0` has failed, and the pod template is changed. The script runs the API server and StatefulSet controller of Kubernetes 1.34.3 with the unchanged `group.yaml`, and replaces only the kubelets. An image pull takes 10 s.

**Expected and got:** the update should wait, as the disruption budget makes evictions do. The controller deletes `inventory-2` at once, and then `inventory-1`, although `/health/safe-to-stop` answers 503 for both. Nothing commits for 11 s, twice. With an image that cannot start, the outage would last until an operator reverts it.

**Runs:** 3 of 3. With all machines up, 0 of 3: three pods are replaced, and no gap exceeds 1 s.

**Cause:** `deploy/kubernetes/group.yaml:37`. Under `podManagementPolicy: Parallel`, the controller waits only for unavailable pods with a higher ordinal than its target (`updateStatefulSet` in `stateful_set_control.go`). Updates do not consult the disruption budget.

**Suggested fix:** `updateStrategy: OnDelete`, with a loop that checks `--safe-to-stop` and evicts each pod. A `preStop` hook that waits for `--safe-to-stop` helps only for the grace period.

`run` needs root, and installs Kubernetes with `micromamba` unless it is on `PATH`.

**Test:** [`reproductions/contracts/rolling-update-stops-degraded-group`](../../reproductions/contracts/rolling-update-stops-degraded-group/run), which is expected to fail.

The promises:

- (a) The Kubernetes manifests run three members under the `restricted` standard with one eviction at a time, refill a deleted volume, and refuse another store, but have not run on a real cluster.
