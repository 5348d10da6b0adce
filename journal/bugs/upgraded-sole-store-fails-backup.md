# The new `backup` exits with 8 for a healthy fleet with a store that 0.3.0 restored alone

Status: open
Rank: 3
Scripts: ages/upgraded-sole-store-fails-backup

**Found by:** a model tester, on real processes. No fix has been tried.



**Severity:** fleet backups stop at step 3 of the upgrade, with a false report of split transactions.

**Promise:** docs/upgrade.md: "Until step 4, the commands of both releases work with the nodes of both, fleet backups included." The fix intends the refusal only "until its first vote or commit".

**Trigger:** release 0.3.0 restores a fleet backup of one store. That store then commits only in one phase, for any length of time, and another store joins the fleet. The backup machine gets the new binary.

**Got:** the backup of 0.3.0 exits with 0, and the new one with 8: "their transactions may be split; restore both from one backup".

**Runs:** 3 of 3; 0 of 1 with `--control`.

**0.3.0:** passes. It is a regression of d00937f6.

**Cause:** a node of 0.3.0 logs no `Voted` row for a one-phase commit, so its phase stays `Confirmed`, which `check_unrelated_store` takes for an unused store.

**Suggested fix:** apply the rule only to a cut that the new `restore` has marked, or name the waiver in docs/upgrade.md. A row from a check that passes, as in `sole-store-check-refuses-new-store`, does not cover this.

**Test:** [`reproductions/ages/upgraded-sole-store-fails-backup`](../../reproductions/ages/upgraded-sole-store-fails-backup/run), which is expected to fail.
