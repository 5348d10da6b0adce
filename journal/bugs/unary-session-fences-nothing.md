# A unary call accepts a session and fences nothing

Status: fixed
Scripts: clients/unary-session-fences-nothing

- **Found by:** a model tester, on real processes of 0.2.0.
- **Symptom:** The call succeeded, and the earlier epoch's stream went on committing.
- **Cause:** Only `Multiplex` read the field.
- **Fix:** The unary call answers `INVALID_ARGUMENT`.
- **Test:** `a_unary_call_refuses_a_session` in `end_to_end/store_identity.rs`.
