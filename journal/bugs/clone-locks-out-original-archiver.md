# Once a clone has been archived, the original's archiver exits

Status: open
Rank: 4
Scripts: dates/clone-locks-out-original-archiver

- **Found by:** a model tester, on real processes. Release 0.3.0 continued the chain. It is a regression of [the refusal of a clone](idle-clone-is-archived.md).
- **Symptom:** A clone is archived [while the original is down](clone-of-unreachable-store-is-archived.md), and keeps running. The original returns, and its archiver exits with 2. Its commits are not archived until the clone stops, or the flag in the message is passed.
- **Cause:** The clone's first round replaces the archived endpoint, so the rule protects the clone.
- **Tried:** The message no longer calls the original a copy, and names both remedies. Keeping the previous endpoint in each round until the new one has logged a record should fix it, and extends the archive's format; that was not built. Admitting whichever copy has later records would archive a clone after one test write. The refusal stays, because without it `latest` silently lacks commits.
- **Test:** The script, expected to fail.
