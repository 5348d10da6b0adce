# A refused handshake fences the store's streams

Status: fixed
Scripts: protocol/refused-session-fences-streams

- **Found by:** a model tester, on real processes of 0.2.0.
- **Symptom:** A `GetStoreInfo` meant for another store was refused, but its session still revoked the earlier epoch's streams.
- **Cause:** The session started before the engine checked the store ID.
- **Fix:** It starts after the engine has accepted the handshake, and before the response.
- **Test:** `a_refused_session_fences_no_stream` in `end_to_end/store_identity.rs`.
