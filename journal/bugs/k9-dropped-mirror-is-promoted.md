# A mirror that has been unreachable since its drop can be promoted

Status: fixed; [mirror mode is withdrawn](../mirror-withdrawal.md)
Scripts: mirrors/known-k9-dropped-mirror-is-promoted (K9)

- **Found by:** reasoning before 0.2.0; a model tester then showed it on real processes.
- **Symptom:** the only mirror is stopped, dropped with `--accept-split-brain-risk`, and not emptied. The store goes on. `promote` accepts that directory, which serves old rows until a client's history point marks it stale.
- **Cause:** nothing has reached the directory since before the drop.
- **Tried:** the cases in which something can reach it are fixed: [a full volume](full-mirror-is-not-told-of-drop.md) and [a successor](successor-forgets-dropped-mirror.md). One of two mirrors must hear from the other before it serves.
- **Test:** In `crates/xalog/tests/replication/`, `a_mirror_that_was_dropped_while_it_was_stopped_never_serves` and `a_member_that_was_replaced_while_it_was_stopped_never_serves`.

## Proof

The only mirror M stops at time t.

- **A.** The node, which can acknowledge nothing without M, is lost. M has every commit, and its promotion is the documented recovery.
- **B.** The operator drops M, and the node commits, alone or with a new mirror. Then it is lost.

M's directory is the same in both, and the only address in it is its own. So `promote` does the same in both, and must succeed in A. A flag for every such promotion would say nothing that the command does not.

A second review considered storing the node's address on the mirror, for `promote` to ask. The node is lost in both executions, so nothing answers. Refusing the drop until the mirror has been told would stop the store for good when its only mirror dies. No fix is left to try.
