# After a backward step of a node's clock, the Java resolver rolls back a branch whose sibling has committed

Status: fixed
Scripts: evidence/clock-step-rolls-back-java-orphan

- **Found by:** a model tester, on real processes.
- **Symptom:** with a copied log and an expired commit, the JVM rolled the other branch back without a message.
- **Cause:** it took the vote's age from a `Recover` filter, which compares two wall times of one node. It also trusted any state but a missing one, although [a late duplicate](../two-phase-evidence.md) can have any.
- **Fix:** `GetBranch` reports `age_ms`, the greater of both clocks' ages, and `retained_age_ms`. After a restart of the node no monotonic age exists, so each vote's context has the JVM's time, and both wall clocks must show a young vote. Clients of 0.3.0 ignore that field of the context.
- **Option that lost:** an unknown age after every restart would leave each orphan of a failover to an operator.
- **Cost:** under `--outcome-retention`, an orphan needs an operator once it is older than half of the period, whatever its siblings show but a commit. So does one that a client of 0.3.0 has prepared, if its node has restarted or runs 0.3.0.
- **Test:** three tests of clocks in `OrphanResolverTest`, and `TwoPhaseCasesTest`.
