package io.xalog.client.narayana;

import com.arjuna.ats.arjuna.common.RecoveryEnvironmentBean;
import com.arjuna.ats.arjuna.common.recoveryPropertyManager;
import com.arjuna.ats.arjuna.recovery.RecoveryManager;
import com.arjuna.ats.internal.jta.recovery.arjunacore.XARecoveryModule;
import com.arjuna.ats.jta.recovery.XAResourceRecoveryHelper;
import io.xalog.client.FleetResources;
import io.xalog.client.XalogClient;
import io.xalog.client.XalogFleet;
import io.xalog.client.log.DecisionLog;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import javax.transaction.xa.XAResource;

/** Lets Narayana's periodic recovery find the in-doubt branches of one node. */
public final class NarayanaRecoveryHelper implements XAResourceRecoveryHelper {
    private static final int FIRST_SCAN_BACKOFF_SECONDS = 2;
    private static final int FIRST_SCAN_TIMEOUT_SECONDS = 10;
    private static final Map<XalogClient, NarayanaRecoveryHelper> HELPERS = new ConcurrentHashMap<>();

    /** Opens when the scan that the latest registerClients started has ended. */
    private static volatile CountDownLatch firstScanEnd = new CountDownLatch(0);
    private static volatile boolean isStopping;

    private volatile XAResource[] resources;

    /**
     * Also starts to resolve the branches that an earlier run of this JVM left undecided.
     *
     * @throws IllegalStateException if Narayana has an unsafe setting, which the message names
     */
    public NarayanaRecoveryHelper(XalogClient client) {
        resources = new XAResource[] {NarayanaAdapter.getInstance().startRecovery(client, null)};
        HELPERS.put(client, this);
    }

    /**
     * Starts Narayana's recovery manager, unless it is running, adds a helper for each client and starts a scan.
     *
     * @throws IllegalStateException if Narayana has an unsafe setting, which the message names
     */
    public static synchronized void registerClients(XalogClient... clients) {
        List<NarayanaRecoveryHelper> helpers = Stream.of(clients).map(NarayanaRecoveryHelper::new).toList();
        if (DecisionLog.isDisklessJvm()) {
            return;
        }
        // The backoff between a scan's passes lets this JVM's transactions finish, and at startup it has none.
        RecoveryEnvironmentBean settings = recoveryPropertyManager.getRecoveryEnvironmentBean();
        int backoffSeconds = settings.getRecoveryBackoffPeriod();
        settings.setRecoveryBackoffPeriod(Math.min(backoffSeconds, FIRST_SCAN_BACKOFF_SECONDS));
        RecoveryManager manager = RecoveryManager.manager();
        RecoveryScans scans = new RecoveryScans(manager);
        scans.guardPeriodicThread();
        try {
            XARecoveryModule module = findRecoveryModule(manager);
            RegisteredHelpers.installView(module);
            // It has them already, unless the application has replaced the list of filters since the store opened.
            XalogObjectStore.listOrphanFilters().forEach(module::addXAResourceOrphanFilter);
            helpers.forEach(module::addXAResourceRecoveryHelper);
        } finally {
            CountDownLatch scanEnd = new CountDownLatch(1);
            isStopping = false;
            Thread thread = new Thread(() -> {
                scans.runScan();
                scanEnd.countDown();
                if (backoffSeconds > FIRST_SCAN_BACKOFF_SECONDS) {
                    settings.setRecoveryBackoffPeriod(backoffSeconds);
                    // For the resources that the application registered too late for the shortened scan.
                    if (!isStopping) {
                        scans.runScan();
                    }
                }
            }, "xalog-first-recovery");
            thread.setDaemon(true);
            thread.start();
            firstScanEnd = scanEnd;
        }
    }

    /** {@link #registerClients} for the fleet's clients, and for each that its file gains, before its first branch. */
    public static void registerFleet(XalogFleet fleet) {
        FleetResources.observeClients(fleet, clients -> registerClients(clients.toArray(new XalogClient[0])),
                NarayanaRecoveryHelper::registerLaterClient);
    }

    /** Starts no scan with a shortened backoff, because this JVM has transactions by now. */
    private static void registerLaterClient(XalogClient client) {
        NarayanaRecoveryHelper helper = new NarayanaRecoveryHelper(client);
        if (!DecisionLog.isDisklessJvm()) {
            findRecoveryModule(RecoveryManager.manager()).addXAResourceRecoveryHelper(helper);
        }
    }

    /**
     * Waits for up to 10 s for the scan that registerClients started. Call it before closing the clients: otherwise
     * a JVM that runs for less than 2 s never delivers the commits that its earlier run logged.
     */
    public static void finishFirstScan() {
        isStopping = true;
        try {
            firstScanEnd.await(FIRST_SCAN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        } catch (InterruptedException interruption) {
            Thread.currentThread().interrupt();
        }
    }

    /** Excludes client from the later scans, for a JVM that closes it and keeps running. */
    public static void unregisterClient(XalogClient client) {
        NarayanaRecoveryHelper helper = HELPERS.remove(client);
        if (helper != null) {
            // Removing the helper would wait for a running scan.
            helper.resources = new XAResource[0];
        }
    }

    static XARecoveryModule findRecoveryModule(RecoveryManager manager) {
        return manager.getModules().stream()
                .filter(XARecoveryModule.class::isInstance)
                .map(XARecoveryModule.class::cast)
                .findFirst()
                .orElseThrow(() -> new IllegalStateException(
                        "RecoveryEnvironmentBean.recoveryModuleClassNames does not include XARecoveryModule"));
    }

    @Override
    public boolean initialise(String parameter) {
        return true;
    }

    @Override
    public XAResource[] getXAResources() {
        return resources.clone();
    }
}
