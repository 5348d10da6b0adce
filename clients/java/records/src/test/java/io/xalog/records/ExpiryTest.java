package io.xalog.records;

import static io.xalog.records.Stores.assertIndexMatchesRows;
import static io.xalog.records.Stores.callInParallel;
import static io.xalog.records.Stores.createRecords;
import static io.xalog.records.Stores.listEntries;
import static io.xalog.testing.Polling.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.xalog.records.RecordConditionException.Reason;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExpiryTest {
    record Pool(long id, @Counter long returnedCount) {
    }

    record Hold(long id, Instant expiry, boolean isConfirmed) {
    }

    private static final Table<Pool> POOLS = Table.newBuilder("pool", Pool.class, "id").build();
    private static final Field<Long> RETURNED_COUNT = POOLS.getField("returnedCount", long.class);

    private static List<Row<Hold>> insertDueHolds(Records records, Table<Hold> table, int holdCount) {
        return records.callTransaction(transaction -> IntStream.range(0, holdCount)
                .mapToObj(id -> transaction.insertRow(table, new Hold(id, Instant.EPOCH.plusSeconds(id), false)))
                        .toList());
    }

    private static <T extends Record> void sweepAllShards(Sweeper<T> sweeper) {
        IntStream.range(0, Index.SHARD_COUNT).forEach(shard -> sweeper.sweepShard(shard, () -> false));
    }

    private static Sweeper<Hold> createSweeper(Table<Hold> table) {
        return new Sweeper<>(
                new Database(new Schema(POOLS, table), Stores.ROUTER, Stores.SOURCE, Duration.ofMinutes(1)), table);
    }

    /** One sweeper on several threads has every lease on each of them, as several JVMs would after a pause. */
    @Test
    void eachHoldExpiresOrIsConfirmedOnceWithoutTheLeases() throws Exception {
        Table<Hold> table = Table.newBuilder("raced", Hold.class, "id").setExpiry("expiry", (transaction, row) ->
                transaction.addToCounter(RETURNED_COUNT, 1, 1).replaceRow(row, new Hold(row.getValue()
                        .id(), null, false)))
                .build();
        Records records = createRecords(POOLS, table);
        records.callTransaction(transaction -> transaction.insertRow(POOLS, new Pool(1, 0)));
        List<Row<Hold>> holds = insertDueHolds(records, table, 300);
        Sweeper<Hold> sweeper = createSweeper(table);
        AtomicInteger confirmedCount = new AtomicInteger();
        callInParallel(6, threadIndex -> {
            if (threadIndex > 1) {
                sweepAllShards(sweeper);
                return null;
            }
            for (Row<Hold> row : holds.subList(50 * threadIndex, 50 * threadIndex + 50)) {
                try {
                    Hold confirmed = new Hold(row.getValue().id(), null, true);
                    records.callTransaction(transaction -> transaction.replaceRow(row, confirmed));
                    confirmedCount.incrementAndGet();
                } catch (RecordConditionException expired) {
                    assertEquals(Reason.ROW_CHANGED, expired.getReason());
                }
            }
            return null;
        });
        assertEquals(List.of(), listEntries("raced.expiry"));
        assertEquals(confirmedCount.get(),
                records.streamRows(table).filter(row -> row.getValue().isConfirmed()).count());
        assertEquals(300 - confirmedCount.get(),
                records.readFields(1, RETURNED_COUNT).orElseThrow().getValue(RETURNED_COUNT));
    }

    @Test
    void callbackThatChecksNothingSkipsARowThatHasChangedSinceTheScan() {
        AtomicReference<Runnable> confirmHold = new AtomicReference<>();
        AtomicReference<Table<Hold>> table = new AtomicReference<>();
        table.set(Table.newBuilder("unchecked", Hold.class, "id").setExpiry("expiry", (transaction, row) -> {
            callInParallel(1, threadIndex -> {
                confirmHold.getAndSet(() -> { }).run();
                return null;
            });
            transaction.modifyRow(table.get(), 0, old -> new Hold(0, null, old.isConfirmed()));
        }).build());
        Records records = createRecords(table.get());
        Row<Hold> hold = insertDueHolds(records, table.get(), 1).get(0);
        Hold confirmed = new Hold(0, Instant.EPOCH, true);
        confirmHold.set(() -> records.callTransaction(transaction -> transaction.replaceRow(hold, confirmed)));
        sweepAllShards(createSweeper(table.get()));
        assertEquals(confirmed, records.findRow(table.get(), 0).orElseThrow().getValue());
    }

    @Test
    void faultyCallbackCommitsNothingAndDelaysNoOtherRow() {
        Table<Hold> table = Table.newBuilder("faulty", Hold.class, "id").setExpiry("expiry", (transaction, row) -> {
            transaction.addToCounter(RETURNED_COUNT, 2, 1);
            assertNotEquals(0, row.getValue().id(), "the callback throws an Error");
            if (row.getValue().id() != 1) {
                transaction.deleteRow(row);
            }
        }).build();
        Records records = createRecords(POOLS, table);
        records.callTransaction(transaction -> transaction.insertRow(POOLS, new Pool(2, 0)));
        insertDueHolds(records, table, 100);
        records.callTransaction(transaction -> transaction.insertRow(table, new Hold(100, Instant.MAX, false)));
        sweepAllShards(createSweeper(table));
        assertEquals(List.of(0L, 1L, 100L), records.streamRows(table).map(row -> row.getValue().id()).toList());
        assertEquals(98, records.readFields(2, RETURNED_COUNT).orElseThrow().getValue(RETURNED_COUNT));
    }

    @Test
    void rowsAndRequestRecordsExpireInTheBackground() throws Exception {
        Table<Hold> table = Table.newBuilder("session", Hold.class, "id").setExpiry("expiry").build();
        try (Records records = createRecords(Duration.ofSeconds(1), table)) {
            Function<RecordTransaction, Row<Hold>> insert =
                    transaction -> transaction.insertRow(table, new Hold(1, Instant.now(), false));
            Row<Hold> first = records.callOnce("expiring", new Pool(0, 0), table, insert);
            records.startExpiry();
            waitUntil("the row and the request record have expired",
                    () -> records.findRow(table, 1).isEmpty() && records.findRow(Requests.TABLE, "expiring").isEmpty());
            assertIndexMatchesRows(records, Requests.TABLE.getIndex(Table.EXPIRY_INDEX_NAME));
            assertNotEquals(first, records.callOnce("expiring", new Pool(0, 0), table, insert));
        }
    }
}
