package io.xalog.example;

import io.xalog.records.Counter;
import io.xalog.records.Field;
import io.xalog.records.Fixed;
import io.xalog.records.Table;

/** One voyage of a ship. A TEU is the slot of a container of 20 feet. Any number of bookings share the row. */
public record Sailing(long id, String ship, @Fixed boolean isOpen, @Fixed long pricePerTeu, @Counter long freeTeu,
        @Counter long freeKilograms) {
    static final Table<Sailing> TABLE = Table.newBuilder("sailing", Sailing.class, "id").build();
    static final Field<Boolean> IS_OPEN = TABLE.getField("isOpen", boolean.class);
    static final Field<Long> PRICE_PER_TEU = TABLE.getField("pricePerTeu", long.class);
    static final Field<Long> FREE_TEU = TABLE.getField("freeTeu", long.class);
    static final Field<Long> FREE_KILOGRAMS = TABLE.getField("freeKilograms", long.class);
}
