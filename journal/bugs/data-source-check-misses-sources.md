# The starter accepts a plain DataSource in a parent context or behind a router

Status: fixed
Scripts: none

- **Found by:** a model, by reading; the tests reproduce it.
- **Symptom:** The application starts, although that `DataSource` would commit its part of a booking that rolls back.
- **Cause:** [The check](k17-unenlisted-data-source.md) listed only the beans of its own context, and a router's connection shows only the target of the current key.
- **Fix:** It includes parent contexts, and each target of Spring's `AbstractRoutingDataSource`, also behind a proxy. Cost: every target must be reachable at startup, and one outside transactions, such as a read replica, must be listed as `BEAN/KEY`. The starter has an optional dependency on `spring-jdbc`. Not covered: a target that is added later, or by a router of another class, and a `DataSource` that is not a bean.
- **Test:** `XalogAutoConfigurationTest.dataSourceOfAParentContextIsChecked` and `everyTargetOfARoutingDataSourceMustEnlist`.
