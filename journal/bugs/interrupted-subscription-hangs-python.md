# A signal handler's exception during a subscription's start hangs the Python process

Status: fixed
Scripts: fragments/interrupted-subscription-hangs-python

- **Found by:** a model tester, on real processes. 0.3.0 has it too.
- **Symptom:** After a `KeyboardInterrupt` in `subscribe`, the main thread waited without a timeout in gRPC's `_ChannelCallState.__del__`. A read that reconnects runs the same code.
- **Cause:** The application's thread started the gRPC call. If the exception arrives before gRPC has started its polling thread, the channel's close waits for an event that no thread takes.
- **Fix:** The receiving thread starts the call, and signal handlers never run there. A dropped feed closes its channel on another thread.
- **Cost:** One short-lived thread for each subscription, because `Thread.start` is not safe to interrupt either.
- **Test:** `test_exception_at_any_function_call_of_subscribe_propagates_without_a_deadlock`, which hung in that destructor without the fix.
