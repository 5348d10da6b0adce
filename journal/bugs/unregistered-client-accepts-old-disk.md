# An unregistered client commits on an old disk

Status: fixed
Scripts: followup/unregistered-client-accepts-old-disk

- **Found by:** a model tester.
- **Symptom:** Under Narayana, a fleet had a client that `registerClients` had not. After a restart, that client accepted an old disk, and with `xalog.diskless` a single node without a store ID.
- **Cause:** Only registration installs those checks, and nothing required it. Atomikos likewise accepted a second client object of a registered endpoint.
- **Fix:** In a registered manager's transaction, an unregistered client's first operation throws `IllegalStateException`, and makes the transaction rollback-only. Cost: such a program must register each client object.
- **Lost option:** refusing the enlistment. Narayana replaces that error by `false`.
- **Test:** `TransactionManagerTest.unregisteredClientIsRefused`. `NarayanaTest` had used unregistered clients, and now registers them.
