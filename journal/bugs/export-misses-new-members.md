# `export` exits with 6 once the members in its endpoint are replaced

Status: fixed
Scripts: none

- **Found by:** a model tester, as a lead. A model developer reproduced it on real processes.
- **Symptom:** An export waited for a branch in doubt while the member at its `--endpoint` was replaced. It then retried the old address for a minute, and stopped.
- **Cause:** A client learns of members only on a stream, and opens that at its first request. All connections but the first were idle until the snapshot existed.
- **Fix:** Every connection opens at the start.
- **Cost:** A small export opens connections that it does not use.
- **Test:** `an_export_outlasts_the_member_at_its_endpoint`, which failed without the fix.
