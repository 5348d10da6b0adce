package io.xalog.spring;

import com.arjuna.ats.jta.common.jtaPropertyManager;
import com.google.common.collect.MapMaker;
import jakarta.transaction.Status;
import jakarta.transaction.TransactionSynchronizationRegistry;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The instances whose row a transaction of their own thread has updated through another copy. Writing such an
 * instance would undo that update, so its transaction rolls back. A mark lasts until a refresh.
 */
final class OutdatedEntities {
    /** The keys are weak and compared by identity. Each value maps a property to whether it forbids an assignment. */
    private static final ConcurrentMap<Object, Map<String, Boolean>> MARKS = new MapMaker().weakKeys().makeMap();
    /** The keys are as in MARKS. An entry lasts until its instance is refreshed, or written after a check. */
    private static final ConcurrentMap<Object, ExpectedRow> EXPECTED_ROWS = new MapMaker().weakKeys().makeMap();

    /** The values that an instance's row has, unless a statement has changed it. */
    private static final class ExpectedRow {
        private final Map<String, Object> values = new HashMap<>();
        private boolean needsCheck;
    }

    private OutdatedEntities() {
    }

    /** A commit has written values to the row of entity through another copy. */
    static void recordSavedValues(Object entity, Map<String, Object> values) {
        if (!values.isEmpty()) {
            EXPECTED_ROWS.computeIfAbsent(entity, key -> new ExpectedRow()).values.putAll(values);
        }
    }

    static boolean needsRowCheck(Object entity) {
        ExpectedRow row = EXPECTED_ROWS.get(entity);
        return row != null && row.needsCheck;
    }

    /** A booking's statements raise no event, so only a read of the row can tell whether they have changed baseline. */
    static void requireRowCheck(Object entity, Map<String, Object> baseline) {
        ExpectedRow row = EXPECTED_ROWS.computeIfAbsent(entity, key -> new ExpectedRow());
        // Unlike putIfAbsent, this keeps a saved null.
        baseline.keySet().removeAll(row.values.keySet());
        row.values.putAll(baseline);
        row.needsCheck = true;
    }

    /**
     * Must precede each write of entity. rowReader returns the values of its row by property, or null without a row.
     * Another thread may have changed the row, so an assignment is permitted, except to a number.
     */
    static void checkRow(Object entity, Supplier<Function<String, Object>> rowReader,
            Function<String, Object> currentValues) {
        ExpectedRow row = EXPECTED_ROWS.get(entity);
        Function<String, Object> storedValues = row != null && row.needsCheck ? rowReader.get() : null;
        EXPECTED_ROWS.remove(entity);
        if (storedValues != null) {
            row.values.forEach((name, expected) -> {
                if (!ColumnValues.isStoredAs(expected, storedValues.apply(name))
                        && (expected instanceof Number || Objects.equals(expected, currentValues.apply(name)))) {
                    markProperties(entity, Set.of(), Set.of(name), true);
                }
            });
        }
    }

    /**
     * A commit has written writtenNames, and entity lacks the new values of outdatedNames. An assignment may have
     * been computed from the old value, so only a mark that forbids it protects an increment.
     */
    static void markProperties(
            Object entity, Set<String> writtenNames, Set<String> outdatedNames, boolean forbidsAssignment) {
        writtenNames.forEach(name -> recordAssignment(entity, name));
        outdatedNames.forEach(name -> MARKS.computeIfAbsent(entity, key -> new ConcurrentSkipListMap<>())
                .merge(name, forbidsAssignment, Boolean::logicalOr));
    }

    static void recordAssignment(Object entity, String name) {
        Map<String, Boolean> marks = MARKS.get(entity);
        if (marks != null) {
            marks.remove(name, false);
        }
    }

    static void clearMarks(Object entity) {
        MARKS.remove(entity);
        EXPECTED_ROWS.remove(entity);
    }

    static boolean isMarked(Object entity) {
        return MARKS.containsKey(entity);
    }

    /** Rolls the thread's transaction back if it writes an outdated property of entity. Without one, it throws. */
    static void checkWrite(Object entity, Predicate<String> isWritten, Predicate<String> isAssigned) {
        MARKS.getOrDefault(entity, Map.of()).entrySet().stream()
                .filter(mark -> isWritten.test(mark.getKey()) && (mark.getValue() || !isAssigned.test(mark.getKey())))
                .findFirst().ifPresent(mark -> refuseCommit(createFailure(entity, mark.getKey())));
    }

    /** Like {@link #checkWrite}, for a merge. The commit evaluates isDiscarded, because a deletion may follow. */
    static void checkMerge(Object entity, Predicate<String> isDiscarded) {
        MARKS.getOrDefault(entity, Map.of()).forEach((name, forbidsAssignment) -> {
            if (forbidsAssignment) {
                refuseCommit(createFailure(entity, name), () -> isDiscarded.test(name));
            }
        });
    }

    private static IllegalStateException createFailure(Object entity, String name) {
        return new IllegalStateException("this transaction has updated or merged an outdated entity, and could undo"
                + " the change that another one made to " + entity.getClass().getName() + "." + name
                + " in its own copy; refresh the entity or load it again before you change it");
    }

    /** The application could catch an exception from a flush, and commit. */
    static void refuseCommit(IllegalStateException failure) {
        refuseCommit(failure, () -> false);
    }

    private static void refuseCommit(IllegalStateException failure, BooleanSupplier isExempt) {
        TransactionSynchronizationRegistry registry =
                jtaPropertyManager.getJTAEnvironmentBean().getTransactionSynchronizationRegistry();
        if (registry.getTransactionStatus() != Status.STATUS_ACTIVE) {
            throw failure;
        }
        registry.registerInterposedSynchronization(new EntityManagerFactoryCheck.BeforeCompletion(() -> {
            if (!isExempt.getAsBoolean()) {
                throw failure;
            }
        }));
    }
}
