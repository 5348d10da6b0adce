# A promoted mirror kept the files of its unfinished snapshot

Status: fixed
Scripts: mirrors/partial-files-remain-after-promotion

- **Found by:** a model tester, on real processes.
- **Symptom:** `*.staged` and `*.partial` files took space for good.
- **Cause:** only the receiver of a later snapshot deleted them.
- **Fix:** a node deletes them before it opens its engine, and an elected member before it leads.
- **Test:** `crates/xalog-simulation/tests/simulation/followers/damage.rs`, `a_promoted_mirror_deletes_the_files_of_an_unfinished_snapshot`.
