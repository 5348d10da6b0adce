package io.xalog.example;

import io.xalog.records.Counter;
import io.xalog.records.Field;
import io.xalog.records.Fixed;
import io.xalog.records.Table;

/** usedCredit is the price of the customer's active shipments. */
public record Customer(long id, String name, @Fixed long creditLimit, @Counter long usedCredit) {
    static final Table<Customer> TABLE = Table.newBuilder("customer", Customer.class, "id").build();
    static final Field<Long> CREDIT_LIMIT = TABLE.getField("creditLimit", long.class);
    static final Field<Long> USED_CREDIT = TABLE.getField("usedCredit", long.class);
}
