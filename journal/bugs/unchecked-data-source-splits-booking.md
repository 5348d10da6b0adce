# The starter accepts a plain pool inside a template, or added to a router

Status: fixed
Scripts: known/known-b3-unchecked-data-source-splits-booking

- **Found by:** a model tester, on real processes.
- **Symptom:** Bookings that rolled back kept their rows.
- **Cause:** [The check](data-source-check-misses-sources.md) saw only `DataSource` beans, and only at startup.
- **Fix:** It also tries the source inside each template, `JdbcClient` and factory bean. Before each transaction it checks the routers' new targets. Before a commit, each connection that Spring holds must be that of an enlisted branch, or come from a listed source. [One case remains](hidden-data-source-commits-alone.md).
- **Options that lost:** The check before the commit alone is too late, because the statement has committed. A proxy around each bean would check each connection as it is borrowed, but breaks final classes and access to fields. A trial connection to every new target would let one tenant's outage fail all transactions, so a pool with `AgroalIntegration` needs none.
- **Cost:** One lookup for each target of a router in each transaction; not measured. While a router has a plain target that is not listed, every transaction fails.
- **Test:** In `DatabaseSafetyTest`, `plainSourceInsideABeanStopsTheStartup`, `plainTargetThatARouterGetsLaterIsRefusedBeforeItsFirstStatement` and `bookingRollsBackAfterItHasUsedASourceThatIsInNoBean`.
