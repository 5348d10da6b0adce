package io.xalog.client.narayana;

import com.arjuna.ats.arjuna.common.Uid;
import com.arjuna.ats.arjuna.coordinator.CheckedAction;
import com.arjuna.ats.arjuna.coordinator.Reapable;
import com.arjuna.ats.arjuna.coordinator.TransactionReaper;
import com.arjuna.ats.arjuna.coordinator.TwoPhaseCoordinator;
import com.arjuna.ats.internal.arjuna.coordinator.ReaperElement;
import java.util.Collections;
import java.util.Hashtable;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Replaces a transaction in Narayana's reaper, so that it stays active after its timeout and fails at its commit. In
 * any other status, a JDBC statement can commit alone: a rollback returns the connection to auto-commit mode, and DBCP
 * ignores a failed enlistment in a rollback-only transaction.
 */
record TimeoutCheck(NarayanaFields fields, TwoPhaseCoordinator action) implements Reapable {
    private static final Set<TwoPhaseCoordinator> TIMED_OUT_ACTIONS =
            Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

    /** The reaper's elements by transaction. The reaper adds an element here before it schedules the timeout. */
    private static final class TimeoutTable extends ConcurrentHashMap<Object, ReaperElement> {
        private static final long serialVersionUID = 1L;

        private final transient NarayanaFields fields;

        TimeoutTable(NarayanaFields fields, Map<Object, ReaperElement> elements) {
            super(elements);
            this.fields = fields;
        }

        @Override
        public ReaperElement putIfAbsent(Object control, ReaperElement element) {
            if (control instanceof TwoPhaseCoordinator action) {
                fields.setControl(element, new TimeoutCheck(fields, action));
            }
            return super.putIfAbsent(control, element);
        }

        @Override
        public ReaperElement remove(Object control) {
            return super.remove(control instanceof TimeoutCheck check ? check.action : control);
        }
    }

    /** The factory runs before each transaction enters the reaper, which Narayana recreates after a termination. */
    static void installCheck() {
        NarayanaFields fields = new NarayanaFields();
        CheckedActions.decorateFactory(factory -> (uid, actionType) -> {
            installTable(fields, TransactionReaper.transactionReaper());
            return factory.getCheckedAction(uid, actionType);
        });
    }

    private static synchronized void installTable(NarayanaFields fields, TransactionReaper reaper) {
        Map<Object, ReaperElement> elements = fields.getTimeouts(reaper);
        if (!(elements instanceof TimeoutTable)) {
            fields.setTimeouts(reaper, new TimeoutTable(fields, elements));
        }
    }

    /** Must run before the first prepare or the one-phase commit. */
    static void checkNotTimedOut(TwoPhaseCoordinator action) {
        if (TIMED_OUT_ACTIONS.contains(action)) {
            throw new IllegalStateException("transaction " + action.get_uid() + " has timed out");
        }
    }

    /** Rolls back only if every thread of the transaction has ended. A suspended one has none, and may be resumed. */
    @Override
    public int cancel() {
        preventCommit();
        Hashtable<?, ?> threads = fields.copyThreads(action);
        if (!threads.isEmpty()) {
            if (threads.values().stream().noneMatch(thread -> ((Thread) thread).isAlive())) {
                return action.cancel();
            }
            // An application's own check may interrupt the threads, which ends the transaction sooner.
            CheckedAction check = fields.getCheckedAction(action);
            if (check != null) {
                check.check(false, action.get_uid(), threads);
            }
        }
        return action.status();
    }

    @Override
    public boolean preventCommit() {
        TIMED_OUT_ACTIONS.add(action);
        return true;
    }

    @Override
    public boolean running() {
        return action.running();
    }

    @Override
    public Uid get_uid() {
        return action.get_uid();
    }

    @Override
    public void recordStackTraces() {
        action.recordStackTraces();
    }

    @Override
    public void outputCapturedStackTraces() {
        action.outputCapturedStackTraces();
    }
}
