package io.xalog.records;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterators;
import com.google.common.util.concurrent.RateLimiter;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BooleanSupplier;

/**
 * Expires the rows of one table. The callback's write checks the row, so one transaction expires it however many try.
 * A lease on each shard of the index only keeps JVMs from repeating each other's work.
 */
final class Sweeper<T extends Record> {
    private static final Logger LOGGER = System.getLogger(Sweeper.class.getName());
    private static final Duration LEASE_DURATION = Duration.ofSeconds(5);
    private static final int BATCH_SIZE = 32;

    private final Database database;
    private final RowReader reader;
    private final Index<T> index;
    private final Table<Lease> leaseTable;
    private final UUID ownerId = UUID.randomUUID();
    private final RateLimiter warningLimiter = RateLimiter.create(1.0 / 60);

    record Lease(int shard, UUID ownerId, Instant end) {
    }

    Sweeper(Database database, Table<T> table) {
        this.database = database;
        reader = new RowReader(database);
        index = table.getIndex(Table.EXPIRY_INDEX_NAME);
        leaseTable = Table.newInternalBuilder(table + "._lease", Lease.class, "shard").build();
    }

    /**
     * Expires every row that is due now, unless another JVM has its lease. It only logs a failure, even a callback's
     * Error, because the executor would silently cancel all later sweeps.
     */
    void sweepShard(int shard, BooleanSupplier isStopped) {
        if (isStopped.getAsBoolean()) {
            return;
        }
        try {
            Iterator<Row<T>> dueRows = reader.streamRows(index, index.createShardKey(shard, List.of()),
                    index.createShardKey(shard, List.of(Instant.now()))).iterator();
            Instant renewalTime = Instant.MIN;
            for (Iterator<List<Row<T>>> batches = Iterators.partition(dueRows, BATCH_SIZE);
                    !isStopped.getAsBoolean() && batches.hasNext(); ) {
                if (Instant.now().isAfter(renewalTime)) {
                    renewalTime = Instant.now().plus(LEASE_DURATION.dividedBy(2));
                    if (!tryAcquireLease(shard)) {
                        return;
                    }
                }
                expireBatch(batches.next());
            }
        } catch (Throwable failure) {
            logFailure(index.getName(), failure);
        }
    }

    private boolean tryAcquireLease(int shard) {
        Row<Lease> row = reader.findRow(leaseTable, leaseTable.createKey(shard)).orElse(null);
        Instant now = Instant.now();
        // A lease far in the future is from a wrong clock, and must not stop the expiry.
        if (row != null && !row.getValue().ownerId().equals(ownerId) && row.getValue().end().isAfter(now)
                && row.getValue().end().isBefore(now.plus(LEASE_DURATION.multipliedBy(2)))) {
            return false;
        }
        Lease lease = new Lease(shard, ownerId, now.plus(LEASE_DURATION));
        try {
            database.callTransaction(transaction ->
                    row == null ? transaction.insertRow(leaseTable, lease) : transaction.replaceRow(row, lease));
            return true;
        } catch (RecordConditionException lostRace) {
            return false;
        }
    }

    /** A failed batch is repeated row by row, so that one row cannot keep others from expiring. */
    private void expireBatch(List<Row<T>> rows) {
        try {
            database.callTransaction(transaction -> {
                rows.forEach(row -> expireRow(transaction, row));
                return null;
            });
        } catch (Throwable failure) {
            if (rows.size() > 1) {
                rows.forEach(row -> expireBatch(List.of(row)));
            } else if (reader.findRow(index.table, rows.get(0).key).equals(Optional.of(rows.get(0)))) {
                logFailure(rows.get(0).key.toString(), failure);
            }
        }
    }

    private void expireRow(RecordTransaction transaction, Row<T> row) {
        // modifyRow checks nothing, so the callback's own write might not notice that the row has expired already.
        transaction.requireRow(row);
        index.table.expiryCallback.accept(transaction, row);
        checkState(transaction.hasDeleted(index.findEntryKey(row)),
                "%s: the expiry callback must delete the row, or change its expiry field", index.table);
    }

    private void logFailure(String subject, Throwable failure) {
        LOGGER.log(warningLimiter.tryAcquire() ? Level.WARNING : Level.DEBUG,
                "cannot expire " + subject + "; the next sweep retries", failure);
    }
}
