# `accept-data-loss` on a restored, unchecked directory removes its cut, so a split fleet passes the check

Status: open
Rank: 4
Scripts: cuts/accepted-loss-skips-fleet-check

**Found by:** a model tester, on real processes. No fix has been tried.



**Severity:** the guard against a partial restore is off without a warning. It also takes an operator's omission of a store.

**Promise:** promise (a) and promise (b). The changelog of 0.3.0 says that "`accept-data-loss` no longer ends the check".

**Trigger:** `restore` from a fleet backup, and then `accept-data-loss` on each restored directory before its start. That is the remedy in `journal/bugs/rejected-restore-stops-current-group.md`. Another store of the cut is not restored.

**Expected:** writes exit with 4, and the check with 8. **Got:** both exit with 0, and a booking is on one store only.

**Runs:** 2 of 2; `--control` 0 of 1.

**0.3.0:** has it too, 1 of 1. It is no regression, but this batch recommends the trigger.

**Cause:** `LogDirectory::start_timeline` clears every ancestor's cut, and `accept_data_loss` passes none. Only a store that still has the cut would refuse the fleet.

**Suggested fix:** change the remedy to "restore the chosen candidate again", and state the limit in docs/backup.md. In code (untested), the new timeline could inherit a cut that was never confirmed.

**Test:** [`reproductions/cuts/accepted-loss-skips-fleet-check`](../../reproductions/cuts/accepted-loss-skips-fleet-check/run), which is expected to fail.

The promises:

- (a) A restored store of a fleet serves reads but refuses votes and one-phase commits with `INVALID_STATE` until the fleet check passes, and `xalog status` of it alone exits with 4.
- (b) The fleet check exits with 4 if a store of the cut is not listed, and with 8 if one was not restored, is from another cut or other decisions, or had voted with another restore; `--waive-store` exempts one until the next restore.
