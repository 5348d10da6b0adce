package io.xalog.spring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.spring.JpaConfigurations.BookingRow;
import io.xalog.spring.JpaConfigurations.Shipment;
import jakarta.persistence.OptimisticLockException;
import jakarta.transaction.RollbackException;
import jakarta.transaction.Status;
import jakarta.transaction.TransactionManager;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.transaction.IllegalTransactionStateException;
import org.springframework.transaction.TransactionException;
import org.springframework.transaction.UnexpectedRollbackException;
import org.springframework.transaction.annotation.Propagation;
import org.springframework.transaction.jta.JtaTransactionManager;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.transaction.support.TransactionTemplate;

/** Synchronizations that call transactional methods while their own transaction completes. */
class CompletionHookTest extends EntityFixture {
    private TransactionManager getJtaManager() {
        return jpaContext.getBean(JtaTransactionManager.class).getTransactionManager();
    }

    @AfterEach
    void rollBackOpenTransaction() throws Exception {
        if (getJtaManager().getStatus() != Status.STATUS_NO_TRANSACTION) {
            getJtaManager().rollback();
        }
    }

    /** Joins the thread's transaction, if it has one. */
    private void bookWithEntity(Request request) {
        request.createTemplate().executeWithoutResult(status -> {
            XalogNodes nodes = jpaContext.getBean(XalogNodes.class);
            nodes.getSession("inventory").increment(sailing.getBytes(UTF_8), -1);
            nodes.getSession("billing").increment(sailing.getBytes(UTF_8), 100);
            request.findRow().markBooked();
        });
    }

    private static void failInnerCommit(Request request) {
        commitWork(request, request::rollBackTransaction);
    }

    private void assertBookingFails(Request request, Class<? extends TransactionException> expectedType,
            Runnable beforeCommitHook, Runnable afterCompletionHook) {
        assertThrows(expectedType, () -> request.createTemplate().executeWithoutResult(status -> {
            bookWithEntity(request);
            TransactionSynchronizationManager.registerSynchronization(new TransactionSynchronization() {
                @Override
                public void beforeCommit(boolean isReadOnly) {
                    beforeCommitHook.run();
                }

                @Override
                public void afterCompletion(int completionStatus) {
                    afterCompletionHook.run();
                }
            });
        }));
    }

    private void assertNextBookingCommits(Request request) throws Exception {
        assertEquals(Status.STATUS_NO_TRANSACTION, getJtaManager().getStatus());
        assertOutcome(0, "new");
        bookWithEntity(request);
        assertOutcome(1, "booked");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void innerRollbackInBeforeCommitRollsBackTheTransaction(boolean isOpenInView) throws Throwable {
        runController(isOpenInView, request -> {
            assertBookingFails(request, UnexpectedRollbackException.class, () -> failInnerCommit(request), () -> { });
            assertNextBookingCommits(request);
        });
    }

    @Test
    void otherTransactionExceptionInBeforeCommitRollsBackTheTransaction() throws Throwable {
        runJpaRequest(request -> {
            TransactionTemplate template = request.createTemplate();
            template.setPropagationBehavior(Propagation.NEVER.value());
            assertBookingFails(request, IllegalTransactionStateException.class,
                    () -> template.executeWithoutResult(status -> { }), () -> { });
            assertNextBookingCommits(request);
        });
    }

    @Test
    void afterCompletionHookDoesNotJoinTheFailedTransaction() throws Throwable {
        runJpaRequest(request -> assertBookingFails(request, UnexpectedRollbackException.class,
                () -> failInnerCommit(request), () -> request.createTemplate().executeWithoutResult(status -> jpaContext
                        .getBean(XalogNodes.class).getSession("billing").increment(sailing.getBytes(UTF_8), 7))));
        assertEquals(Status.STATUS_NO_TRANSACTION, getJtaManager().getStatus());
        assertEquals(List.of(1L, 7L), readCounters(sailing));
    }

    @Test
    void failedHookOfAnInnerTransactionLeavesTheOuterOneActive() throws Throwable {
        runJpaRequest(request -> request.createTemplate().executeWithoutResult(status -> {
            assertThrows(UnexpectedRollbackException.class, () -> commitWork(request,
                    () -> TransactionSynchronizationManager.registerSynchronization(new TransactionSynchronization() {
                        @Override
                        public void beforeCommit(boolean isReadOnly) {
                            failInnerCommit(request);
                        }
                    })));
            bookWithEntity(request);
        }));
        assertOutcome(1, "booked");
    }

    @Test
    void outdatedVersionAtTheCommitRollsBackTheBooking() throws Throwable {
        runJpaRequest(request -> {
            Shipment shipment = request.manager().find(Shipment.class, 1);
            plainTemplate.update("UPDATE shipments SET version = 1");
            assertTrue(assertThrows(UnexpectedRollbackException.class, () -> bookSlot(request, () -> shipment.weight++))
                    .contains(OptimisticLockException.class));
        });
        assertOutcome(0, "new");
    }

    private void bookInBeforeCompletion(Request request) {
        request.runReadOnlyTransaction(
                () -> TransactionSynchronizationManager.registerSynchronization(new TransactionSynchronization() {
                    @Override
                    public void beforeCompletion() {
                        bookWithEntity(request);
                    }
                }));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bookingInBeforeCompletionOfAReadOnlyTransactionIsRefused(boolean isOpenInView) throws Throwable {
        runController(isOpenInView, request ->
                assertRefused("readOnly = true has written to xalog", () -> bookInBeforeCompletion(request)));
        assertOutcome(0, "new");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bookingInBeforeCompletionOfAReadOnlyParticipantIsRefused(boolean isOpenInView) throws Throwable {
        runController(isOpenInView, request -> {
            getJtaManager().begin();
            bookInBeforeCompletion(request);
            assertThrows(RollbackException.class, getJtaManager()::commit);
        });
        assertOutcome(0, "new");
    }

    /** Spring releases the EntityManager before it calls the hook. */
    private void bookEarlierEntityInBeforeCompletion(Request request) {
        request.runReadOnlyTransaction(() -> {
            BookingRow row = request.findRow();
            TransactionSynchronizationManager.registerSynchronization(new TransactionSynchronization() {
                @Override
                public void beforeCompletion() {
                    jpaContext.getBean(XalogNodes.class).getSession("inventory").increment(sailing.getBytes(UTF_8), -1);
                    row.markBooked();
                }
            });
        });
    }

    @Test
    void bookingAfterTheReleaseOfAReadOnlyEntityManagerIsRefused() throws Throwable {
        runController(false, request -> assertRefused("readOnly = true has written to xalog",
                () -> bookEarlierEntityInBeforeCompletion(request)));
        assertOutcome(0, "new");
    }
}
