# A misplaced block in an old sealed segment lost a prepared branch again

Status: fixed
Scripts: operator4/misplaced-block-loses-prepared-branch

- **Found by:** a model tester, on real processes, while testing the fixes.
- **Symptom:** After a rebuild, `Recover` omitted the branch; after `clean --segment`, a committed row was absent.
- **Cause:** A fix for zeroed sectors accepted a batch if each record's last value was intact. A foreign record passes that if both end with the same key, such as a shared total.
- **Fix:** That rule is removed, so [such a sector is refused](upgraded-dead-value-blocks-backups.md) again.
- **Test:** `crates/xalog-engine/tests/engine/format.rs`, `a_sealed_batch_of_an_earlier_version_with_unexplained_damage_is_not_cleaned`, for damage before the last value.
