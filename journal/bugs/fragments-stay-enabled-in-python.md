# After one response timeout, a Python feed catches up four times more slowly beside busy threads

Status: fixed
Scripts: none

- **Found by:** the model that fixed [the case without a timeout](fragments-slow-python-catch-up.md), by reading. 0.3.0 has no fragments.
- **Cause:** The feed kept requesting fragments, and always did with a `request_timeout` of 2 s or less.
- **Fix:** The feed subscribes again without fragments once a page has arrived in under half of the response timeout. Buffered fragments can make a slow link seem fast, so each further switch needs twice as many such pages in a row. A short `request_timeout` enables fragments only after a failure, which is when it starts.
- **Option that lost:** Fragments only for pages above 2 MiB. A page of 1 MiB would then time out on a slow link, in all three clients.
- **Cost:** One new subscription, and on a slow link one timeout for each wrong switch.
- **Tests:** `test_fast_response_disables_fragments_again` and `test_short_request_timeout_enables_no_fragments_before_a_failure`.
