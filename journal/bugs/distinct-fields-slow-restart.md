# Branches that read many distinct ranges of one row slowed its requests and the restart

Status: fixed
Scripts: none

- **Found by:** a model tester, on a real process. Never released.
- **Symptom:** With 1,200 branches in doubt that had each read 60 random ranges of one row, a prepare took 20 ms and a restart 8.8 s, in a development build.
- **Cause:** Each requested field was compared with every distinct held one, so restoring the locks took quadratic time.
- **Fix:** A field that is held already conflicts with none, and a read is compared only with the adds. Only an add that nobody holds is still compared with every read. Those times are now 2 ms and 0.16 s, in one run on a less busy machine.
- **Test:** `holders_of_many_distinct_fields_share_a_key`.
