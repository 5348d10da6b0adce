package io.xalog.records;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.xalog.client.Fields;
import io.xalog.client.Operations;
import io.xalog.client.XalogSession;
import io.xalog.records.RecordConditionException.Reason;
import io.xalog.v1.Operation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * The writes of one attempt of a transaction, for one thread. They travel with each store's vote, and carry the
 * conditions under which they are right. So a failed condition is thrown by {@link Records#callTransaction}, and not
 * by these methods. An ID is a value, or a List of the values of a compound ID.
 */
public final class RecordTransaction {
    private final Database database;
    private final Function<String, XalogSession> sessions;
    private final List<Write> submittedWrites = new ArrayList<>();
    private final Map<Table<?>, Catalog<?>.Version> checkedVersions = new HashMap<>();
    private FieldUpdate pendingUpdate;
    /** It may leave a row without its index entries, so it fails the commit even if the application catches it. */
    private RuntimeException submissionFailure;
    private boolean hasEnded;

    /** handler is null for an operation without a condition. */
    private record Write(Key key, Operation operation, Database.FailureHandler handler) {
    }

    RecordTransaction(Database database, Function<String, XalogSession> sessions) {
        this.database = database;
        this.sessions = sessions;
    }

    /** Requires that a {@link Fixed} field has expectedValue, which it then keeps until the transaction ends. */
    public <V> RecordTransaction requireField(Field<V> field, Object id, V expectedValue) {
        // The check would conflict with every other transaction's add.
        checkArgument(!field.component.isCounter(), "%s is a counter; use the bounds of addToCounter", field);
        return addStep(id, new FieldUpdate.Step(field, field.createCheck(expectedValue), Reason.FIELD_CHANGED,
                () -> "does not have the value " + expectedValue));
    }

    /** Adds delta to a {@link Counter}, which must stay at 0 or above. */
    public RecordTransaction addToCounter(Field<Long> field, Object id, long delta) {
        return addToCounter(field, id, delta, Long.MAX_VALUE);
    }

    /** Adds delta to a {@link Counter}, which must stay between 0 and maximum, whichever transactions commit. */
    public RecordTransaction addToCounter(Field<Long> field, Object id, long delta, long maximum) {
        checkArgument(field.component.isCounter(), "%s is not a counter; change it with modifyRow", field);
        checkArgument(maximum >= 0, "%s: maximum is %s; expected 0 or more", field, maximum);
        return addStep(id, new FieldUpdate.Step(field, Fields.add(field.valueOffset, delta, 0, maximum),
                Reason.OUT_OF_BOUNDS, () -> "cannot change by " + delta + " and stay "
                        + (maximum == Long.MAX_VALUE && delta < 0 ? "at 0 or above" : "between 0 and " + maximum)));
    }

    /** Requires that no row has value's ID. */
    public <T extends Record> Row<T> insertRow(Table<T> table, T value) {
        Row<T> row = table.encodeRow(value, null);
        writeRow(table, createAbsenceCheck(row.key), null, row);
        return row;
    }

    /** Requires that the stored row still equals oldRow. A table with counters needs {@link #modifyRow} instead. */
    public <T extends Record> Row<T> replaceRow(Row<T> oldRow, T value) {
        checkArgument(!oldRow.table.hasCounters,
                "%s has counters, which change between a read and a write; use modifyRow", oldRow.table);
        Row<T> row = oldRow.table.encodeRow(value, oldRow);
        writeRow(oldRow.table, createRowCheck(oldRow), oldRow, row);
        return row;
    }

    /** Requires that the stored row still equals row. */
    public <T extends Record> void deleteRow(Row<T> row) {
        writeRow(row.table, createRowCheck(row), row, null);
    }

    /** Requires that the stored row still equals row, which it then does until the transaction ends. */
    public RecordTransaction requireRow(Row<?> row) {
        checkTable(row.table);
        submitPendingUpdate();
        submitWrite(createRowCheck(row));
        return this;
    }

    /**
     * Locks and reads a row, and writes change's result. That costs a request, and stops all other transactions on
     * the row until this one ends, so use it for rare changes such as a new price.
     */
    public <T extends Record> Row<T> modifyRow(Table<T> table, Object id, UnaryOperator<T> change) {
        return modifyRow(table, table.createKey(id), change);
    }

    <T extends Record> Row<T> modifyRow(Table<T> table, Key key, UnaryOperator<T> change) {
        checkTable(table);
        Row<T> oldRow = table.decodeRow(key, getReader().readValue(key));
        if (oldRow == null) {
            throw RecordConditionException.reportMissingRow(key);
        }
        int writeCount = submittedWrites.size();
        Row<T> row = table.encodeRow(change.apply(oldRow.getValue()), oldRow);
        // The result would overwrite such a write.
        checkState(pendingUpdate == null && writeCount == submittedWrites.size(),
                "%s: the function of modifyRow must not use the transaction", table);
        writeRow(table, null, oldRow, row);
        return row;
    }

    /** If this transaction is creating the catalog row, a read of it would wait for this transaction. */
    private void checkTable(Table<?> table) {
        if (!checkedVersions.containsKey(table)) {
            database.checkTable(table);
        }
    }

    private RecordTransaction addStep(Object id, FieldUpdate.Step step) {
        Table<?> table = step.field().table;
        checkTable(table);
        Key key = table.createKey(id);
        if (pendingUpdate == null || !pendingUpdate.key.equals(key) || pendingUpdate.isFull()) {
            submitPendingUpdate();
            pendingUpdate = new FieldUpdate(database, table, key);
        }
        pendingUpdate.addStep(step);
        return this;
    }

    /** Builds every write before it submits one, so that an application that catches an exception commits no part. */
    private <T extends Record> void writeRow(Table<T> table, Write check, Row<T> oldRow, Row<T> newRow) {
        Catalog<T>.Version version = table.isInternal ? null : checkVersion(table);
        List<Write> writes = new ArrayList<>();
        if (check != null) {
            writes.add(check);
        }
        writes.add(newRow == null ? createWrite(oldRow.key, null) : createWrite(newRow.key, newRow.bytes));
        for (Index<T> index : version == null ? table.indexes.values() : version.maintainedIndexes) {
            Key oldKey = index.findEntryKey(oldRow);
            Key newKey = index.findEntryKey(newRow);
            if (Objects.equals(oldKey, newKey)) {
                continue;
            }
            // Until a unique index is built, the entry may be that of another row with the same values.
            if (oldKey != null && (!index.isUnique() || version.row.getValue().findPhase(index) == Catalog.Phase.READY
                    || Arrays.equals(getReader().readValue(oldKey), oldRow.key.bytes()))) {
                writes.add(createWrite(oldKey, null));
            }
            if (newKey != null) {
                if (index.isUnique()) {
                    writes.add(createAbsenceCheck(newKey));
                }
                writes.add(createWrite(newKey, index.getEntryValue(newRow)));
            }
        }
        submitPendingUpdate();
        writes.forEach(this::submitWrite);
    }

    /** Returns the catalog's version, and makes the commit depend on it. */
    @SuppressWarnings("unchecked") // Each version is stored under its table.
    <T extends Record> Catalog<T>.Version checkVersion(Table<T> table) {
        if (!checkedVersions.containsKey(table)) {
            Catalog<T> catalog = database.getCatalog(table);
            Catalog<T>.Version version = catalog.getWritableVersion();
            requireVersion(catalog, version);
            checkedVersions.put(table, version);
        }
        return (Catalog<T>.Version) checkedVersions.get(table);
    }

    <T extends Record> void requireVersion(Catalog<T> catalog, Catalog<T>.Version version) {
        submitPendingUpdate();
        submitWrite(new Write(catalog.key, version.check, failure -> catalog.invalidateCache()));
        if (!version.isStored) {
            writeValue(catalog.key, version.row.bytes);
        }
    }

    private static Write createAbsenceCheck(Key key) {
        return new Write(key, Operations.check(key.bytes(), null), failure -> {
            throw new RecordConditionException(Reason.DUPLICATE_KEY, key.keyspace(), key + " exists");
        });
    }

    private static Write createRowCheck(Row<?> row) {
        return new Write(row.key, Operations.check(row.key.bytes(), row.bytes), failure -> {
            throw new RecordConditionException(
                    Reason.ROW_CHANGED, row.key.keyspace(), row.key + " has changed since it was read");
        });
    }

    private static Write createWrite(Key key, byte[] value) {
        Operation operation = value == null ? Operations.delete(key.bytes()) : Operations.put(key.bytes(), value);
        return new Write(key, operation, null);
    }

    /** A null value deletes the key. */
    void writeValue(Key key, byte[] value) {
        submitPendingUpdate();
        submitWrite(createWrite(key, value));
    }

    /** Its reads see this transaction's earlier writes. */
    StoreReader getReader() {
        submitPendingUpdate();
        return StoreReader.createLocking(database.router, sessions);
    }

    /** Precedes every operation, which keeps them in order. */
    private void submitPendingUpdate() {
        checkState(!hasEnded, "this RecordTransaction has ended; use it only inside the function that got it");
        if (pendingUpdate != null) {
            FieldUpdate update = pendingUpdate;
            pendingUpdate = null;
            submitWrite(new Write(update.key, update.buildOperation(), update));
        }
    }

    private void submitWrite(Write write) {
        submittedWrites.add(write);
        try {
            sessions.apply(database.router.getStoreName(write.key().keyspace(), write.key().bytes()))
                    .submitWithVote(write.operation());
        } catch (RuntimeException failure) {
            submissionFailure = failure;
            throw failure;
        }
    }

    <R> R callWork(Function<RecordTransaction, R> work) {
        try {
            R result = work.apply(this);
            submitPendingUpdate();
            if (submissionFailure != null) {
                throw submissionFailure;
            }
            return result;
        } finally {
            pendingUpdate = null;
            hasEnded = true;
        }
    }

    boolean hasDeleted(Key key) {
        return submittedWrites.stream().anyMatch(write -> write.operation().hasDelete() && write.key().equals(key));
    }

    /** Returns null for an operation that the application has submitted itself. */
    Database.FailureHandler findHandler(Operation operation) {
        return submittedWrites.stream().filter(write -> write.operation().equals(operation))
                .findFirst().map(Write::handler).orElse(null);
    }
}
