# `status --restored-cut` passes beside an ignored restore if nodes of 0.3.0 have committed in one phase

Status: fixed
Scripts: none

- **Found by:** a model tester that reviewed [the flag](fleet-check-passes-before-restored-member-starts.md), on real processes.
- **Symptom:** Nodes of 0.3.0 served a restored cut, and took a `put`. The operator restored that cut again on one member, and started only the others, on their old directories. The check exited with 0, and the store served the write.
- **Cause:** The check takes a store without a vote for the latest restore, and 0.3.0 records none for a one-phase commit.
- **Fix:** If a store of the cut has format 4, the flag exits with 4 until every listed member answers. The restored member then shows the conflict. The rule uses the format instead of the leader's release, because an upgraded leader does not know of its predecessor's commit either.
- **Cost:** Before `finalize-upgrade`, the operator must omit the address of a lost member from the check.
- **Test:** `status_with_the_cut_needs_every_listed_member_of_a_store_of_format_4` in `end_to_end/fleet/timelines.rs`, with current nodes. The tester's script ran nodes of 0.3.0.
