# An upgraded store that needs the fleet check refuses writes until the last store's upgrade

Status: open
Rank: 3
Scripts: dates/restored-store-waits-for-last-upgrade

- **Found by:** a model tester, on real processes. Another showed that it had been marked as fixed too early.
- **Symptom:** Format 3 has restored a fleet, and nobody has run its optional check. The first upgraded store refuses writes until every store is upgraded and checked.
- **Cause:** A node of format 3 cannot log timelines, so it cannot take part in the check.
- **Tried:** [The errors of `status` name the upgrade](upgrade-step-waits-without-naming-upgrade.md), and the earlier release's check avoids the wait. Neither is a fix. Confirming a store without its partners lost, because that lets a split fleet vote. A check that reads the status of format 3 was not built.
- **Test:** The script, expected to fail. It needs `XALOG_BIN_FORMAT_3`.
