package io.xalog.client.narayana;

import com.arjuna.ats.arjuna.coordinator.BasicAction;
import com.arjuna.ats.arjuna.coordinator.CheckedAction;
import com.arjuna.ats.arjuna.coordinator.Reapable;
import com.arjuna.ats.arjuna.coordinator.RecordList;
import com.arjuna.ats.arjuna.coordinator.TransactionReaper;
import com.arjuna.ats.arjuna.coordinator.abstractrecord.RecordTypeManager;
import com.arjuna.ats.arjuna.coordinator.abstractrecord.RecordTypeMap;
import com.arjuna.ats.internal.arjuna.coordinator.ReaperElement;
import com.arjuna.ats.internal.jta.transaction.arjunacore.TransactionImple;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import java.util.Hashtable;
import java.util.List;
import java.util.Map;

/** The private state of Narayana that the client needs. The constructor fails if a release has changed it. */
final class NarayanaFields {
    private final VarHandle preparedList = findField(BasicAction.class, "preparedList");
    private final VarHandle heuristicList = findField(BasicAction.class, "heuristicList");
    private final VarHandle heuristicDecision = findField(BasicAction.class, "heuristicDecision");
    private final VarHandle recordTypes = findField(RecordTypeManager.class, "_map");
    private final VarHandle childThreads = findField(BasicAction.class, "_childThreads");
    private final VarHandle checkedAction = findField(BasicAction.class, "_checkedAction");
    private final VarHandle timeouts = findField(TransactionReaper.class, "_timeouts");
    private final Field writableTimeouts = findFinalField(TransactionReaper.class, "_timeouts");
    private final Field writableControl = findFinalField(ReaperElement.class, "_control");
    private final Field writableTimeoutEnabled = findFinalField(TransactionImple.class, "_xaTransactionTimeoutEnabled");

    private static VarHandle findField(Class<?> owner, String name) {
        try {
            return MethodHandles.privateLookupIn(owner, MethodHandles.lookup())
                    .unreflectVarHandle(owner.getDeclaredField(name));
        } catch (ReflectiveOperationException exception) {
            throw buildAccessError(owner, name, exception);
        }
    }

    /** A VarHandle cannot write a final field. */
    private static Field findFinalField(Class<?> owner, String name) {
        try {
            Field field = owner.getDeclaredField(name);
            field.setAccessible(true);
            return field;
        } catch (ReflectiveOperationException exception) {
            throw buildAccessError(owner, name, exception);
        }
    }

    private static void setFinalField(Field field, Object instance, Object value) {
        try {
            field.set(instance, value);
        } catch (ReflectiveOperationException exception) {
            throw buildAccessError(field.getDeclaringClass(), field.getName(), exception);
        }
    }

    private static IllegalStateException buildAccessError(Class<?> owner, String name, Exception cause) {
        return new IllegalStateException(
                "cannot access " + owner.getSimpleName() + "." + name + "; use Narayana 7.3", cause);
    }

    /** The threads that are associated with action, by ID. */
    Hashtable<?, ?> copyThreads(BasicAction action) {
        Hashtable<?, ?> threads = (Hashtable<?, ?>) childThreads.get(action);
        return threads == null ? new Hashtable<>() : (Hashtable<?, ?>) threads.clone();
    }

    /** May return null. */
    CheckedAction getCheckedAction(BasicAction action) {
        return (CheckedAction) checkedAction.get(action);
    }

    @SuppressWarnings("unchecked")
    Map<Object, ReaperElement> getTimeouts(TransactionReaper reaper) {
        return (Map<Object, ReaperElement>) timeouts.get(reaper);
    }

    void setTimeouts(TransactionReaper reaper, Map<Object, ReaperElement> elements) {
        setFinalField(writableTimeouts, reaper, elements);
    }

    void setControl(ReaperElement element, Reapable control) {
        setFinalField(writableControl, element, control);
    }

    /** Stops the calls of XAResource.setTransactionTimeout in transaction. */
    void disableResourceTimeouts(TransactionImple transaction) {
        setFinalField(writableTimeoutEnabled, transaction, false);
    }

    /** Returns null in a one-phase commit. */
    RecordList getPreparedList(BasicAction action) {
        return (RecordList) preparedList.get(action);
    }

    RecordList getHeuristicList(BasicAction action) {
        return (RecordList) heuristicList.get(action);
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
