package io.xalog.spring;

import com.arjuna.ats.arjuna.common.Uid;
import com.arjuna.ats.internal.jta.transaction.arjunacore.TransactionImple;
import jakarta.transaction.Status;
import jakarta.transaction.Synchronization;
import jakarta.transaction.TransactionSynchronizationRegistry;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.hibernate.FlushMode;
import org.hibernate.engine.spi.SessionImplementor;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.util.Assert;

/**
 * Enforces one rule in and inside a transaction that JTA began: it may not write to a store while a session that it
 * does not flush has a change. Spring reports neither the scopes nor the suspension of such a transaction, and its
 * read-only flag describes one scope at most, so the sessions themselves decide. Requires Hibernate and JPA.
 */
final class UnflushedEntityCheck {
    static final String ADVICE = "; begin the outermost transaction with @Transactional or a"
            + " TransactionTemplate instead of UserTransaction or TransactionManager";

    private final PersistenceUnitCheck unitCheck;
    private final TransactionSynchronizationRegistry registry;
    /** The transactions that the thread has begun, and that had not ended at its latest begin. */
    private final ThreadLocal<List<Uid>> begunTransactions = ThreadLocal.withInitial(ArrayList::new);

    /** A change that outer, a suspended transaction, has yet to flush. */
    private record OuterChange(TransactionImple outer, SessionImplementor session, Object entity, String name) {
        boolean isFlushed() {
            EntityState state = new HibernateEntities(session).captureStoredState(entity);
            return state != null && !state.hasChanged();
        }
    }

    /** A session of outer that an inner transaction uses too, and whose changes the inner rollback does not discard. */
    private static final class SharedSession implements Synchronization {
        private final Thread thread = Thread.currentThread();
        private final TransactionImple outer;
        private final SessionImplementor session;
        private final List<EntityState> initialStates;
        private final int initialEntityCount;
        private final boolean hadQueuedActions;

        /** Unless isAtBegin, the existing changes may be those of the inner transaction. */
        SharedSession(TransactionImple outer, SessionImplementor session, boolean isAtBegin) {
            this.outer = outer;
            this.session = session;
            initialStates = new HibernateEntities(session).captureStoredStates().get().stream()
                    .map(state -> isAtBegin ? state.captureCurrentState() : state).toList();
            initialEntityCount = countEntities();
            hadQueuedActions = session.getActionQueue().hasAnyQueuedActions();
        }

        private int countEntities() {
            return session.getPersistenceContextInternal().getNumberOfManagedEntities();
        }

        /** A flush hides the change to an entity that the inner transaction has loaded, so each load counts. */
        private boolean mayHaveChanged() {
            return hadQueuedActions || session.getActionQueue().hasAnyQueuedActions()
                    || countEntities() != initialEntityCount
                    || initialStates.stream().anyMatch(EntityState::hasChanged);
        }

        @Override
        public void beforeCompletion() {
        }

        /** After a timeout it runs on another thread, while the inner work may continue. */
        @Override
        public void afterCompletion(int status) {
            if (status != Status.STATUS_COMMITTED && (Thread.currentThread() != thread || mayHaveChanged())) {
                outer.putTxLocalResource(SharedSession.class, true);
                JoinedSessions.preventCommit(outer, new IllegalStateException("an inner transaction has failed after"
                        + " it has used this one's EntityManager, which may still hold its changes" + ADVICE));
            }
        }
    }

    UnflushedEntityCheck(PersistenceUnitCheck unitCheck, TransactionSynchronizationRegistry registry) {
        this.unitCheck = unitCheck;
        this.registry = registry;
    }

    /** Must run while any JTA transaction begins. */
    void recordBegin(Uid uid) {
        List<Uid> uids = begunTransactions.get();
        uids.removeIf(other -> TransactionImple.getTransaction(other) == null);
        uids.add(uid);
    }

    /** Must run once in the thread's transaction. */
    void watchTransaction(boolean isBegunBySpring) {
        WatchedTransaction watched = new WatchedTransaction(isBegunBySpring);
        registry.putResource(this, watched);
        if (isBegunBySpring) {
            ClosedSessionFlush.disableFlush(watched.transaction);
        }
        if (!isBegunBySpring || !watched.outerTransactions.stream().allMatch(this::isBegunBySpring)) {
            watched.captureOuterChanges();
            EntityManagerFactoryCheck.registerLastCheck(registry, watched::checkSessions);
        }
    }

    /** Must run in each call of getSession, after {@link #watchTransaction}. */
    void watchScope() {
        if (registry.getResource(this) instanceof WatchedTransaction watched && !watched.isBegunBySpring
                && TransactionSynchronizationManager.isSynchronizationActive()) {
            watched.hasReadOnlyCaller |= TransactionSynchronizationManager.isCurrentTransactionReadOnly();
            TransactionSynchronizationManager.registerSynchronization(watched);
        }
    }

    private boolean isBegunBySpring(TransactionImple transaction) {
        return transaction.getTxLocalResource(this) instanceof WatchedTransaction watched && watched.isBegunBySpring;
    }

    private static List<EntityState> listChangedStates(SessionImplementor session) {
        return new HibernateEntities(session).captureStoredStates().get().stream().filter(EntityState::hasChanged)
                .toList();
    }

    private final class WatchedTransaction implements TransactionSynchronization {
        private final TransactionImple transaction = TransactionImple.getTransaction();
        private final boolean isBegunBySpring;
        private final List<TransactionImple> outerTransactions = begunTransactions.get().stream()
                .map(TransactionImple::getTransaction).filter(Objects::nonNull).filter(other -> other != transaction)
                .toList();
        private final List<OuterChange> outerChanges = new ArrayList<>();
        /** Whether a read-only scope has called getSession, so that its own changes belong to the booking. */
        private boolean hasReadOnlyCaller;

        WatchedTransaction(boolean isBegunBySpring) {
            this.isBegunBySpring = isBegunBySpring;
        }

        /** Spring unbinds the sessions of its own transactions, which {@link EntityChangeCheck} then tracks. */
        private List<SessionImplementor> listOuterSessions(TransactionImple outer) {
            List<SessionImplementor> sessions = JoinedSessions.listJoinedSessions(outer);
            if (isBegunBySpring(outer)) {
                sessions.retainAll(JoinedSessions.listBoundSessions(unitCheck));
            }
            return sessions;
        }

        void captureOuterChanges() {
            for (TransactionImple outer : outerTransactions) {
                for (SessionImplementor session : listOuterSessions(outer)) {
                    listChangedStates(session).forEach(state ->
                            outerChanges.add(new OuterChange(outer, session, state.entity(), state.findChange())));
                    if (JoinedSessions.listBoundSessions(unitCheck).contains(session)) {
                        registry.registerInterposedSynchronization(new SharedSession(outer, session, isBegunBySpring));
                    }
                }
            }
        }

        /** Each scope may have a session of its own, whose changes the next scope's JDBC statements must see. */
        @Override
        public void afterCommit() {
            if (TransactionImple.getTransaction() == transaction) {
                ClosedSessionFlush.flushSessions(transaction);
            }
        }

        void checkSessions() {
            boolean hasWrites = ReadOnlyCheck.hasStoreWrites(transaction);
            // A query flushes a shared session through this transaction's connection.
            for (OuterChange change : outerChanges) {
                boolean mayBeBooking = hasWrites || ReadOnlyCheck.hasStoreWrites(change.outer)
                        || change.outer.getTxLocalResource(SharedSession.class) != null;
                Assert.state(!mayBeBooking || !change.isFlushed(),
                        () -> "this transaction has flushed the change to " + change.name + " of a suspended one,"
                                + " and one of them has written to xalog, or an earlier inner one has failed" + ADVICE);
            }
            if (!hasWrites) {
                return;
            }
            List<SessionImplementor> ownSessions = JoinedSessions.listJoinedSessions(transaction);
            List<SessionImplementor> flushedSessions = ownSessions.stream()
                    .filter(session -> session.getHibernateFlushMode() != FlushMode.MANUAL).toList();
            Set<SessionImplementor> sessions = new LinkedHashSet<>(ownSessions);
            sessions.addAll(JoinedSessions.listBoundSessions(unitCheck));
            outerTransactions.forEach(outer -> sessions.addAll(listOuterSessions(outer)));
            flushedSessions.forEach(sessions::remove);
            for (SessionImplementor session : sessions) {
                boolean isDetached = session.isClosed() && ownSessions.contains(session) && !hasReadOnlyCaller;
                String change = findDroppedChange(session, isDetached ? flushedSessions : List.of());
                Assert.state(change == null, () -> "this transaction has written to xalog beside a change to " + change
                        + " in an EntityManager that it does not flush, because that belongs to a suspended"
                        + " transaction or was first used with readOnly = true" + ADVICE);
            }
        }

        /** Returns null if there is none. A merge into one of mergeTargets saves a change. */
        private static String findDroppedChange(SessionImplementor session, List<SessionImplementor> mergeTargets) {
            if (session.getActionQueue().hasAnyQueuedActions()) {
                return "a new or removed entity";
            }
            return listChangedStates(session).stream()
                    .filter(state -> mergeTargets.stream().noneMatch(target -> hasEqualCopy(target, state)))
                    .map(EntityState::findChange).findFirst().orElse(null);
        }

        private static boolean hasEqualCopy(SessionImplementor session, EntityState state) {
            Object copy = HibernateRows.findEntity(new HibernateEntities(session), state.getRow());
            return copy != null
                    && state.listOutdatedProperties(state.listChanges(), state.captureCurrentState(), copy).isEmpty();
        }
    }
}
