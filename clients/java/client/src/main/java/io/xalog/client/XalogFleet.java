package io.xalog.client;

import io.xalog.client.internal.commit.FleetCoordinator;
import io.xalog.client.internal.commit.OneSyncCommit;
import java.util.Collection;
import java.util.List;
import javax.transaction.xa.Xid;

/**
 * Presents several stores to a transaction manager as one resource. Create one for the application, and share it.
 *
 * <p>If a transaction has no other resource, the manager delegates its decision, and the commit takes one sync and no
 * decision log. Should this JVM die, any other with a fleet of those stores finishes the commit, and this fleet does
 * the same for the others. Beside another resource, the manager's log decides, as usual.
 */
public final class XalogFleet implements AutoCloseable {
    private final List<XalogClient> clients;
    private final FleetCoordinator coordinator;

    /** See {@link #XalogFleet(Collection)}. */
    public XalogFleet(XalogClient... clients) {
        this(List.of(clients));
    }

    /**
     * Starts to connect to the stores in the background, and to finish the commits that other JVMs have abandoned.
     *
     * @throws IllegalArgumentException unless there is at least one client, and each is of another store
     */
    public XalogFleet(Collection<XalogClient> clients) {
        this.clients = List.copyOf(clients);
        coordinator = new FleetCoordinator(this.clients.stream().map(XalogClient::getStore).toList());
        coordinator.startScans();
    }

    /** Creates a session for transactions that a transaction manager drives. Makes no request. */
    public FleetSession createSession() {
        return new FleetSession(coordinator);
    }

    public List<XalogClient> getClients() {
        return clients;
    }

    /**
     * Returns whether a commit took effect for which this JVM has reported {@link OutcomeUnknownException}. If it did
     * not, it never will.
     *
     * @throws OutcomeUnknownException if the stores' answers do not decide it within the request timeout
     */
    public boolean resolveOutcome(Xid xid) {
        return OneSyncCommit.resolveOutcome(XalogXid.copyOf(xid));
    }

    /**
     * Rolls back every commit that starts from now on, and waits for up to the request timeout until the running ones
     * have reached all their stores. Call it before closing the clients, which it leaves open.
     */
    @Override
    public void close() {
        coordinator.close();
    }

    @Override
    public String toString() {
        return coordinator.toString();
    }

    FleetCoordinator getCoordinator() {
        return coordinator;
    }
}
