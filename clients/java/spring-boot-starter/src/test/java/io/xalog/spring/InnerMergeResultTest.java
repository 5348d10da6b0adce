package io.xalog.spring;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.spring.JpaConfigurations.Voyage;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** Correct programs without a write to a store, for which the starter tracks the results of inner merges. */
class InnerMergeResultTest extends EntityFixture {
    @Test
    void knownBugMergeOfTheCurrentResultOfAnInnerMergeIsRefused() throws Throwable {
        runJpaRequest(request -> {
            AtomicReference<Voyage> voyage = new AtomicReference<>(request.findVoyage(1));
            commitWork(request,
                    () -> commitWork(request, () -> voyage.updateAndGet(request.getCurrentManager()::merge).slots++));
            voyage.get().status = "booked";
            expectFalseRefusal("save-of-current-result-is-refused", "Voyage.slots",
                    () -> commitWork(request, () -> request.manager().merge(voyage.get())));
        });
        assertSlots(0, 1, 0, 0);
    }

    @Test
    void knownBugMergeOfTheResultOfAnInnerMergeUndoesAConcurrentUpdate() throws Throwable {
        runJpaRequest(request -> {
            AtomicReference<Voyage> voyage = new AtomicReference<>(request.findVoyage(1));
            commitWork(request,
                    () -> commitWork(request, () -> voyage.updateAndGet(request.getCurrentManager()::merge)));
            CompletableFuture.runAsync(() -> plainTemplate.update("UPDATE voyages SET slots = 1 WHERE id = 1")).join();
            voyage.get().status = "booked";
            commitWork(request, () -> request.manager().merge(voyage.get()));
        });
        int slotCount = plainTemplate.queryForObject("SELECT slots FROM voyages WHERE id = 1", int.class);
        assertThrows(AssertionError.class, () -> assertEquals(1, slotCount),
                "journal/bugs/save-of-inner-result-undoes-booking.md appears to be fixed");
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
