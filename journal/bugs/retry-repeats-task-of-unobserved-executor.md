# A retry repeats an `@Async` commit under three configurations of `ThreadPoolTaskExecutor`

Status: fixed
Scripts: none

- **Found by:** a model that tested [the observation of `@Async` tasks](retry-repeats-commit-of-pool-thread.md). 0.3.0 has it too.
- **Symptom:** One booking's task committed 7 or 8 times if another bean had set the executor's decorator, or the executor came from `TaskExecutorFactoryBean` or from an `AsyncConfigurer` without `@Bean`.
- **Cause:** `ExecutorObserver` wrapped a decorator only before a bean's initialization.
- **Fix:** It also does so after the initialization, once all singletons exist, and when `@Async` resolves its default executor. The executors that remain are in [the open entry](retry-repeats-commit-of-pool-thread.md).
- **Cost:** It uses two more of Spring's non-public fields. Checked with Spring Boot 3.5 and 4.1.
- **Test:** `AsyncRetryTest.bookingIsNotRetriedAfterItsTaskHasCommitted`, whose three new cases failed without the fix.
