package io.xalog.client;

import io.xalog.client.internal.branch.Branch;
import io.xalog.v1.FieldOperation;
import io.xalog.v1.Operation;
import io.xalog.v1.OperationResult;
import java.util.List;
import java.util.function.Supplier;

/**
 * Reads and writes in a serializable transaction, which sees its own writes. After any failed operation the
 * transaction can only roll back, even if the application catches the exception.
 */
public abstract sealed class KeyValueSession extends KeyValueReader permits LocalTransaction, XalogSession {
    /** Like {@link #get}, with an exclusive lock. A later put or delete of the key needs no round trip. */
    public final byte[] getForUpdate(byte[] key) {
        return getValue(executeOne(() -> Operations.getForUpdate(key)));
    }

    public final void put(byte[] key, byte[] value) {
        getBranch().submit(() -> List.of(Operations.put(key, value)));
    }

    public final void delete(byte[] key) {
        getBranch().submit(() -> List.of(Operations.delete(key)));
    }

    /**
     * Adds delta to the big-endian integer in the first 8 bytes of the value, and returns the sum. An absent
     * key counts as 0.
     */
    public final long add(byte[] key, long delta) {
        return getSum(executeOne(() -> Operations.add(key, delta)));
    }

    /** Like {@link #add(byte[], long)}, but throws ConditionFailedException if the sum is below minimum. */
    public final long add(byte[] key, long delta, long minimum) {
        return getSum(executeOne(() -> Operations.add(key, delta, minimum)));
    }

    /**
     * Adds delta to a counter: a big-endian value of exactly 8 bytes, or an absent key, which counts as 0. Unlike
     * {@link #add}, it shares the key with the increments of other transactions.
     */
    public final void increment(byte[] key, long delta) {
        getBranch().submit(() -> List.of(Operations.increment(key, delta)));
    }

    /**
     * Like {@link #increment(byte[], long)}, and keeps the counter at minimum or above, whichever transactions commit.
     *
     * @throws ConditionFailedException if that is impossible; from the next request if the increment is buffered
     */
    public final void increment(byte[] key, long delta, long minimum) {
        getBranch().submit(() -> List.of(Operations.increment(key, delta, minimum)));
    }

    /** Like {@link #increment(byte[], long, long)}, and also keeps the counter at maximum or below. */
    public final void increment(byte[] key, long delta, long minimum, long maximum) {
        getBranch().submit(() -> List.of(Operations.increment(key, delta, minimum, maximum)));
    }

    /**
     * Runs 1 to 64 operations of {@link Fields} on an existing value of at most 4,096 bytes. It locks only their
     * bytes, so transactions share the key. It is buffered as by {@link #submitWithVote}, so a failed bound or check,
     * an absent key or a value that is too short usually fails the commit. To fail at once, pass
     * {@link Operations#update} to {@link #execute}.
     */
    public final void update(byte[] key, FieldOperation... fields) {
        getBranch().submit(() -> List.of(Operations.update(key, fields)), true);
    }

    /** Throws ConditionFailedException unless the key holds expectedValue, or is absent when that is null. */
    public final void check(byte[] key, byte[] expectedValue) {
        executeOne(() -> Operations.check(key, expectedValue));
    }

    /**
     * Runs {@link Operations} whose results the caller does not need. They may be buffered until the next
     * request, which then reports their failure; see {@link XalogClient.Builder#setDeferredLocking} and
     * {@link Retries}.
     */
    public final void submit(Operation... operations) {
        getBranch().submit(() -> List.of(operations));
    }

    /**
     * Like {@link #submit}, and also buffers bounds and checks, so that they can travel with the vote. A failed one
     * then fails the commit; see {@link ConditionFailedException#findCause}. An earlier request to this store carries
     * them instead. They are sent at once under Atomikos, or after a resource that is not xalog's has been enlisted.
     */
    public final void submitWithVote(Operation... operations) {
        getBranch().submit(() -> List.of(operations), true);
    }

    @Override
    final List<OperationResult> executeOperations(Supplier<List<Operation>> operations) {
        return getBranch().execute(operations);
    }

    abstract Branch getBranch();

    private static long getSum(OperationResult result) {
        return result.getValue().asReadOnlyByteBuffer().getLong();
    }
}
