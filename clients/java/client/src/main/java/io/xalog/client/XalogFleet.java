package io.xalog.client;

import io.xalog.client.internal.Store;
import io.xalog.client.internal.commit.FleetCoordinator;
import io.xalog.client.internal.commit.OneSyncCommit;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import javax.transaction.xa.Xid;

/**
 * Presents several stores to a transaction manager as one resource. Create one for the application, and share it.
 *
 * <p>If a transaction has no other resource, the manager delegates its decision, and the commit takes one sync and no
 * decision log. Should this JVM die, any other with a fleet of those stores finishes the commit, and this fleet does
 * the same for the others. Beside another resource, the manager's log decides, as usual.
 */
public final class XalogFleet implements AutoCloseable {
    /** Null unless the fleet is from a file. */
    private final NamedClients namedClients;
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
        this(clients, null);
    }

    private XalogFleet(Collection<XalogClient> clients, NamedClients namedClients) {
        this.namedClients = namedClients;
        coordinator = new FleetCoordinator(clients.stream().map(XalogClient::getStore).toList());
        coordinator.startScans();
    }

    /** {@link #fromFile(Path)} for the path in the environment variable XALOG_FLEET. */
    public static XalogFleet fromEnvironment() {
        String path = System.getenv("XALOG_FLEET");
        if (path == null || path.isEmpty()) {
            throw new IllegalArgumentException("XALOG_FLEET is unset or empty; expected the path of a fleet file");
        }
        return fromFile(Path.of(path));
    }

    /** {@link #fromFile(Path, BiConsumer)} with the clients' default settings. */
    public static XalogFleet fromFile(Path path) {
        return fromFile(path, (name, builder) -> { });
    }

    /**
     * Creates a client for each store of a fleet file. The file's later stores and addresses take effect within a
     * second. An invalid version of it changes nothing, and is logged.
     *
     * @param configurer gets each store's name and builder, for TLS and timeouts, and may run on another thread
     * @throws IllegalArgumentException if the file is unreadable or invalid; the message names the line
     */
    public static XalogFleet fromFile(Path path, BiConsumer<String, XalogClient.Builder> configurer) {
        NamedClients clients = new NamedClients(path, configurer);
        XalogFleet fleet = new XalogFleet(clients.getClients().values(), clients);
        clients.observeClients(present -> { }, client -> fleet.coordinator.addStore(client.getStore()));
        clients.startPolling();
        return fleet;
    }

    /** Creates a session for transactions that a transaction manager drives. Makes no request. */
    public FleetSession createSession() {
        return new FleetSession(this);
    }

    /** The present clients, in the order in which the fleet got them. */
    public List<XalogClient> getClients() {
        return coordinator.getStores().stream().map(Store::getClient).toList();
    }

    /**
     * The client of the fleet file's store with this name.
     *
     * @throws IllegalArgumentException if the file has no such store
     */
    public XalogClient getClient(String name) {
        return getNamedClients().getClient(name);
    }

    /** The names of the fleet file's present stores. */
    public List<String> listStoreNames() {
        return List.copyOf(getNamedClients().getClients().keySet());
    }

    /**
     * Applies the fleet file now.
     *
     * @throws IllegalArgumentException if it is unreadable or invalid, which changes nothing
     */
    public void reload() {
        getNamedClients().reload();
    }

    private NamedClients getNamedClients() {
        if (namedClients == null) {
            throw new IllegalStateException("this fleet has no file, so its stores have no names; use fromFile");
        }
        return namedClients;
    }

    void observeClients(Consumer<List<XalogClient>> acceptPresent, Consumer<XalogClient> acceptLater) {
        if (namedClients == null) {
            acceptPresent.accept(getClients());
        } else {
            namedClients.observeClients(acceptPresent, acceptLater);
        }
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
     * have reached all their stores. It then closes the clients of a fleet file. It leaves any others open,
     * so call it before closing those.
     */
    @Override
    public void close() {
        if (namedClients == null) {
            coordinator.close();
            return;
        }
        namedClients.stopReloading();
        try {
            coordinator.close();
        } finally {
            namedClients.close();
        }
    }

    @Override
    public String toString() {
        return coordinator.toString();
    }

    FleetCoordinator getCoordinator() {
        return coordinator;
    }
}
