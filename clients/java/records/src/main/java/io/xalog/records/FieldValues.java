package io.xalog.records;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Map;

/** The result of {@link Records#readFields}. */
public final class FieldValues {
    private final Map<Field<?>, Object> values;

    FieldValues(Map<Field<?>, Object> values) {
        this.values = values;
    }

    @SuppressWarnings("unchecked") // Table.getField has checked V.
    public <V> V getValue(Field<V> field) {
        checkArgument(values.containsKey(field), "%s was not read, only %s", field, values.keySet());
        return (V) values.get(field);
    }

    @Override
    public String toString() {
        return values.toString();
    }
}
