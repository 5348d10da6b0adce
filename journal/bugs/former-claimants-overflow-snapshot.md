# Former claimants make a snapshot's messages exceed 32 MiB

Status: fixed
Scripts: claims/former-claimants-overflow-snapshot

- **Found by:** a model tester, on real processes.
- **Symptom:** A coordinator had run under 17 subjects. With 5,000 of its bookings in doubt on one store and committed on three, an export failed with `INVALID_ARGUMENT`.
- **Cause:** [The owners in a store's evidence](foreign-sibling-splits-snapshot.md) repeated every former claimant for each question.
- **Fix:** Once a store's owners take its equal share of 8 MiB, it reports only the current claimant. Fewer owners can only remove a proof, so no snapshot shows a branch that it did not show before.
- **Options that lost:** Sending each list of owners once, with an index for each question. That has neither cost below, but changes the messages' encoding.
- **Cost:** Beyond that share, a branch that only a former claimant matches follows its decision, or is refused if it is two-phase. The current claimant still takes about 130 bytes for each commit.
- **Test:** `former_claimants_do_not_exceed_the_size_limit_of_a_snapshots_messages` in `crates/xalog/tests/end_to_end/tls/access_rules/owners/claims.rs`.
