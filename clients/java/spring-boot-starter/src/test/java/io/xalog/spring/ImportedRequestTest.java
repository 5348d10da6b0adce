package io.xalog.spring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.arjuna.ats.internal.jta.transaction.arjunacore.jca.SubordinateTransaction;
import com.arjuna.ats.internal.jta.transaction.arjunacore.jca.SubordinationManager;
import io.xalog.client.XalogXid;
import org.junit.jupiter.api.Test;
import org.opentest4j.AssertionFailedError;
import org.springframework.transaction.jta.JtaTransactionManager;

/** An imported transaction on a thread to which open-in-view has bound an EntityManager. */
class ImportedRequestTest extends EntityFixture {
    @Test
    void knownBugImportedTransactionRollsBackOnARequestsThread() throws Throwable {
        XalogXid xid = new XalogXid(1, sailing.getBytes(UTF_8), new byte[] {1});
        var manager = jpaContext.getBean(JtaTransactionManager.class).getTransactionManager();
        runJpaRequest(request -> {
            SubordinateTransaction imported = SubordinationManager.getTransactionImporter().importTransaction(xid);
            manager.resume(imported);
            jpaContext.getBean(XalogNodes.class).getSession("inventory")
                    .put(xid.getGlobalTransactionId(), new byte[] {7});
            manager.suspend();
            boolean canPrepare = imported.doBeforeCompletion();
            imported.doRollback();
            assertThrows(AssertionFailedError.class, () -> assertTrue(canPrepare),
                    "journal/bugs/imported-transaction-fails-on-request-thread.md appears to be fixed");
        });
    }
}
