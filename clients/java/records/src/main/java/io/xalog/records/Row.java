package io.xalog.records;

import java.util.Arrays;

/** One version of a row. It keeps the stored bytes, so that a write can require that the row has not changed. */
public final class Row<T extends Record> {
    final Table<T> table;
    final Key key;
    final byte[] bytes;
    private final T value;

    Row(Table<T> table, Key key, byte[] bytes, T value) {
        this.table = table;
        this.key = key;
        this.bytes = bytes;
        this.value = value;
    }

    public T getValue() {
        return value;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Row<?> row && key.equals(row.key) && Arrays.equals(bytes, row.bytes);
    }

    @Override
    public int hashCode() {
        return key.hashCode();
    }

    @Override
    public String toString() {
        return value.toString();
    }
}
