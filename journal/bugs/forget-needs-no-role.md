# `Forget` and some operator calls are not logged

Status: fixed
Scripts: protocol/forget-needs-no-role (K56)

- **Found by:** a model tester, on real processes of 0.2.0.
- **Symptom:** An application's certificate removed the listing of a heuristic decision without a trace. `ListMirrors` and `ReadFile` were not logged either.
- **Cause:** Only heuristic decisions were checked and logged, and the two repeated calls were skipped.
- **Fix:** Every `Forget` is logged with its subject and XID, and the repeated calls at the rate of warnings. `xalog forget` begins with an operator's call, so it needs the role. That guards against a mistake only: XA makes `Forget` itself the transaction manager's call, so it needs none.
- **Test:** `forget_and_the_list_of_mirrors_are_logged` in `end_to_end/tls/roles.rs`.
