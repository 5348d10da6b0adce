# Conditional rollbacks fill a nearly full only mirror, and the store stops

Status: open
Scripts: core6/conditional-rollbacks-fill-the-mirror

- **Found by:** a model tester, on real processes, while testing the fixes.
- **Symptom:** After values are refused, 10,000 to 41,000 unreleased `UNLESS_FENCED` rollbacks of unknown XIDs take the rest of the mirror's volume. `Commit`, `Read` and `Recover` then get no answer. No loss was seen.
- **Cause:** A regression of [the exemption for resolvers](nearly-full-mirror-blocks-resolution.md). The coordinator sends one such rollback for each refused booking.
- **Fix:** None yet. The exemption stays, because without it branches stay locked on healthy nodes, and the store [can stop anyway](deletes-fill-the-mirror.md). Left to try: exempt only fences and `UNLESS_VOTED`.
- **Test:** none yet.
