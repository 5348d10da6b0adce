package io.xalog.records;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.xalog.client.ConditionFailedException;
import io.xalog.client.Fields;
import io.xalog.v1.ByteRange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads committed rows and fields, outside any transaction and without holding a lock. */
final class RowReader {
    static final int PAGE_SIZE = 128;

    private final Database database;
    private final StoreReader reader;

    RowReader(Database database) {
        this.database = database;
        reader = database.reader;
    }

    <T extends Record> Optional<Row<T>> findRow(Table<T> table, Key key) {
        database.checkTable(table);
        return Optional.ofNullable(table.decodeRow(key, reader.readValue(key)));
    }

    Optional<FieldValues> readFields(Object id, List<Field<?>> fields) {
        checkArgument(!fields.isEmpty(), "fields is empty; expected at least 1 field");
        Table<?> table = fields.get(0).table;
        checkArgument(fields.stream().allMatch(field -> field.table == table), "%s are not of one table", fields);
        database.checkTable(table);
        Key key = table.createKey(id);
        // As in FieldUpdate, the headers of the preceding fields prove the layout.
        List<Field<?>> layout =
                table.fixedFields.subList(0, fields.stream().mapToInt(field -> field.index).max().orElseThrow() + 1);
        byte[] bytes;
        try {
            bytes = reader.readRanges(key, layout.stream().map(field -> Fields.range(
                    field.valueOffset - field.header.length,
                    field.header.length + (fields.contains(field) ? Long.BYTES : 0))).toArray(ByteRange[]::new));
        } catch (ConditionFailedException shorterRow) {
            return readFieldsFromRow(table, key, fields);
        }
        if (bytes == null) {
            return Optional.empty();
        }
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        Map<Field<?>, Object> values = new LinkedHashMap<>();
        for (Field<?> field : layout) {
            byte[] header = new byte[field.header.length];
            buffer.get(header);
            if (!Arrays.equals(header, field.header)) {
                return readFieldsFromRow(table, key, fields);
            }
            if (fields.contains(field)) {
                long number = buffer.getLong();
                values.put(field, field.component.type() == boolean.class ? (Object) (number != 0) : (Object) number);
            }
        }
        return Optional.of(new FieldValues(values));
    }

    /** For a row that another version of the record has written. */
    private Optional<FieldValues> readFieldsFromRow(Table<?> table, Key key, List<Field<?>> fields) {
        return findRow(table, key).map(row -> new FieldValues(fields.stream().distinct()
                .collect(Collectors.toMap(field -> field, field -> field.component.getValue(row.getValue())))));
    }

    <T extends Record> Stream<Row<T>> streamRows(Table<T> table, Key startKey, Key endKey) {
        database.checkTable(table);
        return streamPages(startKey, endKey, page ->
                page.stream().map(entry -> table.decodeRow(entry.key(), entry.value())).toList());
    }

    <T extends Record> Stream<Row<T>> streamRows(Index<T> index, Key startKey, Key endKey) {
        if (index.table.isInternal) {
            return streamPages(startKey, endKey, page -> readIndexedRows(index, page, null));
        }
        Catalog<T>.Version version = database.getCatalog(index.table).getReadableVersion(index);
        return version.isStored ? streamPages(startKey, endKey, page -> readIndexedRows(index, page, version))
                : Stream.empty();
    }

    /** Omits each row that has lost its entry since the scan, which may have been on another store. */
    private <T extends Record> List<Row<T>> readIndexedRows(
            Index<T> index, List<StoreReader.Entry> entries, Catalog<T>.Version version) {
        List<Key> keys = new ArrayList<>(Lists.transform(entries, index::decodeRowKey));
        if (version != null) {
            keys.add(version.row.key);
        }
        Map<Key, byte[]> values = reader.readValues(keys);
        if (version != null && !Arrays.equals(values.get(version.row.key), version.row.bytes)) {
            Catalog<T> catalog = database.getCatalog(index.table);
            catalog.invalidateCache();
            checkState(catalog.getReadableVersion(index).row.getValue().indexes().get(index.definition.name())
                    .equals(version.row.getValue().indexes().get(index.definition.name())),
                    "%s has been built again since this JVM last read it; repeat the search", index);
        }
        List<Row<T>> rows = new ArrayList<>();
        for (int entryIndex = 0; entryIndex < entries.size(); entryIndex++) {
            Row<T> row = index.table.decodeRow(keys.get(entryIndex), values.get(keys.get(entryIndex)));
            if (entries.get(entryIndex).key().equals(index.findEntryKey(row))) {
                rows.add(row);
            }
        }
        return rows;
    }

    /** Requests each page when the stream reaches it. */
    private <R> Stream<R> streamPages(
            Key startKey, Key endKey, Function<List<StoreReader.Entry>, List<R>> convertPage) {
        return Streams.stream(new AbstractIterator<List<R>>() {
            private Key nextKey = startKey;

            @Override
            protected List<R> computeNext() {
                if (nextKey == null) {
                    return endOfData();
                }
                List<StoreReader.Entry> page = reader.scanEntries(nextKey, endKey, PAGE_SIZE);
                nextKey = page.size() < PAGE_SIZE ? null : page.get(PAGE_SIZE - 1).key().getSuccessor();
                return convertPage.apply(page);
            }
        }).flatMap(List::stream);
    }
}
