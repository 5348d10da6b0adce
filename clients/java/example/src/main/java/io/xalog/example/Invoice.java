package io.xalog.example;

import io.xalog.records.Table;

/** The charge for one revision of a shipment. A negative amount is a refund. */
public record Invoice(String shipmentId, int revision, long customerId, long amount) {
    static final Table<Invoice> TABLE = Table.newBuilder("invoice", Invoice.class, "shipmentId", "revision").build();
}
