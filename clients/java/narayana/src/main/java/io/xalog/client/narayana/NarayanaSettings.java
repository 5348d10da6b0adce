package io.xalog.client.narayana;

import com.arjuna.ats.arjuna.common.CoordinatorEnvironmentBean;
import com.arjuna.ats.arjuna.common.ObjectStoreEnvironmentBean;
import com.arjuna.ats.arjuna.common.arjPropertyManager;
import com.arjuna.ats.arjuna.common.recoveryPropertyManager;
import com.arjuna.ats.arjuna.coordinator.TxControl;
import com.arjuna.ats.arjuna.objectstore.RecoveryStore;
import com.arjuna.ats.arjuna.objectstore.StoreManager;
import com.arjuna.ats.internal.arjuna.objectstore.ShadowNoFileLockStore;
import com.arjuna.ats.internal.arjuna.objectstore.hornetq.HornetqJournalEnvironmentBean;
import com.arjuna.ats.internal.arjuna.objectstore.hornetq.HornetqObjectStoreAdaptor;
import com.arjuna.ats.internal.arjuna.recovery.AtomicActionRecoveryModule;
import com.arjuna.ats.internal.jta.recovery.arjunacore.JTAActionStatusServiceXAResourceOrphanFilter;
import com.arjuna.ats.internal.jta.recovery.arjunacore.JTANodeNameXAResourceOrphanFilter;
import com.arjuna.ats.internal.jta.recovery.arjunacore.JTATransactionLogXAResourceOrphanFilter;
import com.arjuna.ats.internal.jta.recovery.arjunacore.XARecoveryModule;
import com.arjuna.ats.jta.common.JTAEnvironmentBean;
import com.arjuna.ats.jta.common.jtaPropertyManager;
import com.arjuna.common.internal.util.propertyservice.BeanPopulator;
import io.xalog.client.log.DecisionLog;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Accepts only the configuration of Narayana with which the client is tested. */
final class NarayanaSettings {
    static final String JOURNAL_STORE_TYPE = HornetqObjectStoreAdaptor.class.getName();
    private static final String DEFAULT_NODE_IDENTIFIER = "1";
    /** A global transaction ID has up to 64 bytes, of which Narayana's Uid takes 28. */
    private static final int MAX_NODE_IDENTIFIER_BYTES = 36;
    private static final String DEFAULT_STORE_TYPE = ShadowNoFileLockStore.class.getName();
    private static final String XALOG_STORE_TYPE = XalogObjectStore.class.getName();

    private final List<String> problems = new ArrayList<>();

    private NarayanaSettings() {
    }

    /** Returns Narayana's store, or throws IllegalStateException, which names the settings to change. */
    static XalogObjectStore configureNarayana() {
        NarayanaSettings settings = new NarayanaSettings();
        if (DecisionLog.isDisklessJvm()) {
            // It would write its port to a file, for a recovery manager in another process.
            arjPropertyManager.getCoordinatorEnvironmentBean().setTransactionStatusManagerEnable(false);
        } else {
            settings.checkNames();
        }
        settings.checkIdentifierLength();
        settings.checkProtocol();
        settings.checkRecovery();
        settings.checkStoreType();
        settings.throwProblems();
        // The first use of TxControl can open the store.
        RecoveryStore store = openObjectStore();
        settings.checkStartedValues(store);
        settings.throwProblems();
        return (XalogObjectStore) store;
    }

    private void throwProblems() {
        if (!problems.isEmpty()) {
            throw new IllegalStateException("unsafe Narayana settings: " + String.join("\n", problems));
        }
    }

    private void checkNames() {
        String identifier = arjPropertyManager.getCoreEnvironmentBean().getNodeIdentifier();
        if (identifier == null || identifier.equals(DEFAULT_NODE_IDENTIFIER)) {
            problems.add("CoreEnvironmentBean.nodeIdentifier is the default, " + identifier + ", so JVMs would roll"
                    + " back each other's branches; set a name that is unique to this JVM and survives its restarts");
        }
        List<String> recoveryNodes = jtaPropertyManager.getJTAEnvironmentBean().getXaRecoveryNodes();
        if (recoveryNodes.size() != 1 || !recoveryNodes.get(0).equals(identifier)) {
            problems.add("JTAEnvironmentBean.xaRecoveryNodes is " + recoveryNodes + ", so recovery would roll back"
                    + " other JVMs' branches or omit its own; set it to the nodeIdentifier alone");
        }
    }

    private void checkIdentifierLength() {
        String identifier = arjPropertyManager.getCoreEnvironmentBean().getNodeIdentifier();
        int byteCount = identifier == null ? 0 : identifier.getBytes(StandardCharsets.UTF_8).length;
        if (byteCount > MAX_NODE_IDENTIFIER_BYTES) {
            problems.add("CoreEnvironmentBean.nodeIdentifier is " + identifier + ", which has " + byteCount + " bytes,"
                    + " so no XID would be valid; set a name of at most " + MAX_NODE_IDENTIFIER_BYTES + " bytes");
        }
    }

    /** The switches that change the order or the threads of a commit's calls, or what the log keeps. */
    private void checkProtocol() {
        CoordinatorEnvironmentBean coordinator = arjPropertyManager.getCoordinatorEnvironmentBean();
        checkSwitch("asyncCommit", coordinator.isAsyncCommit(), false);
        checkSwitch("asyncRollback", coordinator.isAsyncRollback(), false);
        checkSwitch("asyncBeforeSynchronization", coordinator.isAsyncBeforeSynchronization(), false);
        checkSwitch("asyncAfterSynchronization", coordinator.isAsyncAfterSynchronization(), false);
        checkSwitch("commitOnePhase", coordinator.isCommitOnePhase(), true);
        checkSwitch("dynamic1PC", coordinator.getDynamic1PC(), true);
        checkSwitch("alternativeRecordOrdering", coordinator.isAlternativeRecordOrdering(), false);
        JTAEnvironmentBean jta = jtaPropertyManager.getJTAEnvironmentBean();
        checkValue("JTAEnvironmentBean.xaAssumeRecoveryComplete", jta.isXaAssumeRecoveryComplete(), false);
        checkValue("JTAEnvironmentBean.supportSubtransactions", jta.isSupportSubtransactions(), false);
        // Setting an instance of the plugin also sets this name.
        String pluginName = jta.getXaResourceRecordWrappingPluginClassName();
        if (pluginName != null) {
            problems.add("JTAEnvironmentBean.xaResourceRecordWrappingPluginClassName is " + pluginName + ", so recovery"
                    + " would delete a commit whose branch a named resource, such as a standby, omits; remove it");
        }
    }

    private void checkSwitch(String name, boolean value, boolean testedValue) {
        checkValue("CoordinatorEnvironmentBean." + name, value, testedValue);
    }

    private void checkValue(String name, boolean value, boolean testedValue) {
        if (value != testedValue) {
            problems.add(name + " is " + value + "; bookings are known to stay atomic only with " + testedValue);
        }
    }

    private void checkRecovery() {
        checkClassNames("RecoveryEnvironmentBean.recoveryModuleClassNames",
                recoveryPropertyManager.getRecoveryEnvironmentBean().getRecoveryModuleClassNames(),
                AtomicActionRecoveryModule.class, XARecoveryModule.class);
        checkClassNames("JTAEnvironmentBean.xaResourceOrphanFilterClassNames",
                jtaPropertyManager.getJTAEnvironmentBean().getXaResourceOrphanFilterClassNames(),
                JTATransactionLogXAResourceOrphanFilter.class, JTANodeNameXAResourceOrphanFilter.class,
                JTAActionStatusServiceXAResourceOrphanFilter.class);
    }

    private void checkClassNames(String name, List<String> classNames, Class<?>... requiredClasses) {
        Stream.of(requiredClasses).map(Class::getName).filter(required -> !classNames.contains(required))
                .forEach(missing -> problems.add(name + " lacks " + missing + ", which recovery needs"));
    }

    private void checkStoreType() {
        String type = arjPropertyManager.getObjectStoreEnvironmentBean().getObjectStoreType();
        if (!List.of(DEFAULT_STORE_TYPE, JOURNAL_STORE_TYPE, XALOG_STORE_TYPE).contains(type)) {
            problems.add("ObjectStoreEnvironmentBean.objectStoreType is " + type + ", which can lose decisions; remove"
                    + " it, and set objectStoreDir to a durable directory. To import its records, keep them in that"
                    + " directory, and set the system property " + PreviousObjectStore.TYPE_PROPERTY + " to that class"
                    + " for the first start");
        }
    }

    /** Replaces the default store or the journal by a log in the same directory, which imports its records. */
    private static RecoveryStore openObjectStore() {
        // The bean of the action store alone. The other two stores hold no decisions.
        ObjectStoreEnvironmentBean settings = BeanPopulator.getDefaultInstance(ObjectStoreEnvironmentBean.class);
        if (settings.getObjectStoreType().equals(JOURNAL_STORE_TYPE)) {
            System.setProperty(PreviousObjectStore.TYPE_PROPERTY, JOURNAL_STORE_TYPE);
            settings.setObjectStoreDir(
                    BeanPopulator.getDefaultInstance(HornetqJournalEnvironmentBean.class).getStoreDir());
        }
        settings.setObjectStoreType(XALOG_STORE_TYPE);
        // Narayana would replace an exception of the store's constructor by one without the reason.
        XalogObjectStore.openSharedLog();
        return StoreManager.getRecoveryStore();
    }

    /** Narayana reads these once, so a later change of their beans has no effect. */
    private void checkStartedValues(RecoveryStore store) {
        if (!(store instanceof XalogObjectStore)) {
            // XalogObjectStore alone would use another directory, and import the default store.
            String journalAdvice = !(store instanceof HornetqObjectStoreAdaptor) ? ""
                    : ", objectStoreDir to the journal's storeDir, and the system property "
                            + PreviousObjectStore.TYPE_PROPERTY + " to " + JOURNAL_STORE_TYPE;
            problems.add("Narayana has already opened " + store.getClass().getName() + ", which can lose decisions;"
                    + " register the clients first, or set ObjectStoreEnvironmentBean.objectStoreType to "
                    + XALOG_STORE_TYPE + journalAdvice);
        }
        String identifier = arjPropertyManager.getCoreEnvironmentBean().getNodeIdentifier();
        if (!identifier.equals(TxControl.getXANodeName())) {
            problems.add("CoreEnvironmentBean.nodeIdentifier is " + identifier + ", but Narayana has started with "
                    + TxControl.getXANodeName() + "; set it before the first use of Narayana");
        }
        checkSwitch("asyncPrepare", TxControl.getAsyncPrepare(), false);
        checkSwitch("maintainHeuristics", TxControl.getMaintainHeuristics(), true);
        checkSwitch("readonlyOptimisation", TxControl.isReadonlyOptimisation(), true);
    }
}
