package io.xalog.jtacheck;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The network between one JVM and the stores. A client also connects to the addresses that members report, so the JVM
 * resolves their host name to a loopback address of this proxy, which forwards every member's port. Rare delays reorder
 * the requests of different stores.
 */
final class NetworkProxy implements AutoCloseable {
    static final String MEMBER_HOST = "localhost";
    private static final AtomicInteger NEXT_HOST_NUMBER = new AtomicInteger(2);
    private static final int DELAYED_READ_INTERVAL = 200;
    private static final int MAX_DELAY_MILLIS = 200;

    /** One direction of the connections to all members of one store. */
    record Link(int storeIndex, boolean carriesRequests) {
        @Override
        public String toString() {
            return (carriesRequests ? "no requests to " : "no responses from ") + storeIndex;
        }
    }

    private final String address = "127.0.0." + NEXT_HOST_NUMBER.getAndIncrement();
    private final List<ServerSocket> listeners = new ArrayList<>();
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private volatile Set<Link> blockedLinks = Set.of();
    private volatile long resetNanos = System.nanoTime();

    NetworkProxy(List<Store> stores) throws IOException {
        for (Store store : stores) {
            for (int port : store.listPorts()) {
                ServerSocket listener = new ServerSocket(port, 0, InetAddress.getByName(address));
                listeners.add(listener);
                threads.submit(() -> {
                    while (true) {
                        Socket client = listener.accept();
                        threads.submit(() -> serveConnection(client, store.index));
                    }
                });
            }
        }
    }

    /** Returns the value for the JVM's jdk.net.hosts.file. The managers look up the machine's own name. */
    Path writeHostsFile(Path directory) throws IOException {
        return Files.writeString(Files.createDirectories(directory).resolve("hosts").toAbsolutePath(),
                address + " " + MEMBER_HOST + " " + InetAddress.getLocalHost().getHostName() + "\n");
    }

    /** A link delivers its bytes once it is unblocked, even if their sender has closed the connection meanwhile. */
    void setBlockedLinks(Set<Link> links) {
        blockedLinks = links;
    }

    /** Each existing connection drops its undelivered bytes, and closes. */
    void resetConnections() {
        resetNanos = System.nanoTime();
    }

    private Void serveConnection(Socket client, int storeIndex) throws Exception {
        try (client; Socket member = new Socket(InetAddress.getLoopbackAddress(), client.getLocalPort())) {
            Future<Void> responses = threads.submit(() -> copyBytes(member, client, new Link(storeIndex, false)));
            copyBytes(client, member, new Link(storeIndex, true));
            return responses.get();
        }
    }

    private Void copyBytes(Socket source, Socket destination, Link link) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        byte[] buffer = new byte[1 << 16];
        try {
            destination.setTcpNoDelay(true);
            for (int size = 0; size >= 0 && resetNanos < startNanos;) {
                destination.getOutputStream().write(buffer, 0, size);
                size = source.getInputStream().read(buffer);
                if (ThreadLocalRandom.current().nextInt(DELAYED_READ_INTERVAL) == 0) {
                    Thread.sleep(ThreadLocalRandom.current().nextInt(MAX_DELAY_MILLIS));
                }
                while (blockedLinks.contains(link)) {
                    Thread.sleep(5);
                }
            }
        } catch (IOException expected) {
            // One side has closed the connection.
        }
        destination.shutdownOutput();
        return null;
    }

    @Override
    public void close() throws IOException {
        for (ServerSocket listener : listeners) {
            listener.close();
        }
        threads.shutdownNow();
    }
}
