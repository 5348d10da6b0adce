package io.xalog.client.atomikos;

import com.atomikos.icatch.TransactionServicePlugin;
import com.atomikos.icatch.config.Configuration;
import com.atomikos.recovery.OltpLog;
import com.atomikos.recovery.OltpLogFactory;
import io.xalog.client.log.DecisionLog;
import java.nio.file.Files;
import java.util.List;

/**
 * Checks the configuration, supplies Atomikos's log, and then starts recovery. Atomikos loads it as a service of both
 * types. An application that has never registered an AtomikosResource keeps Atomikos's own log.
 */
public final class AtomikosPlugin implements TransactionServicePlugin, OltpLogFactory {
    /**
     * Guarded by the class lock of Configuration. Static, because Atomikos keeps the plugins of a failed init() and
     * adds new instances in the next.
     */
    private static AtomikosAdapter adapter;

    @Override
    public void beforeInit() {
        List<AtomikosResource> resources = listResources();
        if (!resources.isEmpty()) {
            AtomikosSettings.overrideDefaults();
            AtomikosSettings.checkProperties(Configuration.getResources().size() > resources.size());
            AtomikosSettings.pinThrowOnHeuristic();
        }
        if (!DecisionLog.isDisklessJvm()) {
            AtomikosSettings.checkResourceNames(resources.stream().map(AtomikosResource::getName).toList());
        }
        closeAdapter();
        if (!resources.isEmpty() || !Files.notExists(AtomikosLog.resolveLogFile())) {
            AtomikosLog log = AtomikosLog.openLog();
            try {
                adapter = new AtomikosAdapter(log);
            } catch (RuntimeException exception) {
                log.close();
                throw exception;
            }
        }
    }

    /** Null selects Atomikos's own log. */
    @Override
    public OltpLog createOltpLog() {
        return adapter == null ? null : adapter.getLog();
    }

    @Override
    public void afterInit() {
        if (adapter != null) {
            TransactionIdGenerator.installGenerator();
            ForcedShutdown.installHandler();
            adapter.observeTransactions();
            listResources().forEach(resource -> resource.startRecovery(adapter));
            AtomikosFleetResource.addResource(listResources());
            CommitReplay.startReplays(adapter.getLog());
        }
    }

    @Override
    public void afterShutdown() {
        closeAdapter();
    }

    private static void closeAdapter() {
        if (adapter != null) {
            adapter.close();
            adapter = null;
        }
    }

    private static List<AtomikosResource> listResources() {
        return Configuration.getResources().stream()
                .filter(AtomikosResource.class::isInstance)
                .map(AtomikosResource.class::cast)
                .toList();
    }
}
