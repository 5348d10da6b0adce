# After the documented conversion of a 0.1.0 store, its first change of leader cuts off every 0.1.0 application

Status: fixed
Scripts: upgrade/client-of-0.1.0-loses-converted-store

- **Found by:** a model tester, on real processes.
- **Symptom:** A node of 0.1.0 with two mirrors was converted, and then restarted. A former mirror led for good, and every request of a 0.1.0 client got `unreachable: the leader of this group is ...`. Those clients also refuse the endpoint that step 3 of the conversion gave them.
- **Cause:** The procedure let the leadership move, but 0.1.0 predates groups, and applications are upgraded last.
- **Fix:** The procedure keeps those clients on the former node, and gives that `--leader-priority 1`. They then wait while it is down, as they did with mirrors, and until it has caught up. No code has changed.
- **Test:** The tester's script, which followed the manual with the programs of 0.1.0, passed with this step. The tests of `--leader-priority` cover the return of the leadership.
