package io.xalog.records;

import static io.xalog.records.Stores.assertFails;
import static io.xalog.records.Stores.assertIndexMatchesRows;
import static io.xalog.records.Stores.assertRefuses;
import static io.xalog.records.Stores.callInParallel;
import static io.xalog.records.Stores.createRecords;
import static io.xalog.records.Stores.listEntries;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.records.RecordConditionException.Reason;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IndexTest {
    record Shipment(long id, long customerId, String container, boolean isActive) {
    }

    private static Table.Builder<Shipment> createBuilder(String name) {
        return Table.newBuilder(name, Shipment.class, "id");
    }

    private static void insertRows(Records records, Table<Shipment> table, int rowCount) {
        records.callTransaction(transaction -> IntStream.range(0, rowCount)
                .mapToObj(id -> transaction.insertRow(table, new Shipment(id, id % 2, "C" + id, true))).toList());
    }

    private static List<Long> listIds(Stream<Row<Shipment>> rows) {
        return rows.map(row -> row.getValue().id()).toList();
    }

    private static void changeRow(Records records, Table<Shipment> table, Shipment value) {
        Row<Shipment> row = records.findRow(table, value.id()).orElseThrow();
        records.callTransaction(transaction -> transaction.replaceRow(row, value));
    }

    @Test
    void indexesFollowTheirRows() {
        Table<Shipment> table = createBuilder("shipment").addIndex("customer", "customerId")
                .addUniqueIndex("container", Shipment::isActive, "container").build();
        Index<Shipment> byCustomer = table.getIndex("customer");
        Index<Shipment> byContainer = table.getIndex("container");
        Records records = createRecords(table);
        assertEquals(List.of(), listIds(records.streamRows(byCustomer, 1)));
        insertRows(records, table, 600);
        assertEquals(LongStream.range(0, 300).map(id -> 2 * id + 1).boxed().toList(),
                listIds(records.streamRows(byCustomer, 1)));
        assertEquals(List.of(598L, 1L, 3L), listIds(records.streamRange(byCustomer, List.of(0, 597), List.of(1, 3))));
        assertEquals(List.of(), listIds(records.streamRange(byCustomer, List.of(1), List.of(0))));
        assertEquals(List.of(1L), listIds(records.streamRows(byContainer, "C1")));

        Row<Shipment> first = records.findRow(byContainer, "C1").orElseThrow();
        assertFails(Reason.DUPLICATE_KEY, "shipment.container",
                () -> changeRow(records, table, new Shipment(2, 0, "C1", true)));
        changeRow(records, table, new Shipment(1, 5, "C1", false));
        changeRow(records, table, new Shipment(2, 0, "C1", true));
        changeRow(records, table, new Shipment(3, 0, null, true));
        changeRow(records, table, new Shipment(4, 0, null, true));
        assertFails(Reason.ROW_CHANGED, "shipment",
                () -> records.callTransaction(
                        transaction -> transaction.replaceRow(first, new Shipment(1, 6, "X", true))));
        assertRefuses(IllegalArgumentException.class, "the ID of a row cannot change",
                () -> records.callTransaction(
                        transaction -> transaction.replaceRow(first, new Shipment(9, 6, "X", true))));
        assertEquals(2, records.findRow(byContainer, "C1").orElseThrow().getValue().id());
        records.callTransaction(transaction -> {
            transaction.deleteRow(records.findRow(table, 5).orElseThrow());
            // A caught failure must not leave the row without its entry.
            assertRefuses(IllegalArgumentException.class, "shipment.container: a key has",
                    () -> transaction.insertRow(table, new Shipment(700, 0, "x".repeat(2000), true)));
            return null;
        });
        assertEquals(599, records.streamRows(table).count());
        assertIndexMatchesRows(records, byCustomer);
        assertIndexMatchesRows(records, byContainer);
    }

    @Test
    void searchOmitsARowThatHasLostItsEntrySinceTheScan() {
        Table<Shipment> table = createBuilder("recheck").addIndex("customer", "customerId").build();
        Records records = createRecords(table);
        insertRows(records, table, 4);
        AtomicBoolean hasScanned = new AtomicBoolean();
        StoreRouter router = new StoreRouter() {
            @Override
            public String getStoreName(String keyspace, byte[] key) {
                if (hasScanned.getAndSet(false)) {
                    changeRow(records, table, new Shipment(1, 0, "C1", true));
                }
                return Stores.ROUTER.getStoreName(keyspace, key);
            }

            @Override
            public List<String> listStoreNames(String keyspace, byte[] startKey, byte[] endKey) {
                hasScanned.set(true);
                return Stores.NAMES;
            }
        };
        Records reader = new Records(new Schema(table), router, Stores.SOURCE, Records.Settings.DEFAULT);
        assertEquals(List.of(3L), listIds(reader.streamRows(table.getIndex("customer"), 1)));
    }

    @Test
    void buildFencesOldWritersAndResumesAfterADuplicate() {
        Table<Shipment> oldTable = createBuilder("resumed").build();
        AtomicInteger firstRowVisitCount = new AtomicInteger();
        Table<Shipment> table = createBuilder("resumed").addUniqueIndex("container",
                row -> row.id() != 0 || firstRowVisitCount.incrementAndGet() > 0, "container").build();
        Index<Shipment> index = table.getIndex("container");
        Records oldRecords = createRecords(oldTable);
        Records records = createRecords(table);
        insertRows(oldRecords, oldTable, 600);
        changeRow(records, table, new Shipment(500, 0, "C1", true));
        changeRow(oldRecords, oldTable, new Shipment(2, 9, "C2", true));
        assertRefuses(IllegalStateException.class, "call buildIndex", () -> records.findRow(index, "C1"));

        assertFails(Reason.DUPLICATE_KEY, "resumed.container", () -> createRecords(table).buildIndex(index));
        assertRefuses(IllegalStateException.class, "call buildIndex", () -> records.findRow(index, "C1"));
        assertRefuses(IllegalStateException.class, "without declaring its indexes {resumed.container",
                () -> changeRow(oldRecords, oldTable, new Shipment(2, 9, "X", true)));
        // The entry for C1 is that of row 1, and must stay.
        changeRow(records, table, new Shipment(500, 0, "C500", true));
        firstRowVisitCount.set(0);
        createRecords(table).buildIndex(index);
        assertEquals(0, firstRowVisitCount.get());
        assertEquals(1, records.findRow(index, "C1").orElseThrow().getValue().id());
        assertIndexMatchesRows(records, index);

        Table<Shipment> redefined = createBuilder("resumed").addIndex("container", "customerId").build();
        Records newRecords = createRecords(redefined);
        assertRefuses(IllegalStateException.class, "call dropIndex first",
                () -> newRecords.buildIndex(redefined.getIndex("container")));
        newRecords.dropIndex(redefined.getIndex("container"));
        assertRefuses(IllegalStateException.class, "call buildIndex", () -> records.findRow(index, "C1"));
        changeRow(oldRecords, oldTable, new Shipment(2, 9, "C1", true));
        changeRow(records, table, new Shipment(3, 9, "C1", true));
        assertEquals(List.of(), listEntries("resumed.container"));
        newRecords.buildIndex(redefined.getIndex("container"));
        assertEquals(List.of(2L, 3L), listIds(newRecords.streamRows(redefined.getIndex("container"), 9)));
    }

    @Test
    void twoBuildersRunBesideWriters() {
        Table<Shipment> table = createBuilder("busy").addIndex("customer", "customerId")
                .addUniqueIndex("container", "container").build();
        Table<Shipment> oldTable = createBuilder("busy").build();
        insertRows(createRecords(oldTable), oldTable, 1500);
        CountDownLatch runningBuilders = new CountDownLatch(2);
        List<Integer> writeCounts = callInParallel(6, threadIndex -> {
            Records records = createRecords(table);
            if (threadIndex >= 4) {
                try {
                    table.indexes.values().forEach(records::buildIndex);
                } finally {
                    runningBuilders.countDown();
                }
                return 0;
            }
            Random random = new Random(threadIndex);
            int writeCount = 0;
            for (; runningBuilders.getCount() > 0; writeCount++) {
                long id = 4L * random.nextInt(400) + threadIndex;
                Shipment value = new Shipment(id, random.nextInt(9), id + "-" + writeCount, true);
                Row<Shipment> row = records.findRow(table, id).orElse(null);
                records.callTransaction(transaction -> {
                    if (row != null && value.customerId() == 0) {
                        transaction.deleteRow(row);
                        return null;
                    }
                    return row == null ? transaction.insertRow(table, value) : transaction.replaceRow(row, value);
                });
            }
            return writeCount;
        });
        assertTrue(writeCounts.stream().limit(4).allMatch(count -> count > 0), writeCounts.toString());
        table.indexes.values().forEach(index -> assertIndexMatchesRows(createRecords(table), index));
        assertEquals(List.of(), listEntries("busy._build"));
    }
}
