# A leader without a handover sometimes panics at SIGTERM

Status: fixed
Scripts: upgrade/sigterm-aborts-leader

- **Found by:** a model tester, on real processes.
- **Symptom:** the leader of two voters ended with SIGABRT and "A Tokio 1.x context was found, but it is being shutdown".
- **Cause:** a task that moves between runtimes keeps the timers of the old one. The end of the transport stopped the request threads before the engine had ended its replication sessions, which had run there.
- **Fix:** the request threads run until the last of those sessions has ended. No request thread drops its runtime before all have stopped running tasks, because connections move between them in the same way.
- **Options that lost:** keeping the threads until `Engine::close` returns fails when that call times out, or when the stop arrives between two incarnations.
- **Test:** `the_threads_stop_only_after_a_moved_task_that_has_one_of_their_timers` and `no_runtime_ends_while_another_thread_runs_a_task` in `crates/xalog-server/src/request_threads.rs`. They start no process.
