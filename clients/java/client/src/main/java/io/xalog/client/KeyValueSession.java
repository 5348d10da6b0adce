package io.xalog.client;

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

    /** Like {@link #add(byte[], long)}, but fails with CONDITION_FAILED if the sum is below minimum. */
    public final long add(byte[] key, long delta, long minimum) {
        return getSum(executeOne(() -> Operations.add(key, delta, minimum)));
    }

    /** Fails with CONDITION_FAILED unless the key holds expectedValue, or is absent when that is null. */
    public final void check(byte[] key, byte[] expectedValue) {
        executeOne(() -> Operations.check(key, expectedValue));
    }

    /**
     * Runs {@link Operations} whose results the caller does not need. They may be buffered until the next
     * request, which then reports their failure; see {@link XalogClient.Builder#setDeferredLocking}.
     */
    public final void submit(Operation... operations) {
        getBranch().submit(() -> List.of(operations));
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
