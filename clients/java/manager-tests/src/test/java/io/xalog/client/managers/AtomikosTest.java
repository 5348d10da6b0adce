package io.xalog.client.managers;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.atomikos.icatch.config.Configuration;
import com.atomikos.icatch.imp.CoordinatorImp;
import io.xalog.client.ConditionFailedException;
import io.xalog.client.Operations;
import io.xalog.client.XalogSession;
import io.xalog.testing.HookResource;
import jakarta.transaction.RollbackException;
import jakarta.transaction.Transaction;
import java.lang.reflect.Method;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class AtomikosTest extends TransactionManagerTest {
    AtomikosTest() {
        super(Manager.ATOMIKOS);
    }

    @Override
    void stopManager() {
        Configuration.shutdown(true);
    }

    /** The timeout calls the same method, and leaves the status of the JTA transaction active. */
    @Test
    void conditionForTheVoteFailsAtTheCall() throws Exception {
        manager.begin();
        assertThrows(ConditionFailedException.class,
                () -> enlistSession(0).submitWithVote(Operations.increment(key, -1, 0)));
        manager.rollback();
    }

    @Test
    void timedOutTransactionIsRolledBackWithoutAVote() throws Exception {
        manager.begin();
        AtomicBoolean isPrepared = new AtomicBoolean();
        enlistSession(0).add(key, 1);
        manager.getTransaction().enlistResource(new HookResource(() -> isPrepared.getAndSet(true), null));
        Method timeoutAction = CoordinatorImp.class.getDeclaredMethod("setRollbackOnly");
        timeoutAction.setAccessible(true);
        timeoutAction.invoke(
                Configuration.getCompositeTransactionManager().getCompositeTransaction().getCompositeCoordinator());
        assertThrows(RollbackException.class, manager::commit);
        assertFalse(isPrepared.get());
        assertEquals(List.of(0L, 0L), readCounters(key));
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
