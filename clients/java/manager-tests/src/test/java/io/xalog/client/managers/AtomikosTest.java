package io.xalog.client.managers;

import static org.junit.jupiter.api.Assertions.assertThrows;

import com.atomikos.icatch.config.Configuration;
import io.xalog.client.XalogSession;
import jakarta.transaction.Transaction;
import org.junit.jupiter.api.Test;

class AtomikosTest extends TransactionManagerTest {
    AtomikosTest() {
        super(Manager.ATOMIKOS);
    }

    @Override
    void stopManager() {
        Configuration.shutdown(true);
    }

    /** Atomikos tells its resources only of a transaction's first suspension. */
    @Test
    void sessionRefusesWorkDuringASecondSuspension() throws Exception {
        manager.begin();
        XalogSession session = enlistSession(0);
        manager.resume(manager.suspend());
        Transaction outer = manager.suspend();
        try {
            assertThrows(IllegalStateException.class, () -> session.add(key, 1));
        } finally {
            manager.resume(outer);
            manager.rollback();
        }
    }
}
