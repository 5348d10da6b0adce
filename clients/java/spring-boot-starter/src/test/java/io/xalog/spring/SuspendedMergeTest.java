package io.xalog.spring;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.xalog.spring.JpaConfigurations.Leg;
import io.xalog.spring.JpaConfigurations.Route;
import io.xalog.spring.JpaConfigurations.Shipment;
import io.xalog.spring.JpaConfigurations.Voyage;
import jakarta.persistence.EntityManager;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.hibernate.LazyInitializationException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.transaction.UnexpectedRollbackException;

/** An inner transaction's merge and a suspended EntityManager never both write one change. */
class SuspendedMergeTest extends EntityFixture {
    @BeforeEach
    void resetTables() {
        plainTemplate.execute(Route.SCHEMA_SQL);
    }

    private static void assertMergeRefused(Request request, String property, Runnable outerWork) {
        assertRefused(property + ", in an entity that the suspended outer transaction manages and would write again;"
                + " load the entity inside the inner transaction, or join the outer one",
                () -> commitWork(request, outerWork));
    }

    private void bookAndMergeVoyage(Request request, Voyage voyage) {
        bookSlot(request, () -> {
            voyage.slots++;
            request.getCurrentManager().merge(voyage);
        });
    }

    private void updateOnAnotherThread(String sql) {
        CompletableFuture.runAsync(() -> plainTemplate.update(sql)).join();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void knownBugResultOfAnInnerMergeLacksItsCascadingCollection(boolean isDetached) throws Throwable {
        runJpaRequest(request -> {
            Route route = request.manager().find(Route.class, 1);
            if (isDetached) {
                request.rollBackTransaction();
            }
            AtomicReference<Route> copy = new AtomicReference<>();
            request.runReadOnlyTransaction(
                    () -> commitWork(request, () -> copy.set(request.getCurrentManager().merge(route))));
            assertThrows(LazyInitializationException.class,
                    () -> assertEquals(List.of(5), copy.get().legs.stream().map(leg -> leg.distance).toList()),
                    "journal/bugs/inner-save-result-lacks-collection.md appears to be fixed");
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"lazy addition", "removal", "cascaded update", "replaced value"})
    void innerMergeOfAChangedCollectionIsRefused(String change) throws Throwable {
        String property = switch (change) {
            case "cascaded update" -> "Leg.distance";
            case "replaced value" -> "Route.tags";
            default -> "Route.legs";
        };
        runJpaRequest(request -> {
            Route route = request.manager().find(Route.class, 1);
            assertMergeRefused(request, property, () -> bookSlot(request, () -> {
                switch (change) {
                    case "lazy addition" -> {
                        Leg leg = new Leg();
                        leg.route = route;
                        route.legs.add(leg);
                    }
                    case "removal" -> route.legs.remove(0);
                    case "cascaded update" -> route.legs.get(0).distance++;
                    default -> {
                        route.tags.remove("open");
                        route.tags.add("booked");
                    }
                }
                request.getCurrentManager().merge(route);
            }));
        });
        assertEquals(List.of(5), plainTemplate.queryForList("SELECT distance FROM legs", Integer.class));
        assertEquals(List.of("direct", "open"),
                plainTemplate.queryForList("SELECT tags FROM tags ORDER BY tags", String.class));
        assertSlots(0, 0, 0, 0);
    }

    @Test
    void innerMergeIsRefusedBeforeTheOuterTransactionRestoresTheOldValue() throws Throwable {
        runJpaRequest(request -> {
            Voyage voyage = request.findVoyage(1);
            assertMergeRefused(request, "Voyage.slots", () -> {
                bookAndMergeVoyage(request, voyage);
                voyage.slots--;
            });
        });
        assertSlots(0, 0, 0, 0);
    }

    @Test
    void innerMergeIsRefusedBeforeTheOuterFlushUndoesAnotherUpdate() throws Throwable {
        runJpaRequest(request -> {
            Voyage voyage = request.findVoyage(1);
            assertMergeRefused(request, "Voyage.slots", () -> {
                bookAndMergeVoyage(request, voyage);
                updateOnAnotherThread("UPDATE voyages SET slots = slots + 1 WHERE id = 1");
            });
        });
        assertSlots(0, 0, 0, 0);
    }

    @Test
    void innerMergeOfAnEarlierChangeIsRefusedWithoutXalogOrOpenInView() {
        Request request = new Request(jpaContext, null);
        assertMergeRefused(request, "Voyage.slots", () -> {
            Voyage voyage = request.findVoyage(1);
            voyage.slots++;
            commitWork(request, () -> request.getCurrentManager().merge(voyage));
        });
        assertSlots(0, 0, 0, 0);
    }

    @Test
    void innerTransactionMayMergeAnUnchangedEntity() throws Throwable {
        runJpaRequest(request -> {
            Shipment shipment = request.manager().find(Shipment.class, 1);
            Route route = request.manager().find(Route.class, 1);
            assertEquals(3, route.legs.size() + route.tags.size());
            commitWork(request, () -> bookSlot(request, () -> {
                request.getCurrentManager().merge(route);
                request.getCurrentManager().merge(shipment).weight++;
            }));
        });
        assertEquals(1, plainTemplate.queryForObject("SELECT weight FROM shipments", Integer.class));
        assertSlots(1, 0, 0, 0);
    }

    @Test
    void refreshOfAMergedCopyDoesNotHideAConcurrentUpdate() throws Throwable {
        runJpaRequest(request -> {
            Shipment shipment = request.manager().find(Shipment.class, 1);
            assertThrows(UnexpectedRollbackException.class, () -> commitWork(request, () -> {
                bookSlot(request, () -> {
                    EntityManager manager = request.getCurrentManager();
                    Shipment copy = manager.merge(shipment);
                    updateOnAnotherThread("UPDATE shipments SET weight = 2, version = version + 1");
                    manager.refresh(copy);
                });
                shipment.address.city = "Kiel";
            }));
        });
        assertEquals(2, plainTemplate.queryForObject("SELECT weight FROM shipments", Integer.class));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cancellationAfterAMergeInsideAReadOnlyTransactionNeedsARefresh(boolean isRefreshed) throws Throwable {
        runJpaRequest(request -> {
            Voyage voyage = request.findVoyage(1);
            request.runReadOnlyTransaction(() -> bookAndMergeVoyage(request, voyage));
            if (isRefreshed) {
                request.manager().refresh(voyage);
                commitWork(request, () -> voyage.slots--);
            } else {
                assertRefused("Voyage.slots", () -> commitWork(request, () -> voyage.slots--));
            }
        });
        assertSlots(1, isRefreshed ? 0 : 1, 0, 0);
    }

    @Test
    void knownBugMergeInsideAReadOnlyTransactionFailsTheNextWritingOne() throws Throwable {
        runJpaRequest(request -> {
            Voyage voyage = request.findVoyage(1);
            request.runReadOnlyTransaction(() -> bookAndMergeVoyage(request, voyage));
            assertThrows(UnexpectedRollbackException.class,
                    () -> commitWork(request, () -> request.findVoyage(2).slots++),
                    "journal/bugs/merged-versioned-entity-fails-outer-commit.md appears to be fixed");
        });
    }
}
