# After one response timeout, a Python feed catches up four times more slowly beside busy threads

Status: open
Rank: 4
Scripts: none

- **Found by:** the model that fixed [the case without a timeout](fragments-slow-python-catch-up.md), by reading. 0.3.0 has no fragments.
- **Cause:** The feed keeps requesting fragments, and always does with a `request_timeout` of 2 s or less.
- **Left to try:** The node fragments only pages above `MAX_SMALL_PAGE_BYTES`.
- **Test:** None.
