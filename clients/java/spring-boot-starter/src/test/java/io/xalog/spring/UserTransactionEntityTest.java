package io.xalog.spring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.spring.JpaConfigurations.Voyage;
import jakarta.persistence.EntityManagerFactory;
import jakarta.transaction.RollbackException;
import jakarta.transaction.Status;
import jakarta.transaction.Transaction;
import jakarta.transaction.TransactionManager;
import jakarta.transaction.UserTransaction;
import java.util.ArrayList;
import java.util.List;
import org.hibernate.Session;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.opentest4j.AssertionFailedError;
import org.springframework.core.NestedExceptionUtils;
import org.springframework.orm.jpa.SharedEntityManagerCreator;
import org.springframework.transaction.jta.JtaTransactionManager;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.util.Assert;

/** Inside a transaction that UserTransaction began, a booking must commit in both xalog and PostgreSQL, or neither. */
class UserTransactionEntityTest extends EntityFixture {
    private static final String REFUSAL_TEXT = "in an EntityManager that it does not flush";

    private UserTransaction getUserTransaction() {
        return jpaContext.getBean(JtaTransactionManager.class).getUserTransaction();
    }

    @AfterEach
    void rollBackOpenTransaction() throws Exception {
        if (getUserTransaction().getStatus() != Status.STATUS_NO_TRANSACTION) {
            getUserTransaction().rollback();
        }
    }

    private void decrementSlots(String nodeName) {
        jpaContext.getBean(XalogNodes.class).getSession(nodeName).increment(sailing.getBytes(UTF_8), -1);
    }

    private void bookVoyage(Request request) {
        bookVoyage(request, "inventory");
    }

    /** Decrements the free slots in xalog and increments Voyage.slots, with the propagation REQUIRED. */
    private void bookVoyage(Request request, String nodeName) {
        request.createTemplate().executeWithoutResult(status -> {
            request.findVoyage(1).slots++;
            decrementSlots(nodeName);
        });
    }

    private long readStoreBookingCount() {
        return 1 - readCounters(sailing).get(0);
    }

    private long readDatabaseBookingCount() {
        return plainTemplate.queryForObject("SELECT slots FROM voyages WHERE id = 1", Long.class);
    }

    private void assertBookingCount(long expectedCount) {
        assertEquals(List.of(expectedCount, expectedCount),
                List.of(readStoreBookingCount(), readDatabaseBookingCount()));
    }

    private void assertCommitIsRefused() {
        assertCommitIsRefused(REFUSAL_TEXT);
    }

    private void assertCommitIsRefused(String expectedText) {
        Throwable cause = NestedExceptionUtils.getMostSpecificCause(
                assertThrows(RollbackException.class, getUserTransaction()::commit));
        assertTrue(cause.getMessage().contains(expectedText), cause::getMessage);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void joinedBookingsCommitTheirEntityChanges(boolean isOpenInView) throws Throwable {
        runController(isOpenInView, request -> {
            getUserTransaction().begin();
            bookVoyage(request);
            bookVoyage(request);
            getUserTransaction().commit();
        });
        assertBookingCount(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"find", "query", "no scope"})
    void scopesWithoutASessionCommitTheirEntityChanges(String access) throws Throwable {
        runController(false, request -> {
            getUserTransaction().begin();
            for (int index = 0; index < 2; index++) {
                if (access.equals("no scope")) {
                    SharedEntityManagerCreator.createSharedEntityManager(jpaContext.getBean(EntityManagerFactory.class))
                            .find(Voyage.class, 1).slots++;
                } else {
                    request.createTemplate().executeWithoutResult(
                            status -> (access.equals("find") ? request.findVoyage(1) : request.queryVoyage(1)).slots++);
                }
                decrementSlots("inventory");
            }
            getUserTransaction().commit();
        });
        assertBookingCount(2);
    }

    /** Hibernate fires no event before such a load. */
    @Test
    void multiLoadOfARowThatAnEarlierScopeHasChangedIsRefused() throws Throwable {
        runController(false, request -> {
            getUserTransaction().begin();
            request.createTemplate().executeWithoutResult(status -> request.findVoyage(1).slots++);
            assertRefused("an earlier EntityManager", () -> request.createTemplate().executeWithoutResult(
                    status -> request.getCurrentManager().unwrap(Session.class).byMultipleIds(Voyage.class)
                            .multiLoad(1)));
            assertThrows(RollbackException.class, getUserTransaction()::commit);
        });
        assertBookingCount(0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"refusal", "exception", "exception after a flush", "exception after a load and a flush"})
    void outerTransactionDoesNotCommitTheChangeOfAFailedInnerBooking(String failure) throws Throwable {
        runJpaRequest(request -> {
            getUserTransaction().begin();
            request.createTemplate().executeWithoutResult(
                    status -> request.findVoyage(failure.contains("load") ? 2 : 1));
            assertThrows(RuntimeException.class, () -> commitWork(request, () -> {
                bookVoyage(request);
                if (failure.endsWith("flush")) {
                    request.manager().flush();
                }
                Assert.state(failure.equals("refusal"), "the booking fails");
            }));
            assertCommitIsRefused("an inner transaction has failed");
        });
        assertBookingCount(0);
    }

    @Test
    void laterInnerTransactionDoesNotCommitTheChangeOfAFailedBooking() throws Throwable {
        runJpaRequest(request -> {
            getUserTransaction().begin();
            request.createTemplate().executeWithoutResult(status -> request.findVoyage(1));
            assertRefused(REFUSAL_TEXT, () -> commitWork(request, () -> bookVoyage(request)));
            assertRefused("has flushed", () -> commitWork(request, () -> request.queryVoyage(1)));
            getUserTransaction().rollback();
        });
        assertBookingCount(0);
    }

    @Test
    void outerChangeCommitsAfterAnInnerFailureWithoutEntities() throws Throwable {
        runJpaRequest(request -> {
            getUserTransaction().begin();
            request.createTemplate().executeWithoutResult(status -> request.findVoyage(1).slots++);
            assertThrows(IllegalStateException.class, () -> commitWork(request, () -> {
                throw new IllegalStateException("the inner transaction fails");
            }));
            getUserTransaction().commit();
        });
        assertEquals(1, readDatabaseBookingCount());
    }

    @Test
    void knownBugInnerFailureWithoutEntitiesRefusesTheOuterBooking() throws Throwable {
        runJpaRequest(request -> {
            getUserTransaction().begin();
            bookVoyage(request);
            tryInnerWork(request, () -> {
                throw new IllegalStateException("the inner transaction fails");
            });
            expectFailure("inner-failure-refuses-outer-booking",
                    () -> assertDoesNotThrow(getUserTransaction()::commit));
        });
        assertBookingCount(0);
    }

    @Test
    void knownBugInnerFlushCommitsTheInsertOfAnOuterBooking() throws Throwable {
        runJpaRequest(request -> {
            getUserTransaction().begin();
            request.createTemplate().executeWithoutResult(status -> {
                Voyage voyage = new Voyage();
                voyage.id = 4;
                request.manager().persist(voyage);
                decrementSlots("billing");
            });
            tryInnerWork(request, () -> bookAndFlush(request));
            getUserTransaction().rollback();
        });
        long rowCount = plainTemplate.queryForObject("SELECT count(*) FROM voyages WHERE id = 4", Long.class);
        expectFailure("inner-flush-commits-outer-insert", () -> assertEquals(0, rowCount));
    }

    @Test
    void knownBugInnerBookingCommitsTheFlushedChangeOfAFailedOne() throws Throwable {
        runJpaRequest(request -> {
            getUserTransaction().begin();
            request.createTemplate().executeWithoutResult(status -> request.findVoyage(2));
            tryInnerWork(request, () -> {
                bookAndFlush(request);
                throw new IllegalStateException("the first booking fails");
            });
            tryInnerWork(request, () -> bookAndFlush(request));
            getUserTransaction().rollback();
        });
        expectFailure("inner-booking-commits-failed-change", () -> assertBookingCount(readStoreBookingCount()));
    }

    @Test
    void knownBugOpenStreamSendsAnInnerFlushToTheOuterConnection() throws Throwable {
        runJpaRequest(request -> {
            getUserTransaction().begin();
            request.createTemplate().executeWithoutResult(status -> request.manager()
                    .createQuery("FROM Voyage WHERE id = 2", Voyage.class).getResultStream().toList());
            tryInnerWork(request, () -> bookAndFlush(request));
            getUserTransaction().rollback();
        });
        expectFailure("open-stream-redirects-inner-flush", () -> assertBookingCount(readStoreBookingCount()));
    }

    private static void expectFailure(String bugName, Executable assertion) {
        assertThrows(AssertionFailedError.class, assertion, "journal/bugs/" + bugName + ".md appears to be fixed");
    }

    private void bookAndFlush(Request request) {
        bookVoyage(request);
        request.manager().flush();
    }

    private static void tryInnerWork(Request request, Runnable work) {
        try {
            commitWork(request, work);
        } catch (RuntimeException failure) {
            // A refusal is a correct result too, so the caller checks only the stored values.
        }
    }

    @Test
    void innerBookingWithTheOuterEntityManagerIsRefused() throws Throwable {
        runJpaRequest(request -> {
            getUserTransaction().begin();
            request.manager().joinTransaction();
            request.findVoyage(1);
            assertRefused(REFUSAL_TEXT, () -> commitWork(request, () -> bookVoyage(request)));
            getUserTransaction().rollback();
        });
        assertBookingCount(0);
    }

    @Test
    void innerBookingBesideAnUnflushedOuterChangeIsRefused() throws Throwable {
        runJpaRequest(request -> {
            getUserTransaction().begin();
            request.createTemplate().executeWithoutResult(status -> {
                bookVoyage(request);
                assertRefused(REFUSAL_TEXT, () -> commitWork(request, () -> bookVoyage(request, "billing")));
            });
            assertThrows(RollbackException.class, getUserTransaction()::commit);
        });
        assertBookingCount(0);
        assertEquals(0, readCounters(sailing).get(1));
    }

    @Test
    void innerBookingBesideTheClosedEntityManagerOfAnOuterScopeIsRefused() throws Throwable {
        runController(false, request -> {
            getUserTransaction().begin();
            request.createTemplate().executeWithoutResult(status -> request.findVoyage(1).slots = 7);
            assertRefused(REFUSAL_TEXT, () -> commitWork(request, () -> bookVoyage(request)));
            getUserTransaction().rollback();
        });
        assertBookingCount(0);
    }

    @Test
    void innerTransactionThatFlushesAnOuterBookingIsRefused() throws Throwable {
        runJpaRequest(request -> {
            getUserTransaction().begin();
            bookVoyage(request);
            assertRefused("has flushed", () -> commitWork(request, () -> request.queryVoyage(1)));
            getUserTransaction().rollback();
        });
        assertBookingCount(0);
    }

    @Test
    void innerTransactionWithoutAFlushLeavesTheOuterBookingIntact() throws Throwable {
        runJpaRequest(request -> {
            getUserTransaction().begin();
            bookVoyage(request);
            commitWork(request, request::findRow);
            getUserTransaction().commit();
        });
        assertBookingCount(1);
    }

    @Test
    void bookingInsideATransactionThatJtaSuspendedIsRefused() throws Throwable {
        TransactionManager manager = jpaContext.getBean(JtaTransactionManager.class).getTransactionManager();
        runJpaRequest(request -> request.rollBackTransaction(() -> assertDoesNotThrow(() -> {
            Transaction outer = manager.suspend();
            try {
                manager.begin();
                bookVoyage(request);
                assertCommitIsRefused();
            } finally {
                manager.resume(outer);
            }
        })));
        assertBookingCount(0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void innerBookingBesideUnchangedOuterEntitiesCommits(boolean isOpenInView) throws Throwable {
        runController(isOpenInView, request -> {
            getUserTransaction().begin();
            request.createTemplate().executeWithoutResult(status -> {
                request.findVoyage(1);
                commitWork(request, () -> bookVoyage(request));
            });
            getUserTransaction().rollback();
        });
        assertBookingCount(1);
    }

    @Test
    void bookingAfterAReadOnlyScopeIsRefused() throws Throwable {
        runJpaRequest(request -> {
            getUserTransaction().begin();
            request.runReadOnlyTransaction(() -> request.findVoyage(1));
            bookVoyage(request);
            assertCommitIsRefused();
        });
        assertBookingCount(0);
    }

    @Test
    void removalAfterAReadOnlyScopeIsRefused() throws Throwable {
        runJpaRequest(request -> {
            getUserTransaction().begin();
            request.runReadOnlyTransaction(() -> request.manager().remove(request.findRow()));
            decrementSlots("inventory");
            assertCommitIsRefused();
        });
        assertOutcome(0, "new");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bookingInAReadOnlyScopeAfterTheEnlistmentIsRefused(boolean isOpenInView) throws Throwable {
        runController(isOpenInView, request -> {
            getUserTransaction().begin();
            jpaContext.getBean(XalogNodes.class).getSession("inventory");
            request.runReadOnlyTransaction(() -> bookVoyage(request));
            assertCommitIsRefused();
        });
        assertBookingCount(0);
    }

    @Test
    void bookingThatMergesTheEntityOfAReadOnlyScopeCommits() throws Throwable {
        runController(false, request -> {
            getUserTransaction().begin();
            List<Voyage> voyages = new ArrayList<>();
            request.runReadOnlyTransaction(() -> voyages.add(request.findVoyage(1)));
            voyages.get(0).slots++;
            request.createTemplate().executeWithoutResult(status -> request.getCurrentManager().merge(voyages.get(0)));
            decrementSlots("inventory");
            getUserTransaction().commit();
        });
        assertBookingCount(1);
    }

    /** Spring clears its read-only flag only after the hook. */
    private void runAfterReadOnlyTransaction(Request request, Executable hook) {
        request.runReadOnlyTransaction(() -> {
            request.findVoyage(1);
            TransactionSynchronizationManager.registerSynchronization(new TransactionSynchronization() {
                @Override
                public void afterCompletion(int status) {
                    assertDoesNotThrow(hook);
                }
            });
        });
    }

    @Test
    void bookingInTheCompletionHookOfAReadOnlyTransactionCommits() throws Throwable {
        runJpaRequest(request -> runAfterReadOnlyTransaction(request, () -> {
            getUserTransaction().begin();
            decrementSlots("inventory");
            request.findVoyage(1).slots++;
            getUserTransaction().commit();
        }));
        assertBookingCount(1);
    }
}
