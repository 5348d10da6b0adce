package io.xalog.example;

import io.xalog.records.Index;
import io.xalog.records.Table;
import java.time.Instant;

/** A container on a sailing. holdExpiry is null unless the state is HELD. */
public record Shipment(String id, int revision, State state, long customerId, long sailingId, String containerNumber,
        int teu, int kilograms, long price, Instant holdExpiry) {
    static final Table<Shipment> TABLE = Table.newBuilder("shipment", Shipment.class, "id")
            .addIndex("customer", "customerId")
            .addUniqueIndex("container", Shipment::isActive, "containerNumber")
            .setExpiry("holdExpiry", FreightService::expireHold)
            .build();
    static final Index<Shipment> BY_CUSTOMER = TABLE.getIndex("customer");
    static final Index<Shipment> BY_CONTAINER = TABLE.getIndex("container");

    /** A shipment has its slots and its credit while it is held or confirmed. */
    public enum State { HELD, CONFIRMED, CANCELLED, EXPIRED }

    static Shipment create(String id, int revision, State state, Quote quote, Cargo cargo, Instant holdExpiry) {
        return new Shipment(id, revision, state, quote.customerId(), quote.sailingId(), cargo.containerNumber(),
                cargo.teu(), cargo.kilograms(), Math.multiplyExact(quote.pricePerTeu(), cargo.teu()), holdExpiry);
    }

    Shipment copyWithState(State newState) {
        return new Shipment(
                id, revision + 1, newState, customerId, sailingId, containerNumber, teu, kilograms, price, null);
    }

    boolean isActive() {
        return state == State.HELD || state == State.CONFIRMED;
    }

    /** The sum of its invoices. */
    long getBilledAmount() {
        return state == State.CONFIRMED ? price : 0;
    }
}
