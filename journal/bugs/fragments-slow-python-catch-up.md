# Fragments make a Python feed four times slower beside CPU-bound threads

Status: fixed
Scripts: fragments/fragments-slow-python-catch-up

- **Found by:** a model tester, on real processes, as a regression of [feed-never-passes-large-commit](feed-never-passes-large-commit.md).
- **Symptom:** Beside three CPU-bound threads, a catch-up of 40 MiB took 18 s, against 4 s with 0.3.0.
- **Cause:** A page of 1 MiB became nine messages, and each waited for the GIL on three threads.
- **Fix:** A Python feed sets `accepts_fragments` only after a response timeout, or for a subscription whose response timeout would exhaust the request timeout. The script's catch-up then took 1.8 s.
- **Cost:** On a slow link, each feed abandons one transfer after about 2 s.
- **Limit of the fix:** A feed that had set the field [kept it](fragments-stay-enabled-in-python.md).
- **Tests:** `test_catch_up_without_a_timeout_receives_no_fragment`, which failed without the fix, and `test_response_timeout_enables_fragments`.
