# `status --safe-to-stop` approves every node before 0.3.0

Status: fixed
Scripts: upgrade/safe-to-stop-approves-old-release

- **Found by:** a model tester, on real processes.
- **Symptom:** The command exits with 0 for the last follower of a format 3 group. After its stop, the store commits nothing.
- **Cause:** An empty `stop_objection` means approval, and those releases lack the field. `AdminClient` checked no release.
- **Fix:** Every admin call refuses such a node; see [the check of releases](../admin-releases.md).
- **Cost:** The new `status`, `branches`, `checkpoint` and `clean` exit with 6 for it too.
- **Test:** `crates/xalog-client/tests/admin.rs`, `every_call_refuses_a_node_before_release_0_3_0`. `scripts/check-upgrade` asks the real binaries.
