package io.xalog.spring;

import com.google.common.collect.MapMaker;
import java.util.Map;

/**
 * Keeps a merge and a suspended EntityManager from both writing one change. A merge writes a copy, so the original's
 * snapshot stays outdated: its flush would repeat the change, or skip a later one that restores the old value.
 */
final class SuspendedMerges {
    /** Maps each merged original to a changed property. The keys are compared by identity. */
    private static final Map<Object, String> MARKS = new MapMaker().weakKeys().makeMap();

    private SuspendedMerges() {
    }

    /** Rolls back the thread's transaction, which merges an entity that a suspended transaction will flush. */
    static void refuseMerge(String property) {
        OutdatedEntities.refuseCommit(new IllegalStateException("this inner transaction has merged a change to "
                + property + ", in an entity that the suspended outer transaction manages and would write again; load"
                + " the entity inside the inner transaction, or join the outer one"));
    }

    /** A commit has merged entity, whose suspended EntityManager flushes only if a later transaction joins it. */
    static void markEntity(Object entity, String property) {
        MARKS.put(entity, property);
    }

    /** Must run in each flush of the session that manages entity. */
    static void checkFlush(Object entity) {
        String property = MARKS.get(entity);
        if (property != null) {
            OutdatedEntities.refuseCommit(new IllegalStateException("an inner transaction has merged a change to "
                    + property + ", in an entity that this transaction manages and would write again; load the entity"
                    + " inside the inner transaction, or refresh it before this one"));
        }
    }

    static void clearMark(Object entity) {
        MARKS.remove(entity);
    }
}
