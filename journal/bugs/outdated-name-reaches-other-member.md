# A member whose name resolves to another member is never reached, or is counted twice

Status: fixed
Scripts: none

- **Found by:** a model's test of the Kubernetes manifests, in which pods restart on each other's IP addresses while DNS is briefly outdated. Reading the code for it found the other three cases, and fixed schedules of the simulation show each.
- **Symptom:** the group never elects, because each heartbeat connection stays with the wrong directory.

| Connection | Fault | Fix |
|---|---|---|
| Heartbeats | It worked, so it was never replaced | It is opened again every 0.5 s while another directory than the listed one answers |
| The same, to an empty directory | The leader listed it under the wrong name. Two such voters of three would be unreachable for good once DNS was right | A heartbeat carries its sender's own address. A directory that answers with another member's is not listed, and is no peer of a sole voter |
| Appends | **A record could be acknowledged without a write quorum.** The handshake checked the process on another connection, but the stream has its own lookup. A learner with the same tip then confirmed for a voter | The stream's first call asks for the process |
| A repair | It trusted the batch of whichever member answered at a matched follower's name, which might have a discarded tail | It first asks for the process, on the same connection |

- **Unchanged:** a file transfer already names the process that may install it. An adoption checks the tip that it has reached.
- **Option that lost, not built:** refusing every directory whose own address differs from the name used for it. Aliases and proxies would stop working. So an empty directory that advertises no listed address can still be listed under an outdated name, and `--store-id` keeps out those of other stores.
- **Test:** `crates/xalog-simulation/src/group/directed_tests/outdated_names.rs`, with four planted bugs, and `test_pods_that_restart_on_each_others_addresses_keep_their_data` in `deploy/tests/test_kubernetes.py`.
