package io.xalog.spring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.xalog.spring.JpaConfigurations.Shipment;
import io.xalog.spring.JpaConfigurations.Voyage;
import java.util.concurrent.CompletableFuture;
import org.hibernate.Hibernate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.ThrowingConsumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/** An inner transaction updates its own copy of a row, of which the request has another instance. */
class InnerUpdateTest extends EntityFixture {
    /** Writes to a key whose lock no inner booking needs. */
    private void runOuterBooking(Request request, Runnable work) {
        commitWork(request, () -> {
            jpaContext.getBean(XalogNodes.class).getSession("billing")
                    .increment((sailing + "/outer").getBytes(UTF_8), 1);
            work.run();
        });
    }

    private void bookCopy(Request request) {
        bookSlot(request, () -> request.findVoyage(1).slots++);
    }

    private void bookCopyAfterLazyLoad(Request request, Voyage proxy) {
        bookSlot(request, () -> {
            Hibernate.initialize(proxy);
            request.findVoyage(1).slots++;
        });
    }

    private static void registerCompletionHook(Runnable hook) {
        TransactionSynchronizationManager.registerSynchronization(new TransactionSynchronization() {
            @Override
            public void beforeCompletion() {
                hook.run();
            }
        });
    }

    private void bookWithCompletionHook(Request request) {
        runOuterBooking(request, () -> {
            request.findVoyage(1).slots++;
            registerCompletionHook(() -> bookCopy(request));
        });
    }

    private static void incrementSlots(Voyage proxy) {
        Hibernate.unproxy(proxy, Voyage.class).slots++;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void entityThatTheInnerTransactionLoadsLazilyBecomesOutdated(boolean isInLaterTransaction) throws Throwable {
        runJpaRequest(request -> {
            Voyage proxy = request.manager().getReference(Voyage.class, 1);
            if (isInLaterTransaction) {
                commitWork(request, () -> bookCopyAfterLazyLoad(request, proxy));
            }
            assertRefused("Voyage.slots", () -> runOuterBooking(request, () -> {
                if (!isInLaterTransaction) {
                    bookCopyAfterLazyLoad(request, proxy);
                }
                incrementSlots(proxy);
            }));
        });
        assertSlots(1, 1, 0, 0);
    }

    @Test
    void entityThatIsLoadedLazilyAfterTheInnerFlushIsCurrent() throws Throwable {
        runJpaRequest(request -> {
            Voyage proxy = request.manager().getReference(Voyage.class, 1);
            commitWork(request, () -> {
                bookSlot(request, () -> {
                    request.findVoyage(1).slots++;
                    request.getCurrentManager().flush();
                    Hibernate.initialize(proxy);
                });
                incrementSlots(proxy);
            });
        });
        assertSlots(1, 2, 0, 0);
    }

    @Test
    void innerChangeToAValueThatAMergeSharesIsRefused() throws Throwable {
        runJpaRequest(request -> {
            Shipment shipment = request.manager().find(Shipment.class, 1);
            assertRefused("Shipment.seal", () -> commitWork(request,
                    () -> commitWork(request, () -> request.getCurrentManager().merge(shipment).seal[0]++)));
        });
        assertEquals(0, plainTemplate.queryForObject("SELECT version FROM shipments", Integer.class));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void innerUpdateDoesNotSaveTheChangeOfAnOuterBooking(boolean isDetached) throws Throwable {
        runJpaRequest(request -> {
            Voyage voyage = request.findVoyage(1);
            Runnable booking = () -> assertRefused("Voyage.slots", () -> runOuterBooking(request, () -> {
                voyage.slots++;
                bookCopy(request);
            }));
            if (isDetached) {
                request.rollBackTransaction();
                booking.run();
            } else {
                request.runReadOnlyTransaction(booking);
            }
        });
        assertSlots(1, 1, 0, 0);
    }

    @Test
    void outerFlushDoesNotOverwriteTheBookingOfACompletionHook() throws Throwable {
        runJpaRequest(request -> assertRefused("Voyage.slots", () -> bookWithCompletionHook(request)));
        assertSlots(1, 1, 0, 0);
    }

    @Test
    void changeOfAFailedBookingInACompletionHookIsNotCommitted() throws Throwable {
        runJpaRequest(request -> {
            Voyage voyage = request.findVoyage(1);
            assertRefused("Voyage.slots", () -> commitWork(request, () -> registerCompletionHook(
                    () -> assertThrows(RuntimeException.class, () -> bookSlot(request, () -> {
                        voyage.slots++;
                        throw new IllegalArgumentException("the booking failed");
                    })))));
        });
        assertSlots(0, 0, 0, 0);
    }

    @Test
    void outerFlushDoesNotOverwriteTheBookingOfACompletionHookWithoutOpenInView() {
        assertRefused("Voyage.slots", () -> bookWithCompletionHook(new Request(jpaContext, null)));
        assertSlots(1, 1, 0, 0);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void transactionInACompletionHookKeepsTheOuterChange(boolean isOpenInView, boolean isBooking) throws Throwable {
        ThrowingConsumer<Request> controller = request -> runOuterBooking(request, () -> {
            request.findVoyage(1).slots++;
            Runnable update = () -> request.findVoyage(2).slots++;
            registerCompletionHook(isBooking ? () -> bookSlot(request, update) : () -> commitWork(request, update));
        });
        if (isOpenInView) {
            runJpaRequest(controller);
        } else {
            controller.accept(new Request(jpaContext, null));
        }
        assertSlots(isBooking ? 1 : 0, 1, 1, 0);
    }

    private void mergeAfterConcurrentUpdate(Request request, Object entity, String sql) {
        CompletableFuture.runAsync(() -> plainTemplate.update(sql)).join();
        commitWork(request, () -> commitWork(request, () -> request.getCurrentManager().merge(entity)));
    }

    @Test
    void innerMergeOfAnUnchangedEntityKeepsAConcurrentUpdate() throws Throwable {
        runJpaRequest(request -> assertRefused("Voyage.slots", () -> mergeAfterConcurrentUpdate(
                request, request.findVoyage(1), "UPDATE voyages SET slots = 1 WHERE id = 1")));
        assertSlots(0, 1, 0, 0);
    }

    @Test
    void knownBugInnerMergeOfAnUnchangedEntityKeepsAConcurrentUpdateOfAnEmbeddedValue() throws Throwable {
        runJpaRequest(request -> {
            Shipment shipment = request.manager().find(Shipment.class, 1);
            assertThrows(AssertionError.class, () -> assertRefused("Shipment.address",
                    () -> mergeAfterConcurrentUpdate(request, shipment, "UPDATE shipments SET city = 'Kiel'")),
                    "journal/bugs/unchanged-inner-save-undoes-other-booking.md appears to be fixed");
        });
    }
}
