# An application evicts another's claim, and then splits its committed booking

Status: fixed
Scripts: access/known-b16-evicted-claim-splits-booking

- **Found by:** a model tester, on real processes.
- **Symptom:** Inventory started 10,000 empty series in about a second, and then released the outcome of a booking that billing had committed on one of two stores. A resolver took the release for a rollback.
- **Cause:** All applications shared one table of claims, which dropped the oldest. Besides, any application could take over a revoked subject's series.
- **Fix:** An application evicts only its own claims, and only those of series without a branch or an outcome. At 100,000 it is refused. A claim also records its [application](../branch-owners.md), so a revoked subject's series stays with that.
- **Options that lost:** A limit for each application with plain eviction. Inventory could commit under billing's next XID and evict its own claim, and that outcome would then pass for billing's. Requiring `decide_all` to release an unclaimed series gains nothing, because one empty branch claims it.
- **Cost:** Beyond 10,000 claims, a new series takes up to four index lookups. Claims of series whose process has died stay until the watermark passes them.
- **Test:** `application_evicts_only_its_own_claims_of_finished_series_and_the_rest_are_durable` in `crates/xalog-engine/tests/engine/xid_claims.rs`. It replaces a test that asserted the eviction of series with outcomes.
