package io.xalog.records;

import static io.xalog.records.Stores.assertFails;
import static io.xalog.records.Stores.assertRefuses;
import static io.xalog.records.Stores.callInParallel;
import static io.xalog.records.Stores.createRecords;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.xalog.records.RecordConditionException.Reason;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FieldTest {
    record Sailing(long id, @Fixed boolean isOpen, @Counter long freeTeu, String ship) {
    }

    record OldSailing(@Counter long freeTeu, String ship, long id) {
    }

    record NewSailing(@Counter long freeTeu, @Counter long reservedPlugCount, @Counter long x, String ship, long id,
            String captain) {
    }

    @Test
    void failedConditionsNameTheirFieldAndWriteNothing() {
        Table<Sailing> table = Table.newBuilder("sailing", Sailing.class, "id").build();
        Field<Boolean> isOpen = table.getField("isOpen", boolean.class);
        Field<Long> freeTeu = table.getField("freeTeu", long.class);
        Records records = createRecords(table);
        Row<Sailing> row = records.callTransaction(
                transaction -> transaction.insertRow(table, new Sailing(7, true, 3, "A")));
        assertEquals("sailing.freeTeu: OUT_OF_BOUNDS: sailing/(7) cannot change by -4 and stay at 0 or above",
                assertFails(Reason.OUT_OF_BOUNDS, "sailing.freeTeu", () -> records.callTransaction(
                        transaction -> transaction.requireField(isOpen, 7, true).addToCounter(freeTeu, 7, -4)))
                                .getMessage());
        assertFails(Reason.OUT_OF_BOUNDS, "sailing.freeTeu",
                () -> records.callTransaction(transaction -> transaction.addToCounter(freeTeu, 7, 2, 4)));
        assertFails(Reason.FIELD_CHANGED, "sailing.isOpen", () -> records.callTransaction(
                transaction -> transaction.addToCounter(freeTeu, 7, -1).requireField(isOpen, 7, false)));
        assertFails(Reason.ROW_NOT_FOUND, "sailing", () -> records.callTransaction(
                transaction -> transaction.addToCounter(freeTeu, 7, -1).addToCounter(freeTeu, 8, 1)));
        assertFails(Reason.DUPLICATE_KEY, "sailing",
                () -> records.callTransaction(transaction -> transaction.insertRow(table, row.getValue())));
        assertRefuses(IllegalArgumentException.class, "use modifyRow",
                () -> records.callTransaction(transaction -> transaction.replaceRow(row, row.getValue())));
        assertRefuses(IllegalArgumentException.class, "sailing.freeTeu is a counter",
                () -> records.callTransaction(transaction -> transaction.requireField(freeTeu, 7, 3L)));
        assertRefuses(IllegalStateException.class, "has a transaction already",
                () -> records.callTransaction(outer -> records.callTransaction(inner -> null)));
        assertRefuses(IllegalStateException.class, "has ended", () -> records.callTransaction(
                transaction -> transaction.requireField(isOpen, 7, true)).addToCounter(freeTeu, 7, -1));
        assertEquals(Optional.of(row), records.findRow(table, 7));
        assertEquals(Optional.empty(), records.readFields(8, isOpen));
    }

    @Test
    void concurrentAddsAndModificationsSellEachSlotOnce() {
        Table<Sailing> table = Table.newBuilder("contended", Sailing.class, "id").build();
        Field<Long> freeTeu = table.getField("freeTeu", long.class);
        Records records = createRecords(table);
        records.callTransaction(transaction -> transaction.insertRow(table, new Sailing(1, true, 100, "")));
        List<Integer> soldCounts = callInParallel(8, threadIndex -> {
            records.callTransaction(transaction -> transaction.modifyRow(table, 1,
                    old -> new Sailing(1, true, old.freeTeu(), old.ship() + "x")));
            for (int soldCount = 0; ; soldCount++) {
                try {
                    records.callTransaction(transaction -> transaction.addToCounter(freeTeu, 1, -1));
                } catch (RecordConditionException soldOut) {
                    return soldCount;
                }
            }
        });
        assertEquals(100, soldCounts.stream().mapToInt(count -> count).sum());
        assertEquals(new Sailing(1, true, 0, "xxxxxxxx"), records.findRow(table, 1).orElseThrow().getValue());
        Row<Sailing> row = records.callTransaction(transaction -> {
            IntStream.range(0, 200).forEach(index -> transaction.addToCounter(freeTeu, 1, 1));
            return transaction.modifyRow(table, 1, old -> new Sailing(1, false, old.freeTeu() * 2, ""));
        });
        assertEquals(400, row.getValue().freeTeu());
        assertEquals(400, records.readFields(1, freeTeu).orElseThrow().getValue(freeTeu));
    }

    @Test
    void firstTransactionOfATableSeesItsOwnWrites() {
        Table<Sailing> table = Table.newBuilder("first", Sailing.class, "id").build();
        Records records = createRecords(table);
        records.callTransaction(transaction -> {
            // Exceeds the client's buffer, so the catalog row is locked before the commit.
            IntStream.range(0, 2000).forEach(id -> transaction.insertRow(table, new Sailing(id, true, 1, "")));
            return transaction.addToCounter(table.getField("freeTeu", long.class), 1, 2)
                    .modifyRow(table, 1, old -> new Sailing(1, true, old.freeTeu() * 2, ""));
        });
        assertEquals(6, records.findRow(table, 1).orElseThrow().getValue().freeTeu());
    }

    @Test
    void twoVersionsOfARecordShareRows() {
        Table<OldSailing> oldTable = Table.newBuilder("versions", OldSailing.class, "id").build();
        Table<NewSailing> newTable = Table.newBuilder("versions", NewSailing.class, "id").build();
        Records oldRecords = createRecords(oldTable);
        Records newRecords = createRecords(newTable);
        Field<Long> x = newTable.getField("x", long.class);
        // The header of x, where an old row has the ship's name.
        String ship = ".".repeat(20) + "ax\u001b" + "\0".repeat(7) + "\1";
        byte[] oldBytes = oldRecords.callTransaction(
                transaction -> transaction.insertRow(oldTable, new OldSailing(5, ship, 1))).bytes;
        assertArrayEquals(x.header, Arrays.copyOfRange(oldBytes, x.valueOffset - x.header.length, x.valueOffset));
        oldRecords.callTransaction(transaction -> transaction.insertRow(oldTable, new OldSailing(5, "", 2)));

        for (int id : List.of(1, 2)) {
            assertEquals(0, newRecords.readFields(id, x).orElseThrow().getValue(x));
            newRecords.callTransaction(transaction -> transaction.addToCounter(x, id, 3));
        }
        assertEquals(new NewSailing(5, 0, 3, ship, 1, null), newRecords.findRow(newTable, 1).orElseThrow().getValue());

        newRecords.callTransaction(
                transaction -> transaction.modifyRow(newTable, 2, old -> new NewSailing(5, 1, 3, "", 2, "C")));
        oldRecords.callTransaction(
                transaction -> transaction.addToCounter(oldTable.getField("freeTeu", long.class), 2, -1)
                .modifyRow(oldTable, 2, old -> new OldSailing(old.freeTeu(), "B", 2)));
        newRecords.callTransaction(transaction -> transaction.addToCounter(x, 2, 1));
        assertEquals(new NewSailing(4, 1, 4, "B", 2, "C"), newRecords.findRow(newTable, 2).orElseThrow().getValue());

        Table<OldSailing> otherId = Table.newBuilder("versions", OldSailing.class, "ship").build();
        assertRefuses(IllegalStateException.class, "stored with the ID [id integer]",
                () -> createRecords(otherId).findRow(otherId, "B"));
    }
}
