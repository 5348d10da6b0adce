# `drop-mirror` on a starting node succeeds before the drop is stored

Status: fixed; [mirror mode is withdrawn](../mirror-withdrawal.md)
Scripts: mirrors21/startup-drop-is-reported-before-it-is-stored

- **Found by:** a model tester, on real processes, with delayed system calls. 0.2.0 has it too.
- **Symptom:** The node is killed after `drop-mirror` and before it serves. The next start awaits that mirror again, until the command is repeated. Nothing is lost.
- **Cause:** A start stores its membership only after it has the whole log, and the command returns once the mirror is not listed.
- **Fix:** None was built. Left to try: list the mirror as `dropping` until then, which would make the command time out during a long copy.
- **Test:** Deleted with the mode.
