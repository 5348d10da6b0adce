package io.xalog.spring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import jakarta.transaction.Status;
import jakarta.transaction.UserTransaction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.springframework.transaction.jta.JtaTransactionManager;

/** Inside a transaction that UserTransaction began, a booking must commit in both xalog and PostgreSQL, or neither. */
class UserTransactionEntityTest extends EntityFixture {
    private UserTransaction getUserTransaction() {
        return jpaContext.getBean(JtaTransactionManager.class).getUserTransaction();
    }

    @AfterEach
    void rollBackOpenTransaction() throws Exception {
        if (getUserTransaction().getStatus() != Status.STATUS_NO_TRANSACTION) {
            getUserTransaction().rollback();
        }
    }

    /** Decrements the free slots in xalog and increments Voyage.slots, with the propagation REQUIRED. */
    private void bookVoyage(Request request) {
        request.createTemplate().executeWithoutResult(status -> {
            request.findVoyage(1).slots++;
            jpaContext.getBean(XalogNodes.class).getSession("inventory").increment(sailing.getBytes(UTF_8), -1);
        });
    }

    private long readStoreBookingCount() {
        return 1 - readCounters(sailing).get(0);
    }

    private long readDatabaseBookingCount() {
        return plainTemplate.queryForObject("SELECT slots FROM voyages WHERE id = 1", Long.class);
    }

    private void assertKnownMismatch(String bugName) {
        long storeCount = readStoreBookingCount();
        long databaseCount = readDatabaseBookingCount();
        assertThrows(AssertionError.class, () -> assertEquals(storeCount, databaseCount),
                "journal/bugs/" + bugName + ".md appears to be fixed");
    }

    @Test
    void joinedBookingCommitsItsEntityChange() throws Throwable {
        runJpaRequest(request -> {
            getUserTransaction().begin();
            bookVoyage(request);
            getUserTransaction().commit();
        });
        assertEquals(1, readStoreBookingCount());
        assertEquals(1, readDatabaseBookingCount());
    }

    @Test
    void knownBugOuterRollbackKeepsTheEntityChangeOfAnInnerBooking() throws Throwable {
        runJpaRequest(request -> {
            getUserTransaction().begin();
            request.manager().joinTransaction();
            request.findVoyage(1);
            commitWork(request, () -> bookVoyage(request));
            getUserTransaction().rollback();
        });
        assertKnownMismatch("jta-outer-transaction-hides-suspension");
    }

    @Test
    void knownBugOuterFlushKeepsTheEntityChangeOfAnInnerBooking() throws Throwable {
        runJpaRequest(request -> {
            getUserTransaction().begin();
            request.createTemplate().executeWithoutResult(status -> {
                bookVoyage(request);
                commitWork(request, () -> bookVoyage(request));
            });
            getUserTransaction().commit();
        });
        assertKnownMismatch("jta-outer-transaction-hides-suspension");
    }

    @Test
    void knownBugBookingAfterAReadOnlyScopeCommitsItsEntityChange() throws Throwable {
        runJpaRequest(request -> {
            getUserTransaction().begin();
            request.runReadOnlyTransaction(() -> request.findVoyage(1));
            bookVoyage(request);
            getUserTransaction().commit();
        });
        assertKnownMismatch("read-only-scope-disables-jta-flush");
    }
}
