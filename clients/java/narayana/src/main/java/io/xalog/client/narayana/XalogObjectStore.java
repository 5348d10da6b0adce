package io.xalog.client.narayana;

import com.arjuna.ats.arjuna.common.ObjectStoreEnvironmentBean;
import com.arjuna.ats.arjuna.common.Uid;
import com.arjuna.ats.arjuna.common.arjPropertyManager;
import com.arjuna.ats.arjuna.coordinator.ActionManager;
import com.arjuna.ats.arjuna.coordinator.BasicAction;
import com.arjuna.ats.arjuna.exceptions.ObjectStoreException;
import com.arjuna.ats.arjuna.objectstore.ObjectStoreAPI;
import com.arjuna.ats.arjuna.objectstore.StateStatus;
import com.arjuna.ats.arjuna.state.InputObjectState;
import com.arjuna.ats.arjuna.state.OutputObjectState;
import com.arjuna.ats.internal.arjuna.common.UidHelper;
import com.arjuna.ats.internal.arjuna.thread.ThreadActionData;
import com.arjuna.ats.jta.common.JTAEnvironmentBean;
import com.arjuna.ats.jta.common.jtaPropertyManager;
import com.arjuna.ats.jta.recovery.XAResourceOrphanFilter;
import io.xalog.client.log.DecisionLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Narayana's object store, kept in a {@link DecisionLog} in ObjectStoreEnvironmentBean.objectStoreDir.
 * {@link NarayanaRecoveryHelper} selects it. An application that opens Narayana's store earlier sets
 * ObjectStoreEnvironmentBean.objectStoreType to this class. Like Narayana's journal, it has only committed states.
 */
public final class XalogObjectStore implements ObjectStoreAPI {
    static final String TRANSACTION_TYPE = "/StateManager/BasicAction/TwoPhaseCoordinator/AtomicAction";
    static final String EXPIRED_TYPE = TRANSACTION_TYPE + "/Expired";
    private static final String KEY_PREFIX = "object/";
    private static final int EXIT_FLUSH_TIMEOUT_SECONDS = 5;

    /** Narayana creates up to three stores with the same settings. They share the log, which stays open. */
    private static DecisionLog sharedLog;
    private static ProcessHistory sharedHistory;
    private static NarayanaFields sharedFields;

    private final DecisionLog log = openSharedLog();

    /** Narayana requires this signature. The settings of its action store apply to all three. */
    public XalogObjectStore(ObjectStoreEnvironmentBean ignoredSettings) {
    }

    static synchronized DecisionLog openSharedLog() {
        if (sharedLog == null) {
            sharedFields = new NarayanaFields();
            Path directory = Path.of(arjPropertyManager.getObjectStoreEnvironmentBean().getObjectStoreDir());
            String name = arjPropertyManager.getCoreEnvironmentBean().getNodeIdentifier();
            DecisionLog log = DecisionLog.openLog(DecisionLog.resolveFile(directory, name));
            try {
                if (!log.isDiskless()) {
                    PreviousObjectStore.importRecords(log, name);
                }
                ProcessHistory history = new ProcessHistory(log);
                ThreadActionData.addSetup(() -> HistorySynchronization.observeCurrentTransaction(history));
                sharedHistory = history;
            } catch (IOException exception) {
                log.close();
                throw new UncheckedIOException(
                        "cannot import Narayana's object store into " + log.getPath() + ": " + exception, exception);
            }
            // Narayana can never finish a record that reappears after one of its branches in a database has committed.
            Runtime.getRuntime().addShutdownHook(new Thread(() ->
                    log.flushUpdates().completeOnTimeout(null, EXIT_FLUSH_TIMEOUT_SECONDS, TimeUnit.SECONDS).join()));
            sharedLog = log;
            sharedFields.overrideRecordType(ReplayedXAResourceRecord.TYPE);
            // An XARecoveryModule opens the store before it copies this list, whoever starts the recovery.
            JTAEnvironmentBean settings = jtaPropertyManager.getJTAEnvironmentBean();
            List<XAResourceOrphanFilter> filters = new ArrayList<>(settings.getXaResourceOrphanFilters());
            filters.addAll(listOrphanFilters());
            settings.setXaResourceOrphanFilters(filters);
        }
        return sharedLog;
    }

    /** Requires {@link #openSharedLog}. */
    static synchronized ProcessHistory getSharedHistory() {
        return sharedHistory;
    }

    /** Requires {@link #openSharedLog}. */
    static synchronized List<XAResourceOrphanFilter> listOrphanFilters() {
        return List.of(new ExpiredRecordFilter(sharedLog), new HeuristicFilter(sharedLog), sharedHistory);
    }

    DecisionLog getLog() {
        return log;
    }

    static String buildKey(Uid uid, String type) {
        return buildTypePrefix(type) + uid.stringForm();
    }

    /** The keys of the decisions that have not reached all their branches. */
    static Set<String> listTransactionKeys(DecisionLog log) {
        String prefix = buildTypePrefix(TRANSACTION_TYPE);
        return log.listRecords(prefix).keySet().stream().map(prefix::concat).collect(Collectors.toSet());
    }

    /** Narayana spells a type both with and without its leading slash. */
    private static String buildTypePrefix(String type) {
        return KEY_PREFIX + (type.startsWith("/") ? type.substring(1) : type) + " ";
    }

    private static boolean isTransactionType(String type) {
        return buildTypePrefix(type).equals(buildTypePrefix(TRANSACTION_TYPE));
    }

    @Override
    public boolean write_committed(Uid uid, String type, OutputObjectState state) throws ObjectStoreException {
        try {
            BasicAction action = isTransactionType(type) ? ActionManager.manager().get(uid) : null;
            if (action == null) {
                log.writeRecords(Map.of(buildKey(uid, type), state.buffer()));
            } else {
                new SecondPhase(sharedFields, log, action).writeRecord(state.buffer());
            }
            return true;
        } catch (IOException exception) {
            throw new ObjectStoreException(exception);
        }
    }

    @Override
    public InputObjectState read_committed(Uid uid, String type) {
        byte[] value = log.findRecord(buildKey(uid, type));
        return value == null ? null : new InputObjectState(uid, type, value);
    }

    @Override
    public boolean remove_committed(Uid uid, String type) {
        log.removeRecord(buildKey(uid, type));
        return true;
    }

    @Override
    public int currentState(Uid uid, String type) {
        return log.findRecord(buildKey(uid, type)) == null ? StateStatus.OS_UNKNOWN : StateStatus.OS_COMMITTED;
    }

    @Override
    public boolean isType(Uid uid, String type, int status) {
        return currentState(uid, type) == status;
    }

    @Override
    public boolean allObjUids(String type, InputObjectState result) throws ObjectStoreException {
        return allObjUids(type, result, StateStatus.OS_UNKNOWN);
    }

    /** The status OS_UNKNOWN selects every record. */
    @Override
    public boolean allObjUids(String type, InputObjectState result, int status) throws ObjectStoreException {
        OutputObjectState uids = new OutputObjectState();
        try {
            if (status == StateStatus.OS_UNKNOWN || status == StateStatus.OS_COMMITTED) {
                for (String uid : log.listRecords(buildTypePrefix(type)).keySet()) {
                    UidHelper.packInto(new Uid(uid), uids);
                }
            }
            UidHelper.packInto(Uid.nullUid(), uids);
        } catch (IOException exception) {
            throw new ObjectStoreException(exception);
        }
        result.setBuffer(uids.buffer());
        return true;
    }

    @Override
    public boolean allTypes(InputObjectState result) throws ObjectStoreException {
        OutputObjectState types = new OutputObjectState();
        try {
            for (String type : log.listRecords(KEY_PREFIX).keySet().stream()
                    .map(key -> key.substring(0, key.lastIndexOf(' '))).distinct().toList()) {
                types.packString(type);
            }
            types.packString("");
        } catch (IOException exception) {
            throw new ObjectStoreException(exception);
        }
        result.setBuffer(types.buffer());
        return true;
    }

    @Override
    public String getStoreName() {
        return String.valueOf(log.getPath());
    }

    @Override
    public boolean fullCommitNeeded() {
        return false;
    }

    @Override
    public void start() {
    }

    @Override
    public void stop() {
    }

    @Override
    public void sync() {
    }

    @Override
    public boolean commit_state(Uid uid, String type) throws ObjectStoreException {
        throw createUnsupported("commit_state");
    }

    @Override
    public InputObjectState read_uncommitted(Uid uid, String type) throws ObjectStoreException {
        throw createUnsupported("read_uncommitted");
    }

    @Override
    public boolean write_uncommitted(Uid uid, String type, OutputObjectState state) throws ObjectStoreException {
        throw createUnsupported("write_uncommitted");
    }

    @Override
    public boolean remove_uncommitted(Uid uid, String type) throws ObjectStoreException {
        throw createUnsupported("remove_uncommitted");
    }

    @Override
    public boolean hide_state(Uid uid, String type) throws ObjectStoreException {
        throw createUnsupported("hide_state");
    }

    @Override
    public boolean reveal_state(Uid uid, String type) throws ObjectStoreException {
        throw createUnsupported("reveal_state");
    }

    private static ObjectStoreException createUnsupported(String methodName) {
        return new ObjectStoreException("XalogObjectStore has only committed states, and no " + methodName);
    }
}
