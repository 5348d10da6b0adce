# A slow feed consumer fails at a disconnection although it is receiving a commit

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes. No release has fragments.
- **Symptom:** Of 14 consumers of a commit of 56 MiB at 200 KB/s, two `xalog changes` exited with 6 and "broken pipe" when the node [evicted them](slow-consumers-block-fast-one.md). The manual says that they resume.
- **Cause:** The request timeout ran from the first failure until a whole response had arrived, so it included the time in which fragments arrived.
- **Fix:** In all three clients, the request timeout starts again at each failure that follows a fragment.
- **Option that lost, not built:** Resetting the time of the first failure. The timeout of a fragment grows with that time, so a link that delivers only some fragments within 2 s would retry forever. That timeout still grows, up to the request timeout plus 2 s.
- **Result:** In the same run, 1 of 14 had exited without the fix. With it none did, although the run was 100 s longer and had 38 evictions.
- **Regression:** A link that closes every connection in the middle of a commit now [blocks the read](cutting-link-blocks-feed.md).
- **Tests:** `fragments_restart_the_request_timeout`, and its equivalents in Java and Python. All three failed without the fix.
