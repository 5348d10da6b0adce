# Fleets that resume from one memory image

After CRaC or the clone of a running VM, two JVMs have one series of ordered IDs. With a copied series, half of all acknowledged bookings [were never written](bugs/clone-reports-unwritten-commits.md), and one JVM's releases [split the other's commits](bugs/cloned-jvm-splits-commit.md). A JVM is not told that it has been copied.

## The design

**XIDs differ without any detection.** Each has 8 random bytes as its branch qualifier, drawn when the transaction first uses a store. So a vote or an outcome under that XID is this transaction's, and `DUPLICATE_XID` can only follow a copy of its own request or a resolver's rollback.

**Releases need proof,** because a range covers every qualifier. At most one copy can continue a TCP connection. Each series has a *proven time* on a logical clock, at first that of its creation. A response on a stream that was opened before the proven time advances it to that response.

| Event | Rule |
|---|---|
| A transaction would start on a stream that is newer than the proven time | The fleet draws a new series |
| A transaction's first store has never had a stream | The transaction [waits for one](bugs/short-jobs-exhaust-claims.md) |
| That store has no open stream | The transaction gets a random sequence number in a second series, which nobody releases. A series for each [used up the claims](bugs/outages-exhaust-claims.md) |
| A release | It ends at the last ID that was drawn before the proven time |
| A commit on several stores, under an unproven ID | It needs a vote or a response on a proven stream. Otherwise it rolls back retryably, because the other copy may release its evidence |
| A store refuses a running transaction with `OUTCOME_RELEASED` | The fleet draws a new series, and the error is retryable |

A copy may take a dead stream for open until it uses it, so [an unused stream is no proof](bugs/transaction-in-memory-image-can-split.md).

## Options that lost

None of these was built.

- **A new series on each new connection.** The first transactions have drawn their IDs by then. And each series leaves a range on each store: a rolling restart of 40 stores under 500 JVMs would leave 20,000, near the limit at which the watermark discards evidence.
- **Treating `DUPLICATE_XID` as a foreign vote.** A copy's first vote is usually lost on a dead stream, so it never sees that error, and its rollback would reach the original's branch.
- **Starting an ID only on streams that are older than its series.** Every transaction that waits for a failover would fail.

## Cost

Each XID grows by 8 bytes, and each transaction reads the system's random source once; neither was measured. Outcomes without proof stay until the watermark passes them: those of the transactions that began while their first store had no connection, or during which the fleet lost all of them. The protocol is unchanged.

A manager's own XIDs [are still repeated](bugs/cloned-coordinator-repeats-xids.md).
