package io.xalog.spring;

import com.arjuna.ats.arjuna.coordinator.ActionStatus;
import com.arjuna.ats.arjuna.coordinator.BasicAction;
import com.arjuna.ats.internal.jta.transaction.arjunacore.TransactionImple;
import jakarta.persistence.EntityManager;
import jakarta.transaction.RollbackException;
import jakarta.transaction.SystemException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.hibernate.engine.spi.SessionImplementor;
import org.hibernate.resource.transaction.backend.jta.internal.JtaTransactionCoordinatorImpl;
import org.hibernate.resource.transaction.backend.jta.internal.synchronization.RegisteredSynchronization;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.orm.jpa.EntityManagerHolder;
import org.springframework.orm.jpa.EntityManagerProxy;

/** Finds Hibernate's sessions, even closed ones that wait for their transaction. Requires Hibernate and JPA. */
final class JoinedSessions {
    private JoinedSessions() {
    }

    /** In the order of their joins. Neither Narayana nor Hibernate has a getter for them. */
    static List<SessionImplementor> listJoinedSessions(TransactionImple transaction) {
        List<SessionImplementor> sessions = new ArrayList<>();
        if (readField(readField(transaction, "_theTransaction"), "_synchs") instanceof Collection<?> records) {
            for (Object record : List.copyOf(records)) {
                DirectFieldAccessor fields = new DirectFieldAccessor(record);
                if (fields.isReadableProperty("_theSynch")
                        && fields.getPropertyValue("_theSynch") instanceof RegisteredSynchronization synchronization
                        && readField(readField(synchronization, "synchronizationCallbackCoordinator"), "target")
                                instanceof JtaTransactionCoordinatorImpl coordinator
                        && coordinator.getTransactionCoordinatorOwner().getJdbcSessionOwner()
                                instanceof SessionImplementor session
                        && session.isOpenOrWaitingForAutoClose()) {
                    sessions.add(session);
                }
            }
        }
        return sessions;
    }

    /** Whether its synchronizations have begun, or it can no longer commit. */
    static boolean isCompleting(TransactionImple transaction) {
        BasicAction action = (BasicAction) readField(transaction, "_theTransaction");
        return action == null || action.status() != ActionStatus.RUNNING
                || (boolean) readField(action, "_beforeCalled");
    }

    /** transaction may be suspended. Its commit reports reason if possible. */
    static void preventCommit(TransactionImple transaction, RuntimeException reason) {
        try {
            if (isCompleting(transaction)) {
                transaction.setRollbackOnly();
            } else {
                transaction.registerSynchronization(new EntityManagerFactoryCheck.BeforeCompletion(() -> {
                    throw reason;
                }));
            }
        } catch (RollbackException | SystemException | IllegalStateException inactiveTransaction) {
            // A timeout has rolled it back.
        }
    }

    static List<SessionImplementor> listBoundSessions(PersistenceUnitCheck unitCheck) {
        return BoundEntityManagers.listHolders(unitCheck).stream().map(JoinedSessions::findSession)
                .filter(Objects::nonNull).toList();
    }

    private static SessionImplementor findSession(EntityManagerHolder holder) {
        EntityManager manager = holder.getEntityManager();
        Object target = manager instanceof EntityManagerProxy proxy ? proxy.getTargetEntityManager() : manager;
        return target instanceof SessionImplementor session && session.isOpenOrWaitingForAutoClose() ? session : null;
    }

    private static Object readField(Object owner, String name) {
        return new DirectFieldAccessor(owner).getPropertyValue(name);
    }
}
