package io.xalog.client;

import io.xalog.v1.ByteRange;
import io.xalog.v1.KeyValue;
import io.xalog.v1.Operation;
import io.xalog.v1.OperationResult;
import java.util.List;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** Reads of an ordered key-value store. Every method throws {@link XalogException} if the request fails. */
public abstract sealed class KeyValueReader permits KeyValueSession, UnlockedReader, XalogClient {
    /** One result of a scan. */
    public record Row(byte[] key, byte[] value) {
    }

    /** Returns the key's value, or null if it is absent. */
    public final byte[] get(byte[] key) {
        return getValue(executeOne(() -> Operations.get(key)));
    }

    /** Like {@link #get}, but holds no lock, so it delays no writer. This read alone is not serializable. */
    public final byte[] getCommitted(byte[] key) {
        return getValue(executeOne(() -> Operations.getCommitted(key)));
    }

    /**
     * Returns the concatenation of 1 to 64 {@link Fields#range ranges} of the value, or null if the key is absent. It
     * locks only those bytes, so it does not conflict with updates of other fields.
     *
     * @throws ConditionFailedException if the value ends before a range does
     */
    public final byte[] getRanges(byte[] key, ByteRange... ranges) {
        return getValue(executeOne(() -> Operations.getRanges(key, ranges)));
    }

    /** Like {@link #getRanges}, but holds no lock. A later {@link Fields#check} can validate the result. */
    public final byte[] getCommittedRanges(byte[] key, ByteRange... ranges) {
        return getValue(executeOne(() -> Operations.getCommittedRanges(key, ranges)));
    }

    /** Returns every row in [startKey, endKey), by default in ascending order. An empty endKey means no upper bound. */
    public final List<Row> scan(byte[] startKey, byte[] endKey, ScanOption... options) {
        return scan(startKey, endKey, 0, options);
    }

    /** Returns the first {@code limit} rows in [startKey, endKey), or all of them if limit is 0. */
    public final List<Row> scan(byte[] startKey, byte[] endKey, int limit, ScanOption... options) {
        return streamRows(startKey, endKey, limit, options).collect(Collectors.toList());
    }

    /** Requests each page when the stream reaches it. */
    final Stream<Row> streamRows(byte[] startKey, byte[] endKey, int limit, ScanOption... options) {
        Spliterator<Row> rows = new Spliterators.AbstractSpliterator<>(Long.MAX_VALUE, Spliterator.ORDERED) {
            private OperationResult page = executeOne(() -> Operations.scan(startKey, endKey, limit, options));
            private int rowIndex;
            private int remainingCount = limit;

            @Override
            public boolean tryAdvance(Consumer<? super Row> action) {
                while (rowIndex == page.getRowsCount()) {
                    if (!page.hasResumeKey() || limit != 0 && remainingCount == rowIndex) {
                        return false;
                    }
                    int nextLimit = limit == 0 ? 0 : remainingCount - rowIndex;
                    byte[] resumeKey = page.getResumeKey().toByteArray();
                    page = executeOne(() -> List.of(options).contains(ScanOption.REVERSE)
                            ? Operations.scan(startKey, resumeKey, nextLimit, options)
                            : Operations.scan(resumeKey, endKey, nextLimit, options));
                    remainingCount = nextLimit;
                    rowIndex = 0;
                }
                KeyValue row = page.getRows(rowIndex++);
                action.accept(new Row(row.getKey().toByteArray(), row.getValue().toByteArray()));
                return true;
            }
        };
        return StreamSupport.stream(rows, false);
    }

    /** Runs {@link Operations} in order, in one round trip, and returns one result for each. */
    public final List<OperationResult> execute(Operation... operations) {
        return executeOperations(() -> List.of(operations));
    }

    /** The operations are built inside the call, so that an invalid argument also fails the transaction. */
    abstract List<OperationResult> executeOperations(Supplier<List<Operation>> operations);

    final OperationResult executeOne(Supplier<Operation> operation) {
        return executeOperations(() -> List.of(operation.get())).get(0);
    }

    static byte[] getValue(OperationResult result) {
        return result.hasValue() ? result.getValue().toByteArray() : null;
    }
}
