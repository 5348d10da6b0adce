# Another application can vote in a series on a store that has no claim of it

Status: open
Scripts: none

- **Found by:** a model tester, on real processes. 0.2.0 has no access rules, so there any certificate can split any booking.
- **Symptom:** Under access rules, billing votes on store A for a one-sync booking that also names store B, which its series has never used. Inventory takes the XID and the context from `Recover` on A, and prepares its own keys under that XID on B. That claims the series there, so B refuses billing's vote. A resolver with `decide_all` finds two votes and commits: the booking is on A alone.
- **Reach:** It needs an accepted certificate whose program copies another's XID. No client library does that, and series have random IDs, so it cannot happen by accident. No key outside the forger's prefixes is read or written.
- **Cause:** The first branch on each store claims the series, and the stores never compare their claims. A resolver counts a vote by its XID alone.
- **Left to try:**
  - The owner claims the series on every store before its first vote. That is not enough: by reading, an application that starts 10,000 series evicts the claim.
  - A vote's context names its subject, each answer to a resolver names the claimant, and a vote of another application counts as missing. That changes both resolvers, snapshots and the restore planner.
- **Test:** `another_applications_vote_on_a_store_without_a_claim_decides_no_booking` in `crates/xalog/tests/end_to_end/tls/access_rules/branches.rs` is expected to fail.
