package io.xalog.records;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import com.google.common.primitives.Primitives;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The immutable declaration of a table whose rows are records of type T. */
public final class Table<T extends Record> {
    /** The name of the index that {@link Builder#setExpiry} adds. */
    public static final String EXPIRY_INDEX_NAME = "expiry";
    static final int MAX_INDEX_COUNT = 16;
    static final int MAX_KEY_FIELD_COUNT = 8;
    private static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z][A-Za-z0-9_-]{0,63}");

    final RowCodec codec;
    final List<KeyField> idFields;
    final List<Field<?>> fixedFields = new ArrayList<>();
    final Map<String, Index<T>> indexes = new LinkedHashMap<>();
    /** Null without an expiry. */
    final BiConsumer<RecordTransaction, Row<T>> expiryCallback;
    /** This library's own tables have constant indexes, and so no catalog row. */
    final boolean isInternal;
    final boolean hasCounters;
    private final String name;
    private final Class<T> rowClass;

    private Table(Builder<T> builder) {
        name = builder.name;
        rowClass = builder.rowClass;
        codec = builder.codec;
        idFields = builder.idFields;
        expiryCallback = builder.expiryCallback;
        isInternal = builder.isInternal;
        hasCounters = builder.hasCounters();
        // The first byte starts the map.
        int offset = 1;
        for (RowCodec.Component component : codec.getFixedComponents()) {
            Field<?> field = new Field<>(this, component, fixedFields.size(), offset);
            fixedFields.add(field);
            offset = field.valueOffset + Long.BYTES;
        }
        builder.indexes.forEach((indexName, definition) -> indexes.put(indexName, new Index<>(this, definition)));
    }

    /** Starts a declaration. idFieldNames are the 1 to 8 components that identify a row. */
    public static <T extends Record> Builder<T> newBuilder(String name, Class<T> rowClass, String... idFieldNames) {
        checkArgument(!Requests.TABLE_NAME.equals(name), "the table name %s is reserved for callOnce", name);
        return new Builder<>(checkName(name), rowClass, false, idFieldNames);
    }

    static <T extends Record> Builder<T> newInternalBuilder(String name, Class<T> rowClass, String idFieldName) {
        return new Builder<>(name, rowClass, true, idFieldName);
    }

    private static String checkName(String name) {
        checkArgument(NAME_PATTERN.matcher(name).matches(),
                "the name \"%s\" is invalid; expected a letter and up to 63 letters, digits, _ and -", name);
        return name;
    }

    public String getName() {
        return name;
    }

    /** Returns a {@link Fixed} field or a {@link Counter}. type is long.class or boolean.class. */
    @SuppressWarnings("unchecked") // The component has that type.
    public <V> Field<V> getField(String fieldName, Class<V> type) {
        RowCodec.Component component = codec.getComponent(fieldName);
        checkArgument(component.isFixed(), "%s.%s has neither @Fixed nor @Counter", name, fieldName);
        checkArgument(component.type() == Primitives.unwrap(type),
                "%s.%s is a %s, not a %s", name, fieldName, component.type(), type.getSimpleName());
        return (Field<V>) fixedFields.get(codec.getFixedComponents().indexOf(component));
    }

    public Index<T> getIndex(String indexName) {
        checkArgument(indexes.containsKey(indexName), "%s has no index %s, only %s", name, indexName, indexes.keySet());
        return indexes.get(indexName);
    }

    /** id is a value, or a List of the values of a compound ID. */
    Key createKey(Object id) {
        List<?> values = id instanceof List<?> list ? list : Collections.singletonList(id);
        checkArgument(values.size() == idFields.size(), "%s: got %s values for %s", name, values.size(), idFields);
        return createPrefixKey(values);
    }

    Key createPrefixKey(List<?> values) {
        return Key.create(name, KeyField.encodeValues(name, idFields, values));
    }

    /** oldRow is null for a new row. */
    Row<T> encodeRow(T value, Row<T> oldRow) {
        Key key = createRowKey(Objects.requireNonNull(value, () -> name + ": the row is null"));
        checkArgument(oldRow == null || oldRow.key.equals(key),
                "%s: the ID of a row cannot change; delete it and insert %s", name, key);
        return new Row<>(this, key, codec.encodeRow(value, oldRow == null ? null : oldRow.bytes), value);
    }

    /** Returns null if bytes is null. */
    Row<T> decodeRow(Key key, byte[] bytes) {
        return bytes == null ? null : new Row<>(this, key, bytes, Cbor.decodeValue(key, bytes, rowClass));
    }

    /** Decodes the copy of a row that is stored under sourceKey. */
    Row<T> decodeCopy(Key sourceKey, byte[] bytes) {
        T value = Cbor.decodeValue(sourceKey, bytes, rowClass);
        return new Row<>(this, createRowKey(value), bytes, value);
    }

    private Key createRowKey(T value) {
        return createPrefixKey(Lists.transform(idFields, field -> field.getValue(value)));
    }

    @Override
    public String toString() {
        return name;
    }

    /** Each method throws IllegalArgumentException for an invalid declaration. */
    public static final class Builder<T extends Record> {
        private final String name;
        private final Class<T> rowClass;
        private final boolean isInternal;
        private final RowCodec codec;
        private final List<KeyField> idFields;
        private final Map<String, Index.Definition<T>> indexes = new LinkedHashMap<>();
        private BiConsumer<RecordTransaction, Row<T>> expiryCallback;

        private Builder(String name, Class<T> rowClass, boolean isInternal, String... idFieldNames) {
            this.name = name;
            this.rowClass = rowClass;
            this.isInternal = isInternal;
            codec = new RowCodec(name, rowClass);
            idFields = createKeyFields(idFieldNames);
        }

        public Builder<T> addIndex(String indexName, String... fieldNames) {
            return addDefinition(indexName, Index.Kind.PLAIN, null, fieldNames);
        }

        /** Indexes the rows that pass filter. It must depend only on the row; a changed one needs a new indexName. */
        public Builder<T> addIndex(String indexName, Predicate<T> filter, String... fieldNames) {
            return addDefinition(indexName, Index.Kind.PLAIN, filter, fieldNames);
        }

        public Builder<T> addUniqueIndex(String indexName, String... fieldNames) {
            return addDefinition(indexName, Index.Kind.UNIQUE, null, fieldNames);
        }

        /** Unique among the rows that pass filter; see {@link #addIndex(String, Predicate, String...)}. */
        public Builder<T> addUniqueIndex(String indexName, Predicate<T> filter, String... fieldNames) {
            return addDefinition(indexName, Index.Kind.UNIQUE, filter, fieldNames);
        }

        /** Deletes each row after the Instant in its field. Null there means never. */
        public Builder<T> setExpiry(String fieldName) {
            return setExpiry(fieldName, RecordTransaction::deleteRow);
        }

        /**
         * Calls callback in a transaction after the Instant in the row's field. It must delete the row, or change that
         * field. It may run several times, in any JVM, and exactly one of those transactions commits.
         */
        public Builder<T> setExpiry(String fieldName, BiConsumer<RecordTransaction, Row<T>> callback) {
            checkArgument(codec.getComponent(fieldName).type() == Instant.class,
                    "%s.%s cannot be an expiry; expected an Instant", name, fieldName);
            addDefinition(EXPIRY_INDEX_NAME, Index.Kind.EXPIRY, null, fieldName);
            expiryCallback = Objects.requireNonNull(callback, "callback");
            return this;
        }

        private Builder<T> addDefinition(String indexName, Index.Kind kind, Predicate<T> filter, String... fieldNames) {
            checkName(indexName);
            checkArgument(kind == Index.Kind.EXPIRY || !indexName.equals(EXPIRY_INDEX_NAME),
                    "%s: the index name %s is reserved for setExpiry", name, indexName);
            checkArgument(!indexes.containsKey(indexName), "%s.%s is declared twice", name, indexName);
            checkArgument(indexes.size() < MAX_INDEX_COUNT, "%s has more than %s indexes", name, MAX_INDEX_COUNT);
            // An add returns nothing, so it could not maintain an index that depends on its counter.
            checkArgument(filter == null || !hasCounters(),
                    "%s.%s cannot have a filter, which might read one of the table's counters", name, indexName);
            indexes.put(indexName, new Index.Definition<>(indexName, kind, createKeyFields(fieldNames), filter));
            return this;
        }

        private List<KeyField> createKeyFields(String... fieldNames) {
            checkArgument(fieldNames.length >= 1 && fieldNames.length <= MAX_KEY_FIELD_COUNT,
                    "%s: a key has %s fields; expected 1 to %s", name, fieldNames.length, MAX_KEY_FIELD_COUNT);
            return Stream.of(fieldNames).map(fieldName -> new KeyField(name, codec.getComponent(fieldName))).toList();
        }

        private boolean hasCounters() {
            return codec.getFixedComponents().stream().anyMatch(RowCodec.Component::isCounter);
        }

        public Table<T> build() {
            return new Table<>(this);
        }
    }
}
