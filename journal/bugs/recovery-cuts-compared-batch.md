# A batch that was damaged after the log had been compared with its copies was cut off

Status: fixed
Scripts: core1/elected-follower-cuts-confirmed-batch, core1/waiting-node-cuts-confirmed-batch

- **Found by:** a model tester, on real processes.
- **Symptom:** The last batch of one disk was damaged while its node waited for a mirror, or before its member was
  elected and rebuilt the index. The node took it for a torn tail and served without an acknowledged commit. A leader
  then overwrote the intact copies.
- **Cause:** The comparison used the tip in memory. The engine then searched for the end of the log again, and nothing
  checked that it reached that tip.
- **Fix:** The compared tip is one more proof of a sync, in every attempt of the recovery. The damage is then
  corruption, which a node repairs from a mirror and for which a member steps down. Writing the tip to the manifest
  first lost as an option: a full volume prevents that, and it adds two syncs to a failover.
- **Test:** `xalog-engine/tests/engine/standby.rs`: `a_log_that_is_damaged_after_its_tip_was_compared_is_not_cut`.
