# If `log/manifest` is damaged, no tool shows the writes of the branches that `salvage` lists as in doubt

Status: fixed
Scripts: upgrade/dump-refuses-salvaged-store

- **Found by:** a model tester, on real processes.
- **Symptom:** With a damaged `log/manifest`, `dump --xid` printed no record of a branch that `salvage` listed as in doubt.
- **Cause:** Only `salvage` replaced a lost manifest in memory.
- **Fix:** `dump` does so too. It warns, reads every segment file, and exits with 8.
- **Test:** `dump_prints_a_vote_without_the_manifest` in `xalog/tests/end_to_end/offline.rs`.
