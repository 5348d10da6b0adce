# `status --restored-cut` passes beside an ignored second restore of a cut if the restored member runs 0.3.0

Status: open
Rank: 2
Scripts: uploads/cut-check-passes-beside-old-restored-member

- **Found by:** a model tester that reviewed [the rule for format 4](cut-check-passes-after-one-phase-commit.md), on real processes.
- **Symptom:** A group of 0.3.0 serves a restored cut, and commits only in one phase. The operator restores that cut again on one member, leaves the other directories in place against the manual, and starts all members with 0.3.0. The check exits with 0, and the store serves the writes that the restore should have discarded. If the restored member runs this release, the check exits with 8.
- **Cause:** `check_expected_cut` requires only that every listed member answers, and relies on `check_member_timelines` for the conflict. That needs the `point` of a joining member, which 0.3.0 does not report.
- **Fix:** No fix has been tried. In format 4, the check could treat a joining member without a `point` like one that does not answer.
- **Test:** The script, expected to fail. It needs `XALOG_BIN_FORMAT_4`.
