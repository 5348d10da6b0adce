# If one leader's disk stalls during a base, the archiver takes no further base of any store, and `xalog backup` never ends

Status: fixed
Scripts: archive/stalled-disk-stops-all-bases

- **Found by:** a model tester, on real processes.
- **Symptom:** After 100 s a base and `xalog backup` still waited for a stalled leader, and a healthy store with a gap got no base.
- **Cause:** `ReadFile` had no timeout, and the node checks its lease only before and after a read. The archiver runs one base at a time.
- **Fix:** A backup fails after 60 s without a reply to any of its reads. The archiver then takes the next base, from the current leader.
- **Options that lost:** A deadline for each read: six connections share a slow link, so one read may take longer while the lease is renewed. Cancelling a base at a change of leader: a single node has none.
- **Cost:** Other stores' bases wait for those 60 s.
- **Test:** `a_backup_of_a_stalled_disk_fails`.
