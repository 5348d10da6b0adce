# After a forced removal, new clients refuse the serving survivor although most of their addresses are members

Status: fixed
Rank: 3
Scripts: groups/sole-voter-reports-no-members

**Found by:** a model tester, on real processes.

**Severity:** outage for clients that start without a store ID; the error names the remedy.

**Promise:** promise (a), promise (b) (docs/replication.md: a client that starts needs the store's ID only "once half of an endpoint's addresses are no longer members").

**Trigger:** two ordinary faults and the manual's procedure. C of three is down and demoted, B is lost, and the operator forces B's removal on A. A serves, and `xalog members` lists A and C.

**Expected:** `xalog get --endpoint A+B+C` works, as it did with C down before. **Got:** exit status 6, "it serves, but is outdated or not confirmed by most of the endpoint's addresses", until C returns. The Python and Java clients have the same rule, by reading.

**Runs:** 4 of 4; control (C is restarted) 0 of 4.

**Cause:** `list_voter_addresses` (`xalog-replication/src/control/report.rs:182`) is empty for a sole voter, even one with demoted members. `is_endpoint_store` (`xalog-client/src/members.rs`) therefore counts one address of three.

**Fix:** a sole voter reports its demoted members in `learner_addresses`. Listing them in `member_addresses` [misled diskless JVMs](diskless-jvm-accepts-sole-voter.md).

**Test:** `a_new_client_accepts_a_sole_voter_beside_a_demoted_member`, which failed without the fix. The tester's script passes.

The promises:

- (a) A connected client learns of new voters by itself, and a new one needs the store ID once half of its endpoint's addresses are no longer members.
- (b) `remove-member --accept-split-brain-risk` makes the remaining voter the only one, with every commit unless its disk was rolled back.
