package io.xalog.client;

import javax.transaction.xa.XAResource;

/**
 * Runs operations on any of a fleet's stores, in the transaction in which its one {@link XAResource} is enlisted. It
 * holds no connection and needs no closing. It serves one transaction at a time and may be reused for the next.
 */
public final class FleetSession {
    private final XalogFleet fleet;
    private final FleetXaResource resource;

    FleetSession(XalogFleet fleet) {
        this.fleet = fleet;
        resource = new FleetXaResource(fleet.getCoordinator());
    }

    /** The resource to pass to {@code Transaction.enlistResource}, once for each transaction. */
    public XAResource getXAResource() {
        return resource;
    }

    /** {@link #getSession(XalogClient)} for the fleet file's store with this name. */
    public XalogSession getSession(String storeName) {
        return getSession(fleet.getClient(storeName));
    }

    /**
     * Returns the operations on one store, which need no further enlistment. Makes no request.
     *
     * @throws IllegalArgumentException if client is not one of the fleet's
     */
    public XalogSession getSession(XalogClient client) {
        fleet.getCoordinator().checkMembership(client.getStore());
        return new XalogSession(resource, () -> resource.getCurrentBranch().getStoreBranch(client.getStore()));
    }
}
