package io.xalog.spring;

import com.arjuna.ats.jta.common.jtaPropertyManager;
import com.google.common.collect.MapMaker;
import jakarta.transaction.Status;
import jakarta.transaction.TransactionSynchronizationRegistry;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;

/**
 * The instances whose row a transaction of their own thread has updated through another copy. Writing such an
 * instance would undo that update, so its transaction rolls back. A mark lasts until a refresh.
 */
final class OutdatedEntities {
    /** The keys are weak and compared by identity. Each value maps a property to whether it forbids an assignment. */
    private static final ConcurrentMap<Object, Map<String, Boolean>> MARKS = new MapMaker().weakKeys().makeMap();

    private OutdatedEntities() {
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
    }

    static boolean isMarked(Object entity) {
        return MARKS.containsKey(entity);
    }

    /** Rolls the thread's transaction back if it writes an outdated property of entity. Without one, it throws. */
    static void checkWrite(Object entity, Predicate<String> isWritten, Predicate<String> isAssigned) {
        MARKS.getOrDefault(entity, Map.of()).entrySet().stream()
                .filter(mark -> isWritten.test(mark.getKey()) && (mark.getValue() || !isAssigned.test(mark.getKey())))
                .findFirst().ifPresent(mark -> refuseCommit(new IllegalStateException("this transaction has updated or"
                        + " merged an outdated entity, and could undo the change that another one made to "
                        + entity.getClass().getName() + "." + mark.getKey()
                        + " in its own copy; refresh the entity or load it again before you change it")));
    }

    /** The application could catch an exception from a flush, and commit. */
    private static void refuseCommit(IllegalStateException failure) {
        TransactionSynchronizationRegistry registry =
                jtaPropertyManager.getJTAEnvironmentBean().getTransactionSynchronizationRegistry();
        if (registry.getTransactionStatus() != Status.STATUS_ACTIVE) {
            throw failure;
        }
        registry.registerInterposedSynchronization(new EntityManagerFactoryCheck.BeforeCompletion(() -> {
            throw failure;
        }));
    }
}
