package io.xalog.spring;

import io.xalog.spring.EntityState.PersistenceContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.springframework.orm.jpa.EntityManagerHolder;

/**
 * The entities that a request has before a call with retries. A rollback keeps their changes, so another attempt could
 * repeat or drop those. Requires JPA.
 */
final class EarlierEntities {
    private final List<EntityState> states = new ArrayList<>();
    /** What an attempt loads through a proxy or collection has no baseline. */
    private final List<BooleanSupplier> lazyValueChecks = new ArrayList<>();
    /** Those with entities that the first attempt's rollback detaches. */
    private final List<EntityManagerHolder> holders = new ArrayList<>();
    private int attemptCount;

    EarlierEntities() {
        for (EntityManagerHolder holder : BoundEntityManagers.listOpenHolders()) {
            PersistenceContext context = EntityState.getContext(holder.getEntityManager());
            states.addAll(context.captureCurrentStates());
            DetachedEntities.getInstance(holder).listStates().forEach(state -> states.add(state.captureCurrentState()));
            if (!context.isEmpty() && !holder.isSynchronizedWithTransaction()) {
                lazyValueChecks.add(context.watchLazyValues());
                holders.add(holder);
            }
        }
    }

    /** If not, no attempt could be repeated, so the call should wait for its locks like one without retries. */
    boolean isComparable() {
        return lazyValueChecks.stream().noneMatch(BooleanSupplier::getAsBoolean);
    }

    /** Must run before each attempt. */
    void recordAttempt() {
        if (++attemptCount == 2) {
            holders.forEach(holder -> DetachedEntities.getInstance(holder).recordHiddenRollback());
        }
    }

    /** Describes what the call has done to the entities, or returns null. */
    String findChange() {
        return !isComparable() ? "initialized a proxy or collection" : states.stream().map(EntityState::findChange)
                .filter(Objects::nonNull).findFirst().map(change -> "changed " + change).orElse(null);
    }
}
