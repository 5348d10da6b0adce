# The advised `xalog rollback` asks another node

Status: fixed
Scripts: clients/advised-rollback-asks-other-node

- **Found by:** a model tester, on real processes of 0.2.0.
- **Symptom:** After an unanswered write, the advised command went to the default endpoint, and printed `rolled back` for a committed write.
- **Cause:** The advice named no store.
- **Fix:** It has `--endpoint` and `--store-id`.
- **Test:** `the_advice_after_an_unanswered_write_names_the_store` in `end_to_end/store_identity.rs`.
