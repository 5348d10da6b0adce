package io.xalog.spring;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.spring.JpaConfigurations.Voyage;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Programs for which the starter tracks the results of inner merges. */
class InnerMergeResultTest extends EntityFixture {
    /** The returned entity has the row's values, and a new status. */
    private static Voyage changeMergeResult(Request request, Consumer<Runnable> innerTransaction) {
        AtomicReference<Voyage> voyage = new AtomicReference<>(request.findVoyage(1));
        commitWork(request,
                () -> innerTransaction.accept(() -> voyage.updateAndGet(request.getCurrentManager()::merge).slots++));
        voyage.get().status = "booked";
        return voyage.get();
    }

    @Test
    void currentResultOfAnInnerMergeMayBeMerged() throws Throwable {
        runJpaRequest(request -> {
            Voyage voyage = changeMergeResult(request, work -> commitWork(request, work));
            commitWork(request, () -> request.manager().merge(voyage));
        });
        assertSlots(0, 1, 0, 0);
        assertEquals("booked", plainTemplate.queryForObject("SELECT status FROM voyages WHERE id = 1", String.class));
    }

    @Test
    void mergeOfAResultThatALaterInnerTransactionHasOutdatedIsRefused() throws Throwable {
        runJpaRequest(request -> {
            Voyage voyage = changeMergeResult(request, work -> commitWork(request, work));
            commitWork(request, () -> commitWork(request, () -> request.findVoyage(1).slots++));
            assertRefused("Voyage.slots", () -> commitWork(request, () -> request.manager().merge(voyage)));
        });
        assertSlots(0, 2, 0, 0);
    }

    @Test
    void knownBugMergeOfTheCurrentResultOfAnInnerBookingIsRefused() throws Throwable {
        runJpaRequest(request -> {
            Voyage voyage = changeMergeResult(request, work -> bookSlot(request, work));
            expectFalseRefusal("save-of-current-result-is-refused", "Voyage.slots",
                    () -> commitWork(request, () -> request.manager().merge(voyage)));
        });
        assertSlots(1, 1, 0, 0);
    }

    /** Each transaction reads every tracked state, so their count stands for the time of one step. */
    @Test
    void knownBugEachInnerMergeOfOneEntityAddsATrackedState() throws Throwable {
        int mergeCount = 40;
        runJpaRequest(request -> {
            Voyage voyage = request.findVoyage(1);
            request.runReadOnlyTransaction(() -> {
                for (int index = 0; index < mergeCount; index++) {
                    commitWork(request, () -> request.getCurrentManager().merge(voyage));
                }
            });
            int stateCount = BoundEntityManagers.listAllHolders().stream()
                    .mapToInt(holder -> DetachedEntities.getInstance(holder).listStates().size()).sum();
            assertThrows(AssertionError.class, () -> assertTrue(stateCount < mergeCount),
                    "journal/bugs/inner-save-loop-is-quadratic.md appears to be fixed");
        });
    }
}
