package io.xalog.client.atomikos;

import com.atomikos.datasource.xa.XATransactionalResource;
import com.atomikos.icatch.RecoveryService;
import com.atomikos.recovery.PendingTransactionRecord;
import io.xalog.client.XalogClient;
import io.xalog.client.jdbc.PostgresBranches;
import io.xalog.client.jdbc.UnsupportedResources;
import java.util.Collection;
import javax.transaction.xa.XAResource;

/**
 * Describes one node to Atomikos, which enlists and recovers only resources that it knows. Pass it to
 * {@code Configuration.addResource} before the transaction manager starts. A later call throws
 * IllegalStateException, as does the manager's {@code init()} if it has an unsafe setting.
 */
public final class AtomikosResource extends XATransactionalResource {
    static final String SUPPORTED_POOL = "AtomikosDataSourceBean";

    private final XalogClient client;
    /** Set by init(), if the resource is registered by then. */
    private volatile NodeRecovery recovery;
    private volatile CoordinatorObserver observer;

    /** uniqueName has at most 45 bytes and must stay the same across restarts. */
    public AtomikosResource(String uniqueName, XalogClient client) {
        super(uniqueName);
        if (uniqueName.isBlank() || uniqueName.chars().anyMatch(Character::isISOControl)) {
            throw new IllegalArgumentException("uniqueName is blank or contains a control character");
        }
        this.client = client;
    }

    XalogClient getClient() {
        return client;
    }

    void startRecovery(AtomikosAdapter adapter) {
        observer = adapter.getLog().getObserver();
        if (recovery == null) {
            recovery = new NodeRecovery(getName(), adapter, client);
            recovery.startScans();
        }
    }

    /** addResource calls this, with null unless Atomikos is running. */
    @Override
    public void setRecoveryService(RecoveryService service) {
        if (service != null && recovery == null) {
            throw new IllegalStateException("resource " + getName() + " was added after Atomikos started, when its"
                    + " recovery may have deleted the node's decisions; call Configuration.addResource before init()");
        }
        super.setRecoveryService(service);
    }

    /** Atomikos calls this on every registered resource, for each resource that anything enlists through JTA. */
    @Override
    public boolean usesXAResource(XAResource resource) {
        UnsupportedResources.checkEnlistment(resource, SUPPORTED_POOL);
        if (observer != null && PostgresBranches.isPostgresBranch(resource)) {
            observer.recordAllResources();
        }
        return super.usesXAResource(resource);
    }

    /** False keeps the decisions in the log, and ends Atomikos's scan, which {@link AtomikosLog} completes. */
    @Override
    public boolean recover(long startMillis, Collection<PendingTransactionRecord> committing,
            Collection<PendingTransactionRecord> inDoubt) {
        return recovery != null && recovery.scanNode();
    }

    /** Decides whether the shutdown message permits deleting the log. */
    @Override
    public boolean hasPendingParticipantsFromLastRecoveryScan() {
        return recovery == null || recovery.hasPendingBranches();
    }

    @Override
    public void close() {
        super.close();
        if (recovery != null) {
            recovery.stopScans();
        }
    }

    @Override
    protected XAResource refreshXAConnection() {
        return client.createSession().getXAResource();
    }
}
