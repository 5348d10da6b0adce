package io.xalog.client;

import io.xalog.client.internal.commit.FleetCoordinator;
import javax.transaction.xa.XAResource;

/**
 * Runs operations on any of a fleet's stores, in the transaction in which its one {@link XAResource} is enlisted. It
 * holds no connection and needs no closing. It serves one transaction at a time and may be reused for the next.
 */
public final class FleetSession {
    private final FleetCoordinator fleet;
    private final FleetXaResource resource;

    FleetSession(FleetCoordinator fleet) {
        this.fleet = fleet;
        resource = new FleetXaResource(fleet);
    }

    /** The resource to pass to {@code Transaction.enlistResource}, once for each transaction. */
    public XAResource getXAResource() {
        return resource;
    }

    /**
     * Returns the operations on one store, which need no further enlistment. Makes no request.
     *
     * @throws IllegalArgumentException if client is not one of the fleet's
     */
    public XalogSession getSession(XalogClient client) {
        fleet.checkMembership(client.getStore());
        return new XalogSession(resource, () -> resource.getCurrentBranch().getStoreBranch(client.getStore()));
    }
}
