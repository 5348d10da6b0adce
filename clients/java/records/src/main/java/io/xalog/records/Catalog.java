package io.xalog.records;

import static com.google.common.base.Preconditions.checkState;

import io.xalog.client.Operations;
import io.xalog.v1.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;

/**
 * One table's stored declaration, and this JVM's cache of it. Each write of a row checks the catalog row's version
 * with its vote. So from the commit that adds an index on, no JVM can write a row without maintaining that index.
 */
final class Catalog<T extends Record> {
    /** Writers maintain an index that is BUILDING or READY, and readers use only one that is READY. */
    enum Phase { BUILDING, READY, DROPPING }

    /** version is that of the table when the index entered phase. */
    record IndexState(String definition, Phase phase, long version) {
    }

    /** version is random, so a table that is deleted and created again has another. */
    record TableState(String table, @Fixed long version, String id, Map<String, IndexState> indexes) {
        /** Returns null for an index that is absent. */
        Phase findPhase(Index<?> index) {
            IndexState state = indexes.get(index.definition.name());
            return state == null ? null : state.phase();
        }

        /** A null phase removes the index. */
        TableState copyWithPhase(Index<?> index, Phase phase) {
            long newVersion = createVersion();
            Map<String, IndexState> newIndexes = new TreeMap<>(indexes);
            newIndexes.compute(index.definition.name(), (name, oldState) -> phase == null ? null : new IndexState(
                    oldState == null ? index.definition.formatText() : oldState.definition(), phase, newVersion));
            return new TableState(table, newVersion, id, newIndexes);
        }
    }

    /** A state, and what follows from it for this JVM. */
    final class Version {
        final Row<TableState> row;
        /** False for the state with which the table's first write creates the catalog row. */
        final boolean isStored;
        final Operation check;
        final List<Index<T>> maintainedIndexes = new ArrayList<>();
        /** The stored indexes that this JVM's declaration lacks, or defines differently. */
        final Map<String, String> unknownIndexes = new TreeMap<>();

        private Version(Row<TableState> row, boolean isStored) {
            this.row = row;
            this.isStored = isStored;
            TableState state = row.getValue();
            checkState(state.id().equals(table.idFields.toString()),
                    "%s is stored with the ID %s, and declared with %s", table, state.id(), table.idFields);
            check = isStored ? Operations.update(key.bytes(), versionField.createCheck(state.version()))
                    : Operations.check(key.bytes(), null);
            state.indexes().forEach((name, indexState) -> {
                Index<T> index = table.indexes.get(name);
                if (indexState.phase() == Phase.DROPPING) {
                    return;
                }
                if (index != null && index.definition.formatText().equals(indexState.definition())) {
                    maintainedIndexes.add(index);
                } else {
                    unknownIndexes.put(table + "." + name, indexState.definition());
                }
            });
        }

        boolean isReady(Index<T> index) {
            return maintainedIndexes.contains(index) && row.getValue().findPhase(index) == Phase.READY;
        }
    }

    final Table<TableState> stateTable;
    final Key key;
    private final Table<T> table;
    private final Field<Long> versionField;
    private final StoreReader reader;
    private volatile Version cachedVersion;

    Catalog(Table<T> table, StoreReader reader) {
        this.table = table;
        this.reader = reader;
        stateTable = Table.newInternalBuilder(table + "._catalog", TableState.class, "table").build();
        key = stateTable.createKey(table.getName());
        versionField = stateTable.getField("version", long.class);
    }

    /** Returns the cached version if it is acceptable, and otherwise the current one, which may not be either. */
    Version getVersion(Predicate<Version> isAcceptable) {
        Version version = cachedVersion;
        if (version == null || !isAcceptable.test(version)) {
            version = decodeVersion(reader.readValue(key));
            cachedVersion = version.isStored ? version : null;
        }
        return version;
    }

    Version getVersion() {
        return getVersion(version -> true);
    }

    Version getWritableVersion() {
        Version version = getVersion(candidate -> candidate.unknownIndexes.isEmpty());
        checkState(version.unknownIndexes.isEmpty(), "%s cannot be written without declaring its indexes %s. "
                + "To remove or redefine an index, call dropIndex first", table, version.unknownIndexes);
        return version;
    }

    Version getReadableVersion(Index<T> index) {
        Version version = getVersion(candidate -> candidate.isReady(index));
        checkState(version.isReady(index), "%s is not built as %s; call buildIndex once every JVM declares it",
                index, index.definition.formatText());
        return version;
    }

    /** bytes is null if the catalog row is absent. The table is then empty, so all of its indexes are complete. */
    Version decodeVersion(byte[] bytes) {
        if (bytes != null) {
            return new Version(stateTable.decodeRow(key, bytes), true);
        }
        TableState state = new TableState(table.getName(), createVersion(), table.idFields.toString(), Map.of());
        for (Index<T> index : table.indexes.values()) {
            state = state.copyWithPhase(index, Phase.READY);
        }
        return new Version(stateTable.encodeRow(state, null), false);
    }

    private static long createVersion() {
        return ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);
    }

    void invalidateCache() {
        cachedVersion = null;
    }
}
