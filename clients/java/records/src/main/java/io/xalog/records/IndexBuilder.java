package io.xalog.records;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import io.xalog.records.Catalog.Phase;
import io.xalog.records.RecordConditionException.Reason;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Builds and drops one index in batches, beside other writers. Each batch is a transaction that depends on the
 * catalog's version and saves its progress, so any number of JVMs may run or resume the same work.
 */
final class IndexBuilder<T extends Record> {
    private static final int BATCH_SIZE = 256;

    private final Database database;
    private final Index<T> index;
    private final Catalog<T> catalog;
    private final Table<Progress> progressTable;
    private final Key progressKey;

    /** Each row before nextKey has its entry. */
    record Progress(String index, byte[] nextKey) {
    }

    IndexBuilder(Database database, Index<T> index) {
        this.database = database;
        this.index = index;
        catalog = database.getCatalog(index.table);
        progressTable = Table.newInternalBuilder(index.table + "._build", Progress.class, "index").build();
        progressKey = progressTable.createKey(index.definition.name());
    }

    void buildIndex() {
        for (Catalog<T>.Version version = readVersion(); !version.isReady(index); version = readVersion()) {
            Phase phase = version.row.getValue().findPhase(index);
            if (phase == null) {
                // Refuses a JVM that lacks a stored index, and so has another release than the writers.
                catalog.getWritableVersion();
                changePhase(version, Phase.BUILDING);
            } else {
                checkState(phase != Phase.DROPPING && version.maintainedIndexes.contains(index),
                        "%s is stored with another definition, or partly dropped; call dropIndex first", index);
                runBatches(version, this::addEntries, Phase.READY);
            }
        }
    }

    void dropIndex() {
        for (Catalog<T>.Version version = readVersion(); version.row.getValue().findPhase(index) != null;
                version = readVersion()) {
            if (version.row.getValue().findPhase(index) == Phase.DROPPING) {
                runBatches(version, this::deleteEntries, null);
            } else {
                changePhase(version, Phase.DROPPING);
            }
        }
    }

    private Catalog<T>.Version readVersion() {
        return catalog.getVersion(cached -> false);
    }

    /** Does nothing if the catalog has changed since version. */
    private void changePhase(Catalog<T>.Version version, Phase phase) {
        database.callTransaction(transaction -> {
            byte[] storedBytes = transaction.getReader().readValue(catalog.key);
            if (Arrays.equals(storedBytes, version.isStored ? version.row.bytes : null)) {
                Catalog.TableState state = version.row.getValue().copyWithPhase(index, phase);
                transaction.writeValue(catalog.key, catalog.stateTable.encodeRow(state, version.row).bytes);
                transaction.writeValue(progressKey, null);
            }
            return null;
        });
    }

    /** Returns early if the catalog has changed since version. */
    private void runBatches(Catalog<T>.Version version, BatchRunner runner, Phase nextPhase) {
        BatchResult result;
        do {
            result = database.callTransaction(transaction -> runBatch(transaction, version, runner));
        } while (result == BatchResult.HAS_MORE);
        if (result == BatchResult.COMPLETE) {
            changePhase(version, nextPhase);
        }
    }

    private BatchResult runBatch(RecordTransaction transaction, Catalog<T>.Version version, BatchRunner runner) {
        if (!catalog.getVersion().row.equals(version.row)) {
            return BatchResult.OTHER_VERSION;
        }
        transaction.requireVersion(catalog, version);
        Row<Progress> progress = progressTable.decodeRow(progressKey, transaction.getReader().readValue(progressKey));
        List<StoreReader.Entry> batch =
                runner.runBatch(transaction, progress == null ? null : progress.getValue().nextKey());
        if (!batch.isEmpty()) {
            Key nextKey = batch.get(batch.size() - 1).key().getSuccessor();
            Progress newProgress = new Progress(index.definition.name(), nextKey.bytes());
            transaction.writeValue(progressKey, progressTable.encodeRow(newProgress, null).bytes);
        }
        return batch.size() == BATCH_SIZE ? BatchResult.HAS_MORE : BatchResult.COMPLETE;
    }

    /** OTHER_VERSION proves nothing, because another thread may have cached an older version. */
    private enum BatchResult { HAS_MORE, COMPLETE, OTHER_VERSION }

    private interface BatchRunner {
        /** Returns what it has processed. nextKey is null for the first batch. */
        List<StoreReader.Entry> runBatch(RecordTransaction transaction, byte[] nextKey);
    }

    /** The scan locks its rows, so that no writer changes one before its entry has committed. */
    private static List<StoreReader.Entry> scanBatch(RecordTransaction transaction, Key prefix, byte[] nextKey) {
        Key startKey = nextKey == null ? prefix : new Key(prefix.keyspace(), nextKey);
        return transaction.getReader().scanEntries(startKey, prefix.getPrefixEnd(), BATCH_SIZE);
    }

    private List<StoreReader.Entry> addEntries(RecordTransaction transaction, byte[] nextKey) {
        List<StoreReader.Entry> batch = scanBatch(transaction, index.table.createPrefixKey(List.of()), nextKey);
        List<StoreReader.Entry> entries = new ArrayList<>();
        for (StoreReader.Entry stored : batch) {
            Row<T> row = index.table.decodeRow(stored.key(), stored.value());
            Optional.ofNullable(index.findEntryKey(row))
                    .ifPresent(key -> entries.add(new StoreReader.Entry(key, index.getEntryValue(row))));
        }
        if (index.isUnique()) {
            checkUniqueness(transaction, entries);
        }
        entries.forEach(entry -> transaction.writeValue(entry.key(), entry.value()));
        return batch;
    }

    private void checkUniqueness(RecordTransaction transaction, List<StoreReader.Entry> entries) {
        Map<Key, byte[]> rowKeys = transaction.getReader().readValues(Lists.transform(entries, StoreReader.Entry::key));
        for (StoreReader.Entry entry : entries) {
            byte[] otherRowKey = rowKeys.putIfAbsent(entry.key(), entry.value());
            if (otherRowKey != null && !Arrays.equals(otherRowKey, entry.value())) {
                throw new RecordConditionException(Reason.DUPLICATE_KEY, index.getName(), index.decodeRowKey(entry)
                        + " and " + new Key(index.table.getName(), otherRowKey) + " both have " + entry.key()
                        + "; change one, and call buildIndex again");
            }
        }
    }

    private List<StoreReader.Entry> deleteEntries(RecordTransaction transaction, byte[] nextKey) {
        List<StoreReader.Entry> batch = scanBatch(transaction, index.createKey(List.of()), nextKey);
        batch.forEach(entry -> transaction.writeValue(entry.key(), null));
        return batch;
    }
}
