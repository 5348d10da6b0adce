# `status --restored-cut` passes beside an ignored second restore of a cut if the restored member runs 0.3.0

Status: fixed
Scripts: none

- **Found by:** a model tester that reviewed [the rule for format 4](cut-check-passes-after-one-phase-commit.md), on real processes.
- **Symptom:** A group of 0.3.0 serves a restored cut, and commits only in one phase. The operator restores that cut again on one member, leaves the other directories in place against the manual, and starts all members with 0.3.0. The check exits with 0, and the store serves the writes that the restore should have discarded. If the restored member runs this release, the check exits with 8.
- **Cause:** `check_expected_cut` requires only that every listed member answers, and relies on `check_member_timelines` for the conflict. That needs the `point` of a joining member, which 0.3.0 does not report.
- **Fix:** In format 4, a listed member that reports no `point` and is neither following nor electing counts like one that does not answer, so the check exits with 4. That includes a member that is still starting.
- **Cost:** Before `finalize-upgrade`, the check also waits for empty members, and for members of 0.3.0 that are catching up. The runbook already repeats it until it passes.
- **Test:** `status_with_the_cut_needs_every_listed_member_of_a_store_of_format_4` in `end_to_end/fleet/timelines.rs`, with an empty current member, which reports no `point` either. The tester's script ran nodes of 0.3.0.
