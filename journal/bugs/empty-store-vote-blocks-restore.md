# A store that was empty at the fleet check makes the next backup's restore ask for decisions

Status: open
Rank: 4
Scripts: ages/empty-store-vote-blocks-restore

**Found by:** a model tester, on real processes. No fix has been tried.



**Severity:** a restore needs an operator, and `xalog transaction` gives no decision.

**Promise:** docs/backup.md: "`restore` decides every branch that was in doubt", and a fleet check that passes makes each store log the others' timelines. d00937f6 added an exception for an empty store, without its effect. Its journal entry names only `xalog transaction` as the cost.

**Trigger:** the fleet check after a restore passes with an empty third store. That store then takes bookings, and has a branch in doubt at the next fleet backup, whose siblings have not voted.

**Got:** `xalog transaction` says "unknown", and `restore` exits with 4, because the others "may have lost records". The backup's own check comes after the vote. An archive plan is not affected.

**Runs:** 3 of 3; 0 of 1 with `--control`.

**0.3.0:** passes, as does 4b6e54d2. It is a regression of d00937f6.

**Cause:** `list_known_timelines` skips an empty store, so its votes have no `earlier_timeline_ids` until another check.

**Suggested fix:** write the rows, and let `is_empty` ignore timeline rows. At least tell the operator to repeat the check after the store's first write.

**Test:** [`reproductions/ages/empty-store-vote-blocks-restore`](../../reproductions/ages/empty-store-vote-blocks-restore/run), which is expected to fail.
