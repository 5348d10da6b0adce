package io.xalog.client.atomikos;

import com.atomikos.datasource.xa.XAResourceTransaction;
import com.atomikos.datasource.xa.XATransactionalResource;
import com.atomikos.icatch.config.Configuration;
import com.atomikos.recovery.PendingTransactionRecord;
import io.xalog.client.FleetResources;
import io.xalog.client.XalogClient;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.transaction.xa.XAResource;

/**
 * Lets Atomikos enlist the resource of any fleet whose clients are all registered. Each store's
 * {@link AtomikosResource} recovers its part of such a branch, so that one store that is down blocks no other.
 */
final class AtomikosFleetResource extends XATransactionalResource {
    private static final String NAME = "xalog-fleet";

    private final Map<XalogClient, String> resourceNames;

    private AtomikosFleetResource(List<AtomikosResource> resources) {
        super(NAME);
        resourceNames = resources.stream().collect(
                Collectors.toMap(AtomikosResource::getClient, AtomikosResource::getName, (first, second) -> first));
    }

    /** Atomikos removes its resources at its shutdown. */
    static void addResource(List<AtomikosResource> resources) {
        if (Configuration.getResource(NAME) == null) {
            Configuration.addResource(new AtomikosFleetResource(resources));
        }
    }

    /** The resources that must all have received a branch's commit before its record is deleted. */
    static Stream<String> listRecoveringResources(XAResourceTransaction branch) {
        List<XalogClient> clients = FleetResources.listPreparedClients(BranchResources.getResource(branch));
        // Configuration.getResource would block during a shutdown, which in turn waits for this transaction.
        Object resource = PrivateFields.getField(XAResourceTransaction.class, "resource", branch);
        return resource instanceof AtomikosFleetResource fleetResource && !clients.isEmpty()
                ? clients.stream().map(fleetResource.resourceNames::get) : Stream.of(branch.getResourceName());
    }

    @Override
    public boolean usesXAResource(XAResource resource) {
        List<XalogClient> clients = FleetResources.listFleetClients(resource);
        for (XalogClient client : clients) {
            if (!resourceNames.containsKey(client)) {
                throw new IllegalStateException("the fleet's " + client + " has no AtomikosResource, so its branches"
                        + " would not be recovered; pass one to Configuration.addResource before init()");
            }
        }
        return !clients.isEmpty();
    }

    @Override
    public boolean recover(long startMillis, Collection<PendingTransactionRecord> committing,
            Collection<PendingTransactionRecord> inDoubt) {
        return true;
    }

    @Override
    public boolean hasPendingParticipantsFromLastRecoveryScan() {
        return false;
    }

    @Override
    protected XAResource refreshXAConnection() {
        return FleetResources.createReplayResource();
    }
}
