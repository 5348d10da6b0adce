# The starter accepts a plain DataSource that is a router's default, behind a skipped router, or shadowed

Status: fixed
Scripts: none

- **Found by:** a model, by reading [the earlier fix](data-source-check-misses-sources.md); the tests reproduce it.
- **Symptom:** The application starts, although that `DataSource` would commit its part of a booking that rolls back.
- **Cause:** Spring keeps a router's default target outside the map of targets, and omits a parent's shadowed beans from the list of names. A router that needs a key has no connection at startup, so it must be skipped, which skipped its targets too.
- **Fix:** The check includes the default target and each context's own beans, and a name skips only that one source. Cost: more sources must be reachable at startup or listed, and a skipped lazy bean is created to find its targets. Not covered: the targets of a skipped bean that cannot be created at startup.
- **Test:** `XalogAutoConfigurationTest.defaultTargetAndTargetOfASkippedRouterMustEnlist` and `shadowedDataSourceOfAParentContextIsChecked`. `skippedDataSourceNeedNotBeAvailableAtStartup` is a control.
