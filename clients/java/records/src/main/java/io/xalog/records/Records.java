package io.xalog.records;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads and writes the rows of a {@link Schema}. Create one for the application, and share it between threads.
 *
 * <p>Reads return committed data and hold no lock, also when a transaction's function calls them. Read first, and let
 * the writes of a {@link RecordTransaction} require what they depend on. An ID is a value, or a List of the values of
 * a compound ID.
 */
public final class Records implements AutoCloseable {
    private static final int SWEEP_THREAD_COUNT = 4;

    private final Database database;
    private final RowReader reader;
    private final Requests requests;
    private final Settings settings;
    private final List<Sweeper<?>> sweepers = new ArrayList<>();
    private ScheduledExecutorService sweepExecutor;

    /**
     * @param retryTimeout how long a transaction or a read is retried
     * @param requestRetention how long {@link #callOnce} remembers a request
     * @param sweepInterval the time between two searches for expired rows
     */
    public record Settings(Duration retryTimeout, Duration requestRetention, Duration sweepInterval) {
        public static final Settings DEFAULT =
                new Settings(Duration.ofSeconds(10), Duration.ofDays(1), Duration.ofSeconds(1));

        public Settings {
            checkRange("retryTimeout", retryTimeout, Duration.ofMillis(1), Duration.ofHours(1));
            checkRange("requestRetention", requestRetention, Duration.ofSeconds(1), Duration.ofDays(3650));
            checkRange("sweepInterval", sweepInterval, Duration.ofMillis(10), Duration.ofDays(1));
        }

        private static void checkRange(String name, Duration value, Duration minimum, Duration maximum) {
            checkArgument(value.compareTo(minimum) >= 0 && value.compareTo(maximum) <= 0,
                    "%s is %s; expected %s to %s", name, value, minimum, maximum);
        }
    }

    /** Makes no request. Rows expire only while some JVM has called {@link #startExpiry}. */
    public Records(Schema schema, StoreRouter router, TransactionSource source, Settings settings) {
        this.settings = settings;
        database = new Database(schema, router, source, settings.retryTimeout());
        reader = new RowReader(database);
        requests = new Requests(database, settings.requestRetention());
        Stream.concat(schema.tables.stream(), Stream.of(Requests.TABLE)).filter(table -> table.expiryCallback != null)
                .forEach(table -> sweepers.add(new Sweeper<>(database, table)));
    }

    /** Waits for the row's undecided writes, and delays none. For a row with busy counters, use {@link #readFields}. */
    public <T extends Record> Optional<Row<T>> findRow(Table<T> table, Object id) {
        return reader.findRow(table, table.createKey(id));
    }

    /** Returns the row that has values in all fields of a unique index. */
    public <T extends Record> Optional<Row<T>> findRow(Index<T> index, Object... values) {
        checkArgument(index.isUnique() && values.length == index.definition.fields().size(),
                "%s is %s; findRow needs a unique index and a value for each field",
                index, index.definition.formatText());
        return streamRows(index, values).findFirst();
    }

    /** Reads fields of one row at one instant. It waits only for undecided writes of those fields. */
    public Optional<FieldValues> readFields(Object id, Field<?>... fields) {
        return reader.readFields(id, List.of(fields));
    }

    /** The rows whose ID starts with values, in its order. It reads pages on demand, which are not one snapshot. */
    public <T extends Record> Stream<Row<T>> streamRows(Table<T> table, Object... values) {
        Key prefix = table.createPrefixKey(Arrays.asList(values));
        return reader.streamRows(table, prefix, prefix.getPrefixEnd());
    }

    /**
     * The rows that have values in the index's first fields, in its order. It reads pages on demand, so a row whose
     * indexed values change meanwhile may be absent or repeated.
     */
    public <T extends Record> Stream<Row<T>> streamRows(Index<T> index, Object... values) {
        Key prefix = index.createKey(Arrays.asList(values));
        return reader.streamRows(index, prefix, prefix.getPrefixEnd());
    }

    /**
     * Like {@link #streamRows(Index, Object...)}, from the first row that starts with firstValues through the last that
     * starts with lastValues. Unless the index is unique, the row's ID follows its fields.
     */
    public <T extends Record> Stream<Row<T>> streamRange(Index<T> index, List<?> firstValues, List<?> lastValues) {
        return reader.streamRows(index, index.createKey(firstValues), index.createKey(lastValues).getPrefixEnd());
    }

    /**
     * Commits the writes of work atomically. It calls work again after a conflict or a failover, so work must have no
     * effect outside the transaction. The thread must not have a transaction.
     *
     * @throws RecordConditionException if a condition does not hold
     */
    public <R> R callTransaction(Function<RecordTransaction, R> work) {
        return database.callTransaction(work);
    }

    /**
     * Like {@link #callTransaction}, but commits at most once for requestId within the retention. A repeated or
     * concurrent call returns the row as the first one wrote it. Failures are not remembered. After any exception,
     * even an unknown outcome, it is safe to repeat the call.
     *
     * @param request the caller's arguments; if a repeated call has others, it fails with REQUEST_MISMATCH
     */
    public <T extends Record> Row<T> callOnce(
            String requestId, Record request, Table<T> table, Function<RecordTransaction, Row<T>> work) {
        return requests.callOnce(requestId, request, work, row -> {
            checkArgument(row != null && row.table == table, "work must return a row of %s", table);
            return row.bytes;
        }, table::decodeCopy);
    }

    /** Like {@link #callOnce(String, Record, Table, Function)}, for a result such as a record, a String or null. */
    public <R> R callOnce(String requestId, Record request, Class<R> resultClass, Function<RecordTransaction, R> work) {
        return requests.callOnce(
                requestId, request, work, Cbor::encodeValue, (key, bytes) -> Cbor.decodeValue(key, bytes, resultClass));
    }

    /**
     * Builds an index that was declared after its table's first write, and returns once it is complete. From its start
     * on, a JVM that does not declare the index cannot write the table. After a failure, a call in any JVM resumes.
     */
    public <T extends Record> void buildIndex(Index<T> index) {
        new IndexBuilder<>(database, index).buildIndex();
    }

    /** Deletes the entries of the stored index with this name. From its start on, JVMs need not declare the index. */
    public <T extends Record> void dropIndex(Index<T> index) {
        new IndexBuilder<>(database, index).dropIndex();
    }

    /** Starts to expire rows and request records in the background, until {@link #close}. */
    public synchronized void startExpiry() {
        if (sweepExecutor != null) {
            return;
        }
        ScheduledExecutorService executor = Executors.newScheduledThreadPool(SWEEP_THREAD_COUNT * sweepers.size(),
                new ThreadFactoryBuilder().setNameFormat("xalog-expiry-%d").setDaemon(true).build());
        sweepExecutor = executor;
        long intervalNanos = settings.sweepInterval().toNanos();
        for (Sweeper<?> sweeper : sweepers) {
            // Each table has its own threads' share, so a store that is down delays no other store's tables.
            IntStream.range(0, SWEEP_THREAD_COUNT).forEach(threadIndex -> executor.scheduleWithFixedDelay(() -> {
                for (int shard = threadIndex; shard < Index.SHARD_COUNT; shard += SWEEP_THREAD_COUNT) {
                    sweeper.sweepShard(shard, executor::isShutdown);
                }
            }, ThreadLocalRandom.current().nextLong(intervalNanos), intervalNanos, TimeUnit.NANOSECONDS));
        }
    }

    /** Stops the expiry, and waits for its running transactions for up to the retry timeout. Other calls still work. */
    @Override
    public synchronized void close() {
        if (sweepExecutor != null) {
            MoreExecutors.shutdownAndAwaitTermination(sweepExecutor, settings.retryTimeout());
            sweepExecutor = null;
        }
    }
}
