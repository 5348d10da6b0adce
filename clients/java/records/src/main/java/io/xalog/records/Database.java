package io.xalog.records;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.xalog.client.ConditionFailedException;
import io.xalog.client.Retries;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;

/** The stores and catalogs of one {@link Records}, and the loop that runs its transactions. */
final class Database {
    final StoreRouter router;
    final StoreReader reader;
    private final TransactionSource source;
    private final Duration retryTimeout;
    private final Map<Table<?>, Catalog<?>> catalogs = new HashMap<>();

    /** The meaning of a store's failed condition. */
    @FunctionalInterface
    interface FailureHandler {
        /** Throws for the application's own conditions. Otherwise repairs the cause, so that a retry can succeed. */
        void handleFailure(ConditionFailedException failure);
    }

    Database(Schema schema, StoreRouter router, TransactionSource source, Duration retryTimeout) {
        this.router = router;
        this.source = source;
        this.retryTimeout = retryTimeout;
        reader = StoreReader.createCommitted(router, source, retryTimeout);
        schema.tables.forEach(table -> catalogs.put(table, new Catalog<>(table, reader)));
    }

    @SuppressWarnings("unchecked") // The constructor has created it from this table.
    <T extends Record> Catalog<T> getCatalog(Table<T> table) {
        checkArgument(catalogs.containsKey(table), "the table %s is not in the Schema", table);
        return (Catalog<T>) catalogs.get(table);
    }

    /** Refuses a table that is not in the schema, or whose stored ID differs. */
    void checkTable(Table<?> table) {
        if (!table.isInternal) {
            getCatalog(table).getVersion();
        }
    }

    /** Conditions fail in the commit, where only the outermost caller could explain or repair them. */
    void checkNoTransaction() {
        checkState(!source.hasTransaction(), "the thread has a transaction already; Records must begin the outermost");
    }

    <R> R callTransaction(Function<RecordTransaction, R> work) {
        checkNoTransaction();
        long deadlineNanos = System.nanoTime() + retryTimeout.toNanos();
        AtomicReference<RecordTransaction> lastAttempt = new AtomicReference<>();
        for (Duration timeout = retryTimeout; ; ) {
            try {
                return Retries.callTransaction(timeout, () -> source.callTransaction(sessions -> {
                    RecordTransaction transaction = new RecordTransaction(this, sessions);
                    lastAttempt.set(transaction);
                    return transaction.callWork(work);
                }));
            } catch (RuntimeException exception) {
                ConditionFailedException failure = ConditionFailedException.findCause(exception).orElse(null);
                FailureHandler handler = failure == null || lastAttempt.get() == null ? null
                        : lastAttempt.get().findHandler(failure.getOperation());
                if (handler == null) {
                    throw exception;
                }
                handler.handleFailure(failure);
                timeout = Duration.ofNanos(deadlineNanos - System.nanoTime());
                if (timeout.toMillis() < 1) {
                    throw new IllegalStateException("a table's declaration or a row's layout kept changing for "
                            + retryTimeout + "; nothing was written", exception);
                }
            }
        }
    }
}
