# A store stops when the volume of its only mirror has no free inode

Status: fixed
Scripts: mirrors8/mirror-without-inodes-stops-store

- **Found by:** a model tester, as a gap in [the mirrors' reports](../mirror-space.md#a-smaller-or-a-filled-volume).
- **Symptom:** The node admits values until the mirror's `reserve.inodes/` is empty. Every request then waits until inodes are freed. Nothing is lost.
- **Cause:** A mirror reports only the bytes of its log's volume: no inodes, and nothing of a separate `index/` volume.
- **Fix:** The report has the mirror's inodes, from which the node subtracts the segments that the mirror lacks. It applies its own thresholds: values end below the 64 reserved inodes, spare segments at 32, and passes alternate with snapshots. A mirror that is low on inodes recycles no file. Converting inodes to bytes lost, by reasoning: the node would have shrunk its segments, which take more inodes then. Not covered: the estimate has no tables, so a merge that writes more of them than the mirror has inodes fails its snapshot. The bytes of a separate `index/` volume still limit no write. No outage was seen from either.
- **Test:** `crates/xalog/tests/scenarios/follower_volume.rs`, `values_are_refused_before_the_only_follower_has_used_its_last_inode`.
