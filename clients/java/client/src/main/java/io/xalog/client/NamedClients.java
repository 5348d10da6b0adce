package io.xalog.client;

import io.xalog.client.internal.fleet.FleetFile;
import io.xalog.client.internal.fleet.FleetStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The clients of a fleet file's stores. It owns them. */
final class NamedClients {
    private static final int MAX_LISTED_NAME_COUNT = 10;

    private final FleetFile file;
    private final BiConsumer<String, XalogClient.Builder> configurer;
    /** The latest is first, so that a client is registered for recovery before the fleet, which came first, has it. */
    private final List<Consumer<XalogClient>> listeners = new ArrayList<>();
    /** Replaced as a whole, once every listener has a new client. */
    private volatile Map<String, XalogClient> clients = Map.of();

    NamedClients(Path path, BiConsumer<String, XalogClient.Builder> configurer) {
        file = new FleetFile(path);
        this.configurer = configurer;
        try {
            reload();
        } catch (RuntimeException exception) {
            close();
            throw exception;
        }
    }

    void startPolling() {
        file.startPolling(this::reload);
    }

    synchronized void reload() {
        if (!file.isClosed()) {
            file.reload(this::applyStore);
        }
    }

    private void applyStore(FleetStore store) {
        if (clients.containsKey(store.name())) {
            clients.get(store.name()).setAddresses(store.addresses());
            return;
        }
        XalogClient.Builder builder = XalogClient.newBuilder(store.formatEndpoint());
        configurer.accept(store.name(), builder);
        XalogClient client = builder.setStoreId(store.storeId()).build();
        try {
            listeners.forEach(listener -> listener.accept(client));
        } catch (RuntimeException exception) {
            client.close();
            throw exception;
        }
        Map<String, XalogClient> newClients = new LinkedHashMap<>(clients);
        newClients.put(store.name(), client);
        clients = Collections.unmodifiableMap(newClients);
    }

    /** Each client reaches exactly one of the two. */
    synchronized void observeClients(Consumer<List<XalogClient>> acceptPresent, Consumer<XalogClient> acceptLater) {
        acceptPresent.accept(List.copyOf(clients.values()));
        listeners.add(0, acceptLater);
    }

    Map<String, XalogClient> getClients() {
        return clients;
    }

    XalogClient getClient(String name) {
        XalogClient client = clients.get(name);
        if (client != null) {
            return client;
        }
        List<String> names = List.copyOf(clients.keySet());
        int listedCount = Math.min(names.size(), MAX_LISTED_NAME_COUNT);
        throw new IllegalArgumentException(file + " has no store \"" + name + "\"; it has "
                + String.join(", ", names.subList(0, listedCount))
                + (listedCount < names.size() ? " and " + (names.size() - listedCount) + " more" : ""));
    }

    /** No client is added after it returns. */
    synchronized void stopReloading() {
        file.close();
    }

    void close() {
        stopReloading();
        clients.values().forEach(XalogClient::close);
    }
}
