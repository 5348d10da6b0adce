package io.xalog.client;

import io.xalog.client.internal.Store;
import io.xalog.client.internal.branch.Branch;
import io.xalog.client.internal.branch.BranchTable;
import io.xalog.client.internal.commit.OneSyncCommit;
import java.util.List;
import java.util.function.Consumer;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;

/** For the managers' adapters: what they need to know about the XAResource of a {@link FleetSession}. */
public final class FleetResources {
    private FleetResources() {
    }

    /** Passes the fleet's present clients to acceptPresent, and each later one to acceptLater before any use of it. */
    public static void observeClients(
            XalogFleet fleet, Consumer<List<XalogClient>> acceptPresent, Consumer<XalogClient> acceptLater) {
        fleet.observeClients(acceptPresent, acceptLater);
    }

    /** The clients with which the resource's fleet was created. Empty for any other resource. */
    public static List<XalogClient> listFleetClients(XAResource resource) {
        return resource instanceof FleetXaResource fleetResource
                ? listClients(fleetResource.listFleetStores()) : List.of();
    }

    /** The clients of the stores on which the resource has prepared any branch. Empty for any other resource. */
    public static List<XalogClient> listPreparedClients(XAResource resource) {
        return resource instanceof FleetXaResource fleetResource
                ? listClients(fleetResource.listPreparedStores()) : List.of();
    }

    /** Whether a fleet's one-phase commit of managerXid has recently reported an unknown outcome. */
    public static boolean isUnknownOneSyncCommit(Xid managerXid) {
        return OneSyncCommit.findUnknownCommit(XalogXid.copyOf(managerXid)) != null;
    }

    /** Whether any of this JVM's branches in the global transaction of managerXid has written. */
    public static boolean hasWrites(Xid managerXid) {
        return BranchTable.listBranches(XalogXid.copyOf(managerXid)).stream().anyMatch(Branch::hasWrites);
    }

    /** A resource that repeats the decision of any fleet's branch, through the registered clients. */
    public static XAResource createReplayResource() {
        return new FleetXaResource(null);
    }

    private static List<XalogClient> listClients(List<Store> stores) {
        return stores.stream().map(Store::getClient).toList();
    }
}
