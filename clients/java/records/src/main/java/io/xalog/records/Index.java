package io.xalog.records;

import static com.google.common.base.Preconditions.checkArgument;

import com.apple.foundationdb.tuple.Tuple;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** An index of a table. It omits each row that fails its filter, or that has null in one of its fields. */
public final class Index<T extends Record> {
    /** An expiry index starts with a hash of the ID, so that sweepers can share it, and inserts have no hot range. */
    static final int SHARD_COUNT = 16;

    /** An entry of a unique index has its row's key as the value. Any other has the ID in its key, and no value. */
    enum Kind { PLAIN, UNIQUE, EXPIRY }

    /** filter is null if the index has none. */
    record Definition<T>(String name, Kind kind, List<KeyField> fields, Predicate<T> filter) {
        /** The catalog stores this text. */
        String formatText() {
            return kind.name().toLowerCase(Locale.ROOT) + " " + fields + (filter == null ? "" : " filtered");
        }
    }

    final Table<T> table;
    final Definition<T> definition;
    private final String keyspace;
    private final List<KeyField> keyFields;

    Index(Table<T> table, Definition<T> definition) {
        this.table = table;
        this.definition = definition;
        keyspace = table.getName() + "." + definition.name();
        keyFields = isUnique() ? definition.fields()
                : Stream.concat(definition.fields().stream(), table.idFields.stream()).toList();
    }

    /** TABLE.INDEX, which is also the name of its keyspace. */
    public String getName() {
        return keyspace;
    }

    boolean isUnique() {
        return definition.kind() == Kind.UNIQUE;
    }

    /** Returns null if the index omits row, or if that is null. */
    Key findEntryKey(Row<T> row) {
        if (row == null || definition.filter() != null && !definition.filter().test(row.getValue())) {
            return null;
        }
        List<Object> values = new ArrayList<>(keyFields.size());
        keyFields.forEach(field -> values.add(field.getValue(row.getValue())));
        if (values.contains(null)) {
            return null;
        }
        return definition.kind() == Kind.EXPIRY
                ? createShardKey(Hashing.crc32c().hashBytes(row.key.bytes()).asInt() & (SHARD_COUNT - 1), values)
                : createKey(values);
    }

    byte[] getEntryValue(Row<T> row) {
        return isUnique() ? row.key.bytes() : new byte[0];
    }

    Key decodeRowKey(StoreReader.Entry entry) {
        if (isUnique()) {
            return new Key(table.getName(), entry.value());
        }
        List<Object> elements = entry.key().decodeTuple().getItems();
        return Key.create(table.getName(),
                Tuple.fromList(elements.subList(elements.size() - table.idFields.size(), elements.size())));
    }

    /** values are those of the first fields. */
    Key createKey(List<?> values) {
        checkArgument(definition.kind() != Kind.EXPIRY || values.isEmpty(), "%s has no order to search in", this);
        return Key.create(keyspace, KeyField.encodeValues(keyspace, keyFields, values));
    }

    Key createShardKey(int shard, List<?> values) {
        return Key.create(keyspace, Tuple.from(shard).addAll(KeyField.encodeValues(keyspace, keyFields, values)));
    }

    @Override
    public String toString() {
        return keyspace;
    }
}
