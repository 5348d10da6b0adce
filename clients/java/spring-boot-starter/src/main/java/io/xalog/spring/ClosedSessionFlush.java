package io.xalog.spring;

import com.arjuna.ats.internal.jta.transaction.arjunacore.TransactionImple;
import jakarta.persistence.EntityManagerFactory;
import java.lang.ref.WeakReference;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import org.hibernate.FlushMode;
import org.hibernate.engine.spi.SessionFactoryImplementor;
import org.hibernate.engine.spi.SessionImplementor;
import org.hibernate.event.service.spi.EventListenerRegistry;
import org.hibernate.event.spi.AutoFlushEvent;
import org.hibernate.event.spi.AutoFlushEventListener;
import org.hibernate.event.spi.EventType;
import org.hibernate.event.spi.FlushEvent;
import org.hibernate.event.spi.FlushEventListener;
import org.hibernate.event.spi.LoadEvent;
import org.hibernate.event.spi.LoadEventListener;
import org.hibernate.event.spi.PostLoadEvent;
import org.hibernate.event.spi.PostLoadEventListener;

/**
 * In a transaction that JTA began, each of Spring's scopes may have its own session, which Hibernate flushes only at
 * the commit. A later session would load the stored row and overwrite the earlier change, so its first load or query
 * flushes the closed ones. Requires Hibernate and JPA.
 */
final class ClosedSessionFlush implements LoadEventListener, AutoFlushEventListener, FlushEventListener,
        PostLoadEventListener {
    private static final Set<SessionFactoryImplementor> FACTORIES = Collections.newSetFromMap(new WeakHashMap<>());
    /** The latest session before whose read the thread has flushed the others. */
    private static final ThreadLocal<WeakReference<SessionImplementor>> LAST_SESSION =
            ThreadLocal.withInitial(() -> new WeakReference<>(null));
    /** The transaction's resource with this key is true while this class must not flush. */
    private static final Object DISABLED_KEY = new Object();

    private ClosedSessionFlush() {
    }

    /** Has no effect after the first call for nativeFactory, or for another provider's. */
    static void installListener(EntityManagerFactory nativeFactory) {
        synchronized (FACTORIES) {
            if (nativeFactory instanceof SessionFactoryImplementor factory && FACTORIES.add(factory)) {
                ClosedSessionFlush listener = new ClosedSessionFlush();
                EventListenerRegistry registry = factory.getEventEngine().getListenerRegistry();
                registry.getEventListenerGroup(EventType.LOAD).prependListener(listener);
                registry.getEventListenerGroup(EventType.AUTO_FLUSH).prependListener(listener);
                registry.getEventListenerGroup(EventType.FLUSH).prependListener(listener);
                registry.getEventListenerGroup(EventType.POST_LOAD).prependListener(listener);
            }
        }
    }

    /** The scopes of a transaction that Spring began share one session. */
    static void disableFlush(TransactionImple transaction) {
        transaction.putTxLocalResource(DISABLED_KEY, true);
    }

    /** transaction is the thread's, or null. An entity listener may read during a flush, which is not reentrant. */
    private static List<SessionImplementor> listClosedSessions(TransactionImple transaction) {
        return transaction == null || Boolean.TRUE.equals(transaction.getTxLocalResource(DISABLED_KEY))
                || JoinedSessions.isCompleting(transaction) ? List.of()
                : JoinedSessions.listJoinedSessions(transaction).stream()
                        .filter(session -> session.isClosed() && session.getHibernateFlushMode() != FlushMode.MANUAL)
                        .toList();
    }

    /** transaction is the thread's, or null. It cannot commit after an exception. */
    static void flushSessions(TransactionImple transaction) {
        for (SessionImplementor session : listClosedSessions(transaction)) {
            disableFlush(transaction);
            try {
                session.flushBeforeTransactionCompletion();
            } catch (RuntimeException failure) {
                JoinedSessions.preventCommit(transaction, failure);
                throw failure;
            } finally {
                transaction.putTxLocalResource(DISABLED_KEY, false);
            }
        }
    }

    private static boolean isNewReader(SessionImplementor session) {
        return session != null && LAST_SESSION.get().get() != session && !session.isClosed();
    }

    private static void flushBeforeRead(SessionImplementor session) {
        if (isNewReader(session)) {
            LAST_SESSION.set(new WeakReference<>(session));
            flushSessions(TransactionImple.getTransaction());
        }
    }

    @Override
    public void onLoad(LoadEvent event, LoadType loadType) {
        flushBeforeRead(event.getSession());
    }

    @Override
    public void onAutoFlush(AutoFlushEvent event) {
        flushBeforeRead(event.getSession());
    }

    /** It precedes a native query. */
    @Override
    public void onFlush(FlushEvent event) {
        flushBeforeRead(event.getSession());
    }

    /** No event precedes some loads, such as those by a natural ID or by several IDs. */
    @Override
    public void onPostLoad(PostLoadEvent event) {
        if (!isNewReader(event.getSession())) {
            return;
        }
        TransactionImple transaction = TransactionImple.getTransaction();
        for (SessionImplementor session : listClosedSessions(transaction)) {
            HibernateEntities entities = new HibernateEntities(session);
            EntityState state = entities.captureStoredState(
                    HibernateRows.findEntity(entities, HibernateEvents.createRow(event.getPersister(), event.getId())));
            if (state != null && state.hasChanged()) {
                IllegalStateException refusal = new IllegalStateException("this load misses the change to "
                        + state.findChange() + " in an earlier EntityManager of its transaction"
                        + UnflushedEntityCheck.ADVICE);
                JoinedSessions.preventCommit(transaction, refusal);
                throw refusal;
            }
        }
    }
}
