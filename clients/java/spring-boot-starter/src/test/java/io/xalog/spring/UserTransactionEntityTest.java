package io.xalog.spring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.arjuna.ats.arjuna.coordinator.TwoPhaseOutcome;
import com.arjuna.ats.internal.jta.transaction.arjunacore.jca.SubordinateTransaction;
import com.arjuna.ats.internal.jta.transaction.arjunacore.jca.SubordinationManager;
import io.xalog.client.XalogXid;
import jakarta.transaction.RollbackException;
import jakarta.transaction.Status;
import jakarta.transaction.Transaction;
import jakarta.transaction.TransactionManager;
import jakarta.transaction.UserTransaction;
import java.util.List;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.transaction.annotation.Propagation;
import org.springframework.transaction.jta.JtaTransactionManager;
import org.springframework.transaction.support.TransactionTemplate;

/** Spring neither joins nor suspends an EntityManager for a transaction that it did not begin. */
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

    private void decrementSlots(String nodeName) {
        jpaContext.getBean(XalogNodes.class).getSession(nodeName).increment(sailing.getBytes(UTF_8), -1);
    }

    /** Decrements the free slots in xalog and increments Voyage.slots, with the propagation REQUIRED. */
    private void bookVoyage(Request request) {
        request.createTemplate().executeWithoutResult(status -> {
            decrementSlots("inventory");
            request.findVoyage(1).slots++;
        });
    }

    private void assertBookingCount(long expectedCount) {
        assertEquals(List.of(expectedCount, expectedCount), List.of(1 - readCounters(sailing).get(0),
                plainTemplate.queryForObject("SELECT slots FROM voyages WHERE id = 1", Long.class)));
    }

    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false"})
    void sessionBesideAnEntityManagerIsRefused(boolean isOpenInView, boolean hasEarlierSession) throws Throwable {
        runController(isOpenInView, request -> {
            getUserTransaction().begin();
            if (hasEarlierSession) {
                decrementSlots("inventory");
            }
            assertRefused("Spring did not begin the transaction", () -> bookVoyage(request));
            assertThrows(RollbackException.class, getUserTransaction()::commit);
        });
        assertBookingCount(0);
    }

    @Test
    void sessionWithoutAnEntityManagerCommits() throws Exception {
        getUserTransaction().begin();
        decrementSlots("inventory");
        new JdbcTemplate(jpaContext.getBean(DataSource.class)).update("UPDATE voyages SET slots = 1");
        getUserTransaction().commit();
        assertBookingCount(1);
    }

    @ParameterizedTest
    @CsvSource({"false,REQUIRED", "true,REQUIRED", "true,NOT_SUPPORTED"})
    void innerTransactionWithTheOuterEntityManagerIsRefused(boolean isJoined, Propagation propagation)
            throws Throwable {
        runJpaRequest(request -> {
            getUserTransaction().begin();
            if (isJoined) {
                request.manager().joinTransaction();
            }
            TransactionTemplate scope = request.createTemplate();
            scope.setPropagationBehavior(propagation.value());
            scope.executeWithoutResult(status -> assertRefused("would share its EntityManager",
                    () -> commitWork(request, () -> bookVoyage(request))));
            assertEquals(Status.STATUS_ACTIVE, getUserTransaction().getStatus());
            getUserTransaction().commit();
        });
        assertBookingCount(0);
    }

    @Test
    void sessionInsideATransactionThatJtaSuspendedIsRefused() throws Throwable {
        TransactionManager manager = jpaContext.getBean(JtaTransactionManager.class).getTransactionManager();
        runJpaRequest(request -> request.rollBackTransaction(() -> assertDoesNotThrow(() -> {
            Transaction outer = manager.suspend();
            manager.begin();
            assertRefused("Spring did not begin the transaction", () -> bookVoyage(request));
            manager.rollback();
            manager.resume(outer);
        })));
        assertBookingCount(0);
    }

    @Test
    void importedTransactionIsRefusedOnARequestsThread() throws Throwable {
        XalogXid xid = new XalogXid(1, sailing.getBytes(UTF_8), new byte[] {1});
        TransactionManager manager = jpaContext.getBean(JtaTransactionManager.class).getTransactionManager();
        runJpaRequest(request -> {
            SubordinateTransaction imported = SubordinationManager.getTransactionImporter().importTransaction(xid);
            manager.resume(imported);
            assertRefused("Spring did not begin the transaction", () -> decrementSlots("inventory"));
            manager.suspend();
            imported.doRollback();
        });
    }

    @Test
    void importedTransactionCommitsOnAThreadWithoutIt() throws Exception {
        XalogXid xid = new XalogXid(1, sailing.getBytes(UTF_8), new byte[] {1});
        var jta = jpaContext.getBean(JtaTransactionManager.class).getTransactionManager();
        XalogNodes stores = jpaContext.getBean(XalogNodes.class);
        SubordinateTransaction imported = SubordinationManager.getTransactionImporter().importTransaction(xid);
        jta.resume(imported);
        stores.getSession("inventory").put(xid.getGlobalTransactionId(), new byte[] {7});
        jta.suspend();
        assertTrue(imported.doBeforeCompletion());
        assertEquals(TwoPhaseOutcome.PREPARE_OK, imported.doPrepare());
        imported.doCommit();
        assertEquals(7, stores.getClient("inventory").get(xid.getGlobalTransactionId())[0]);
    }
}
