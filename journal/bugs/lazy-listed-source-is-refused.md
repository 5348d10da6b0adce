# A listed `DataSource` is refused if it is injected with `@Lazy`

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes. A regression of [the check of each borrow](hidden-data-source-commits-alone.md).
- **Symptom:** A transaction got no connection from a bean in `xalog.non-transactional-data-sources`, even without xalog.
- **Cause:** The list applies to the bean's object, and the injection point has a proxy.
- **Fix:** `SourceVerdicts` follows the proxy of a `@Lazy` injection point to its bean.
- **Cost:** None.
- **Test:** `LazySourceTest.transactionMayUseAListedSourceThatIsInjectedLazily`, which failed without the fix.
