package io.xalog.client.narayana;

import com.arjuna.ats.arjuna.StateManager;
import com.arjuna.ats.arjuna.coordinator.BasicAction;
import com.arjuna.ats.arjuna.coordinator.RecordList;
import com.arjuna.ats.arjuna.coordinator.TwoPhaseCoordinator;
import com.arjuna.ats.arjuna.coordinator.abstractrecord.RecordTypeManager;
import com.arjuna.ats.arjuna.coordinator.abstractrecord.RecordTypeMap;
import com.arjuna.ats.internal.jta.resources.arjunacore.SynchronizationImple;
import com.arjuna.ats.internal.jta.resources.arjunacore.XAResourceRecord;
import jakarta.transaction.Synchronization;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.UnaryOperator;
import javax.transaction.xa.XAResource;

/** The private state of Narayana that the client needs. The constructor fails if a release has changed it. */
final class NarayanaFields {
    private final VarHandle preparedList = findField(BasicAction.class, "preparedList");
    private final VarHandle heuristicList = findField(BasicAction.class, "heuristicList");
    private final VarHandle heuristicDecision = findField(BasicAction.class, "heuristicDecision");
    private final VarHandle recordTypes = findField(RecordTypeManager.class, "_map");
    private final VarHandle statusLock = findField(StateManager.class, "synchronizationLock");
    private final VarHandle synchronizationRecords = findField(TwoPhaseCoordinator.class, "_synchs");
    private final VarHandle synchronization = findField(SynchronizationImple.class, "_theSynch");
    private final VarHandle recordResource = findField(XAResourceRecord.class, "_theXAResource");

    static VarHandle findField(Class<?> owner, String name) {
        try {
            return MethodHandles.privateLookupIn(owner, MethodHandles.lookup())
                    .unreflectVarHandle(owner.getDeclaredField(name));
        } catch (ReflectiveOperationException exception) {
            throw new IllegalStateException(
                    "cannot access " + owner.getSimpleName() + "." + name + "; use Narayana 7.3", exception);
        }
    }

    /** While a thread holds it, no other can roll action back or mark it as rollback-only. */
    ReentrantLock getStatusLock(BasicAction action) {
        return (ReentrantLock) statusLock.get(action);
    }

    /** Returns null in a one-phase commit. */
    RecordList getPreparedList(BasicAction action) {
        return (RecordList) preparedList.get(action);
    }

    RecordList getHeuristicList(BasicAction action) {
        return (RecordList) heuristicList.get(action);
    }

    /** Must run in a beforeCompletion of coordinator, during which Narayana locks the records. */
    void replaceSynchronizations(TwoPhaseCoordinator coordinator, UnaryOperator<Synchronization> decorator) {
        for (Object record : (Set<?>) synchronizationRecords.get(coordinator)) {
            if (record instanceof SynchronizationImple holder) {
                synchronization.set(holder, decorator.apply((Synchronization) synchronization.get(holder)));
            }
        }
    }

    void setResource(XAResourceRecord record, XAResource resource) {
        recordResource.set(record, resource);
    }

    /** Returns a TwoPhaseOutcome. */
    int getHeuristicDecision(BasicAction action) {
        return (int) heuristicDecision.get(action);
    }

    /** outcome is a TwoPhaseOutcome, and selects the exception of the caller's commit. */
    void setHeuristicDecision(BasicAction action, int outcome) {
        heuristicDecision.set(action, outcome);
    }

    /** RecordTypeManager.add appends, and the first entry of a type wins. */
    @SuppressWarnings("unchecked")
    void overrideRecordType(RecordTypeMap entry) {
        RecordTypeManager manager = RecordTypeManager.manager();
        synchronized (manager) {
            ((List<RecordTypeMap>) recordTypes.get(manager)).add(0, entry);
        }
    }
}
