package io.xalog.records;

import static com.google.common.base.Preconditions.checkArgument;

import com.apple.foundationdb.tuple.Tuple;
import com.google.common.primitives.Primitives;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** A record component in a row's ID or in an index. Its tuple elements sort as its values do, and an enum by name. */
final class KeyField {
    private static final Map<Class<?>, String> TYPE_NAMES = Map.of(String.class, "string", Long.class, "integer",
            Integer.class, "integer", Boolean.class, "boolean", UUID.class, "uuid", Instant.class, "instant",
            LocalDate.class, "date");
    private static final BigInteger NANOS_PER_SECOND = BigInteger.valueOf(1_000_000_000);

    private final String tableName;
    private final RowCodec.Component component;
    private final String typeName;

    KeyField(String tableName, RowCodec.Component component) {
        this.tableName = tableName;
        this.component = component;
        typeName = findTypeName(component.type());
        checkArgument(!component.isCounter(),
                "%s.%s is a counter, so it cannot be part of a key", tableName, component.name());
        checkArgument(typeName != null, "%s.%s is a %s; a key takes String, long, int, boolean, UUID, Instant, "
                + "LocalDate and enums", tableName, component.name(), component.type().getSimpleName());
    }

    /** Returns null for a type that no key takes. */
    static String findTypeName(Class<?> type) {
        return Enum.class.isAssignableFrom(type) ? "string" : TYPE_NAMES.get(Primitives.wrap(type));
    }

    /** Encodes the values of the first fields. */
    static Tuple encodeValues(String keyspace, List<KeyField> fields, List<?> values) {
        checkArgument(values.size() <= fields.size(), "%s: got %s values for %s", keyspace, values.size(), fields);
        List<Object> elements = new ArrayList<>(values.size());
        for (Object value : values) {
            elements.add(fields.get(elements.size()).encodeValue(value));
        }
        return Tuple.fromList(elements);
    }

    Object getValue(Record row) {
        return component.getValue(row);
    }

    /** A value of another type would name a key that never exists. */
    private Object encodeValue(Object value) {
        if (value == null || !typeName.equals(findTypeName(value.getClass()))) {
            throw new IllegalArgumentException(tableName + "." + component.name() + " is "
                    + (value == null ? "null" : "given as " + value.getClass().getSimpleName())
                    + " in a key; expected " + component.type().getSimpleName());
        }
        if (value instanceof Instant instant) {
            return BigInteger.valueOf(instant.getEpochSecond()).multiply(NANOS_PER_SECOND)
                    .add(BigInteger.valueOf(instant.getNano()));
        }
        if (value instanceof LocalDate date) {
            return date.toEpochDay();
        }
        return value instanceof Enum<?> constant ? constant.name() : value;
    }

    /** The catalog stores this text. */
    @Override
    public String toString() {
        return component.name() + " " + typeName;
    }
}
