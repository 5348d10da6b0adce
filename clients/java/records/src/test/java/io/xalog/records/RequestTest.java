package io.xalog.records;

import static io.xalog.records.Stores.assertFails;
import static io.xalog.records.Stores.callInParallel;
import static io.xalog.records.Stores.createRecords;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.xalog.client.XalogClient;
import io.xalog.client.XalogSession;
import io.xalog.records.RecordConditionException.Reason;
import jakarta.transaction.HeuristicMixedException;
import jakarta.transaction.TransactionalException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class RequestTest {
    record Stock(long id, @Counter long count) {
    }

    record Order(String id, long threadIndex) {
    }

    record Purchase(long count) {
    }

    record Refund(long count) {
    }

    private static final Table<Stock> STOCKS = Table.newBuilder("stock", Stock.class, "id").build();
    private static final Table<Order> ORDERS = Table.newBuilder("order", Order.class, "id").build();
    private static final Field<Long> COUNT = STOCKS.getField("count", long.class);

    private final Records records = createRecords(STOCKS, ORDERS);

    @Test
    void copiesThatRaceForTheLastItemAllGetTheWinnersRow() {
        for (long id = 100; id < 120; id++) {
            Stock stock = new Stock(id, 1);
            records.callTransaction(transaction -> transaction.insertRow(STOCKS, stock));
            List<Row<Order>> results = callInParallel(8, threadIndex -> records.callOnce("race-" + stock.id(),
                    new Purchase(1), ORDERS, transaction -> transaction.addToCounter(COUNT, stock.id(), -1)
                            .insertRow(ORDERS, new Order(stock.id() + "-" + threadIndex, threadIndex))));
            assertEquals(Set.of(records.findRow(ORDERS, results.get(0).getValue().id()).orElseThrow()),
                    new HashSet<>(results));
        }
        assertEquals(20, records.streamRows(ORDERS).count());
    }

    @Test
    void onlyCommitsAreRememberedAndOnlyForTheSameRequest() {
        records.callTransaction(transaction -> transaction.insertRow(STOCKS, new Stock(1, 0)));
        Function<RecordTransaction, String> purchase = transaction -> {
            transaction.addToCounter(COUNT, 1, -1);
            return UUID.randomUUID().toString();
        };
        assertFails(Reason.OUT_OF_BOUNDS, "stock.count",
                () -> records.callOnce("first", new Purchase(1), String.class, purchase));
        records.callTransaction(transaction -> transaction.addToCounter(COUNT, 1, 5));
        String receipt = records.callOnce("first", new Purchase(1), String.class, purchase);
        assertEquals(receipt, records.callOnce("first", new Purchase(1), String.class, purchase));
        assertEquals(receipt, records.callOnce("first", new Purchase(1), String.class, transaction -> {
            throw new IllegalStateException("the offer has ended");
        }));
        for (Record other : List.of(new Purchase(2), new Refund(1))) {
            assertFails(Reason.REQUEST_MISMATCH, "request",
                    () -> records.callOnce("first", other, String.class, purchase));
        }
        assertEquals(4, records.readFields(1, COUNT).orElseThrow().getValue(COUNT));
        assertNull(records.callOnce("void", new Purchase(1), Void.class, transaction -> null));
        assertNull(records.callOnce("void", new Purchase(1), Void.class, transaction -> null));
    }

    @Test
    void commitWithAnUnknownOutcomeReturnsItsResult() {
        records.callTransaction(transaction -> transaction.insertRow(STOCKS, new Stock(2, 5)));
        TransactionSource source = new TransactionSource() {
            @Override
            public XalogClient getClient(String storeName) {
                return Stores.SOURCE.getClient(storeName);
            }

            @Override
            public boolean hasTransaction() {
                return false;
            }

            @Override
            public <R> R callTransaction(Function<Function<String, XalogSession>, R> work) {
                Stores.SOURCE.callTransaction(work);
                throw new TransactionalException("the outcome is unknown", new HeuristicMixedException());
            }
        };
        Records failingRecords = new Records(new Schema(STOCKS), Stores.ROUTER, source, Records.Settings.DEFAULT);
        assertEquals(new Refund(3), failingRecords.callOnce("unknown", new Purchase(1), Refund.class, transaction -> {
            transaction.addToCounter(COUNT, 2, -1);
            return new Refund(3);
        }));
        assertEquals(4, records.readFields(2, COUNT).orElseThrow().getValue(COUNT));
    }
}
