# A value that is damaged on every copy blocks backups

Status: open
Scripts: operator14/damaged-value-on-every-copy-blocks-backups

- **Found by:** a model tester, on real processes.
- **Symptom:** After the key is overwritten, `clean --segment` fails and `backup` still exits with 8. 0.2.0 behaves alike.
- **Cause:** The cleaner leaves a damaged batch to a repair while the store has a mirror, even if none can supply it.
- **Fix:** None was tried.
- **Test:** None in the suites, for lack of time.
