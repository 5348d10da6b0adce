package io.xalog.client.atomikos;

import com.atomikos.icatch.TransactionServicePlugin;
import com.atomikos.icatch.config.Configuration;
import java.util.List;

/** Checks the configuration before Atomikos opens its log, and then starts recovery. Atomikos loads it as a service. */
public final class AtomikosPlugin implements TransactionServicePlugin {
    /**
     * Guarded by the class lock of Configuration. Static, because Atomikos keeps the plugins of a failed init() and
     * adds new instances in the next.
     */
    private static AtomikosAdapter adapter;

    @Override
    public void beforeInit() {
        List<AtomikosResource> resources = listResources();
        if (!resources.isEmpty()) {
            AtomikosSettings.checkProperties(Configuration.getResources().size() > resources.size());
        }
        AtomikosSettings.checkResourceNames(resources.stream().map(AtomikosResource::getName).toList());
        closeAdapter();
        adapter = resources.isEmpty() ? null : new AtomikosAdapter();
    }

    @Override
    public void afterInit() {
        if (adapter != null) {
            adapter.loadEarlierTransactions();
            listResources().forEach(resource -> resource.startRecovery(adapter));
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
