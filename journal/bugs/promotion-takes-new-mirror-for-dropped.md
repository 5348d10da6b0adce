# The successor of a node that is lost during `add-mirror` takes the new mirror for a dropped one

Status: fixed; [mirror mode is withdrawn](../mirror-withdrawal.md)
Scripts: mirrors21/promotion-takes-new-mirror-for-dropped

- **Found by:** a model tester, on real processes, with delayed system calls. 0.2.0 does not have it.
- **Symptom:** The node is lost while the new mirror is not listed yet, and is ahead of the listed one. A promoted or empty successor with it in `--mirror` waits, and says that it was dropped. Nothing is lost.
- **Cause:** [The check of dropped mirrors](dropped-mirror-has-later-records.md) does not distinguish a mirror that was never listed. [The node's own restart](unlisted-mirror-ahead-blocks-start.md) is exempt, but a successor is not.
- **Fix:** None was built. The check stays, because the loss that it prevents is worse. Left to try: a mirror records that it has been listed.
- **Workaround:** Start without the new mirror in `--mirror`, empty it, and add it again.
- **Test:** Deleted with the mode.
