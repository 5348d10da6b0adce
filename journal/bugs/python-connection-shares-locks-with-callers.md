# Signals, forks and finalizers break the Python client's connection

Status: fixed
Scripts: python/alarm-timeout-swallowed, python/interrupt-during-connect, python/signal-handler-deadlock, python/fork-while-thread-reconnects

- **Found by:** a model tester, on real processes of 0.2.0.
- **Symptom:** A handler's `TimeoutError` was swallowed and the work committed. An interrupt during a reconnection disabled the client for good. A handler that used a client deadlocked. A fork beside a reconnecting thread crashed or hung either process.
- **Cause:** Callers took a global lock, waited on futures whose timeout is the built-in `TimeoutError`, and published an attempt before its thread existed. The fork hook did not wait for that thread.
- **Fix:** One design for all four: a caller takes no lock, changes no shared state but by single atomic calls, and waits on a `SimpleQueue` of its own. Worker threads make every gRPC call, and a fork cancels and joins them. `Thread.start` turned an interrupt into a `RuntimeError`, so workers start through `_thread`. A permanent thread for each client lost, because it would have to be restarted in every forked child. With that, 5 of 6 parents still hung within 30 s on a loaded machine, inside gRPC's fork handler, which waited for a timer thread. Closing the last channel shuts gRPC down in the background, and the fork raced with that. The first guess, to release every gRPC object earlier, changed nothing (6 of 6). One idle channel now keeps gRPC initialized: 0 of 6 parents hung in 3,296 forks, and none of 1,400 children that used the client.
- **Test:** `clients/python/tests/test_interruptions.py`, which runs a handler at every function entry of a call.
