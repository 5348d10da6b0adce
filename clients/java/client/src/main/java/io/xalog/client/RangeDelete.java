package io.xalog.client;

import io.xalog.v1.DeleteRange;
import io.xalog.v1.Operation;
import io.xalog.v1.OperationResult;
import io.xalog.v1.RangeSummary;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;

/**
 * The progress of a range delete, for one thread. Each batch is a transaction of its own, so the delete is not atomic,
 * and is no part of the caller's transaction. It reads no value, and skips the keys that are locked or in doubt.
 * After an exception the object is still valid, and {@link #run} continues the delete.
 */
public final class RangeDelete {
    private static final int MAX_SKIPPED_KEY_COUNT = 1000;

    private final XalogClient client;
    private final List<byte[]> skippedKeys = new ArrayList<>();
    private KeyRange remainingKeys;
    private long rowCount;
    private long byteCount;
    private long skippedCount;
    private boolean isExact = true;

    /** Makes no request. */
    public RangeDelete(XalogClient client, KeyRange keys) {
        this.client = client;
        remainingKeys = Objects.requireNonNull(keys, "keys");
    }

    /** Runs the remaining batches. */
    public void run() {
        while (remainingKeys != null) {
            runBatch();
        }
    }

    /** Runs the next batch, if there is one, and retries it for the client's request timeout. */
    public void runBatch() {
        if (remainingKeys == null) {
            return;
        }
        DeleteRange.Builder delete = DeleteRange.newBuilder().setKeys(remainingKeys.getSelection());
        List<Operation> operations = List.of(Operation.newBuilder().setDeleteRange(delete).build());
        List<OperationResult> results;
        try {
            results = Retries.callTransaction(client.getStore().getStub().getRequestTimeout(),
                    () -> client.beginTransaction().getBranch().commitOnePhase(operations));
        } catch (OutcomeUnknownException exception) {
            isExact = false;
            throw exception;
        }
        if (results == null) {
            // The next batch starts at the same key.
            isExact = false;
            return;
        }
        OperationResult result = results.get(0);
        RangeSummary summary = result.getSummary();
        rowCount += summary.getRowCount();
        byteCount += summary.getByteCount();
        skippedCount += summary.getSkippedKeysCount();
        summary.getSkippedKeysList().stream().limit(MAX_SKIPPED_KEY_COUNT - skippedKeys.size())
                .forEach(key -> skippedKeys.add(key.toByteArray()));
        remainingKeys = result.hasResumeKey() ? remainingKeys.withStartKey(result.getResumeKey().toByteArray()) : null;
    }

    /** The keys that no batch has covered yet, or null once the delete is complete. */
    public KeyRange getRemainingKeys() {
        return remainingKeys;
    }

    public long getRowCount() {
        return rowCount;
    }

    /** Of the deleted keys and values. */
    public long getByteCount() {
        return byteCount;
    }

    /** False if the response to a batch that may have committed is lost. The two counts are lower bounds then. */
    public boolean isExact() {
        return isExact;
    }

    /** The number of keys that were locked or in doubt, and that may still have a row. */
    public long getSkippedCount() {
        return skippedCount;
    }

    /** The first 1,000 of those keys. */
    public List<byte[]> getSkippedKeys() {
        return Collections.unmodifiableList(skippedKeys);
    }
}
