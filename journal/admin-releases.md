# The check of releases on admin calls

## The problem

The `Admin` service had no version. New commands read the absent fields of old nodes as [approval](bugs/safe-to-stop-approves-old-release.md) or as [evidence](bugs/transaction-trusts-old-release.md). Commands of format 3 misread 0.3.0's [reused](bugs/old-resolve-trusts-unaccepted-loss.md) and [removed](bugs/old-fleet-check-rejects-half-upgraded-fleet.md) fields. Both 0.3.0 and format 3 are released, and their requests are identical, so a node cannot tell their commands apart. 0.3.0's must keep working.

## New commands

| Node | Recognized by |
|---|---|
| This release and later | The metadata `xalog-max-format` of the response itself |
| 0.3.0 | The metric `max_format` in `NodeStatus` |
| Earlier | Neither, or `UNIMPLEMENTED`. The call fails like a request of the data plane |

If a query's response lacks the metadata, the client asks for the status and then repeats the query. Checking the status alone afterwards would accept the answer of a node that was upgraded in between. A query of 0.3.0 therefore takes three calls. `WriteCheckpoint` and `CleanLog` ask for the status first.

## Old commands

Field 6 of `NodeStatus` was a message up to format 3, and 0.3.0 ignores it. It is now a `bool`, set if the store has a timeline other than 0. Those commands then fail to decode the status, which both their fleet check and their `resolve --accept-data-loss` need. For timeline 0, every field has its old meaning. Their `transaction` asks for no status, and reads any timeline ID as a loss in the future, which only makes it doubt more.

The price is an obscure message, which the manual's table explains. These alternatives were decided by argument:

| Alternative | Why it lost |
|---|---|
| Refuse a request without a version | It refuses 0.3.0's commands during the rolling upgrade |
| A loss time in field 5 again | 0.3.0's `transaction` would match no timeline, and doubt every restored store |
| Send `restored_cut` again | The old check needs restore and vote times, which timelines no longer record. Invented ones could pass a split fleet |
| Only a row in the manual | The command would still advise a restore, or accept a reverted disk |
