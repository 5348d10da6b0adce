# A member of a large store keeps a segment of another history until it scrubs it as a follower

Status: open
Rank: 2

- **Found by:** a model tester, on real processes. It was never released.
- **Symptom:** an old sealed segment of a stopped follower was overwritten with the file of that name from another history of the store, as a partial restore of a disk would. The member counted again, and kept the file.
- **Cause:** a file set took the segment's version from [the saved headers](../segment-headers.md), and the scrub checked only the checksums, which were valid.
- **Partial fix:** a follower's scrub also compares the first header with the saved one, and requests a repair. On real processes, the file was then replaced within 33 s of the start.
- **What remains:** until that scrub reaches the file, the member can lead with it, which can take two days at 2 TB, and a leader's scrub does not compare the headers. Only opening every segment at a start would find it earlier. A disk that is reverted as a whole is found at once.
- **Test:** `the_scrub_finds_an_intact_segment_of_another_history` in `crates/xalog-replication/src/file_set/saved_headers.rs` covers the follower. No test covers the leader.
