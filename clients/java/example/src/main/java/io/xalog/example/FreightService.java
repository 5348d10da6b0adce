package io.xalog.example;

import io.xalog.example.Shipment.State;
import io.xalog.records.RecordTransaction;
import io.xalog.records.Records;
import io.xalog.records.Row;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.stream.Stream;
import org.springframework.stereotype.Service;
import org.springframework.util.Assert;

/**
 * Books containers on sailings. Each change is one transaction without reads, and is idempotent by its request ID. A
 * {@link io.xalog.records.RecordConditionException} names what has refused it, such as sailing.freeTeu.
 */
@Service
public class FreightService {
    private final Records records;

    record HoldRequest(Quote quote, Cargo cargo, Duration duration) {
    }

    record ConfirmRequest(String shipmentId) {
    }

    record AmendRequest(String shipmentId, Quote quote, Cargo cargo) {
    }

    record CancelRequest(String shipmentId) {
    }

    FreightService(Records records) {
        this.records = records;
    }

    /** Waits for no booking, however busy the sailing is. Empty if the sailing or the customer does not exist. */
    public Optional<Quote> createQuote(long sailingId, long customerId) {
        return records.readFields(sailingId, Sailing.PRICE_PER_TEU).flatMap(sailing ->
                records.readFields(customerId, Customer.CREDIT_LIMIT).map(customer -> new Quote(sailingId, customerId,
                        sailing.getValue(Sailing.PRICE_PER_TEU), customer.getValue(Customer.CREDIT_LIMIT))));
    }

    /** Reserves slots and credit for duration. The shipment's ID is requestId. */
    public Row<Shipment> holdSlots(String requestId, Quote quote, Cargo cargo, Duration duration) {
        return records.callOnce(requestId, new HoldRequest(quote, cargo, duration), Shipment.TABLE, transaction -> {
            Shipment shipment = Shipment.create(requestId, 0, State.HELD, quote, cargo, Instant.now().plus(duration));
            reserveCapacity(transaction, quote, shipment);
            return transaction.insertRow(Shipment.TABLE, shipment);
        });
    }

    /** Bills a hold. If that has expired since it was read, the row has changed, and the call fails. */
    public Row<Shipment> confirmHold(String requestId, Row<Shipment> row) {
        Shipment hold = row.getValue();
        return records.callOnce(requestId, new ConfirmRequest(hold.id()), Shipment.TABLE, transaction -> {
            Assert.state(hold.state() == State.HELD, () -> "the shipment is " + hold.state() + "; expected HELD");
            return saveRevision(transaction, row, hold.copyWithState(State.CONFIRMED));
        });
    }

    /** Moves a shipment to other cargo or another sailing. It keeps its old slots if it cannot get the new ones. */
    public Row<Shipment> amendShipment(String requestId, Row<Shipment> row, Quote quote, Cargo cargo) {
        Shipment old = row.getValue();
        Assert.isTrue(quote.customerId() == old.customerId(), "the quote is for another customer");
        return records.callOnce(requestId, new AmendRequest(old.id(), quote, cargo), Shipment.TABLE, transaction -> {
            Shipment shipment =
                    Shipment.create(old.id(), old.revision() + 1, old.state(), quote, cargo, old.holdExpiry());
            releaseCapacity(transaction, old);
            reserveCapacity(transaction, quote, shipment);
            return saveRevision(transaction, row, shipment);
        });
    }

    public Row<Shipment> cancelShipment(String requestId, Row<Shipment> row) {
        return records.callOnce(requestId, new CancelRequest(row.getValue().id()), Shipment.TABLE, transaction -> {
            releaseCapacity(transaction, row.getValue());
            return saveRevision(transaction, row, row.getValue().copyWithState(State.CANCELLED));
        });
    }

    static void expireHold(RecordTransaction transaction, Row<Shipment> row) {
        releaseCapacity(transaction, row.getValue());
        saveRevision(transaction, row, row.getValue().copyWithState(State.EXPIRED));
    }

    public Optional<Row<Shipment>> findShipment(String shipmentId) {
        return records.findRow(Shipment.TABLE, shipmentId);
    }

    public Optional<Row<Shipment>> findActiveShipment(String containerNumber) {
        return records.findRow(Shipment.BY_CONTAINER, containerNumber);
    }

    public Stream<Shipment> streamShipments(long customerId) {
        return records.streamRows(Shipment.BY_CUSTOMER, customerId).map(Row::getValue);
    }

    /** Pauses the sailing's bookings for one transaction. Earlier quotes fail if pricePerTeu differs. */
    public void changeTerms(long sailingId, boolean isOpen, long pricePerTeu) {
        records.callTransaction(transaction -> transaction.modifyRow(Sailing.TABLE, sailingId,
                old -> new Sailing(old.id(), old.ship(), isOpen, pricePerTeu, old.freeTeu(), old.freeKilograms())));
    }

    private static void reserveCapacity(RecordTransaction transaction, Quote quote, Shipment shipment) {
        transaction.requireField(Sailing.IS_OPEN, quote.sailingId(), true)
                .requireField(Sailing.PRICE_PER_TEU, quote.sailingId(), quote.pricePerTeu())
                .addToCounter(Sailing.FREE_TEU, quote.sailingId(), -shipment.teu())
                .addToCounter(Sailing.FREE_KILOGRAMS, quote.sailingId(), -shipment.kilograms())
                .requireField(Customer.CREDIT_LIMIT, quote.customerId(), quote.creditLimit())
                .addToCounter(Customer.USED_CREDIT, quote.customerId(), shipment.price(), quote.creditLimit());
    }

    private static void releaseCapacity(RecordTransaction transaction, Shipment shipment) {
        Assert.state(shipment.isActive(), () -> "the shipment is " + shipment.state() + "; expected HELD or CONFIRMED");
        transaction.addToCounter(Sailing.FREE_TEU, shipment.sailingId(), shipment.teu())
                .addToCounter(Sailing.FREE_KILOGRAMS, shipment.sailingId(), shipment.kilograms())
                .addToCounter(Customer.USED_CREDIT, shipment.customerId(), -shipment.price());
    }

    private static Row<Shipment> saveRevision(RecordTransaction transaction, Row<Shipment> row, Shipment shipment) {
        long amount = shipment.getBilledAmount() - row.getValue().getBilledAmount();
        if (amount != 0) {
            transaction.insertRow(
                    Invoice.TABLE, new Invoice(shipment.id(), shipment.revision(), shipment.customerId(), amount));
        }
        return transaction.replaceRow(row, shipment);
    }
}
