package io.xalog.recordcheck;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The network between one JVM and the stores. It is an HTTP proxy, because a client also connects to the addresses
 * that members report, and would bypass a forwarded port. Rare delays reorder the requests of different stores.
 */
final class NetworkProxy implements AutoCloseable {
    private static final int DELAYED_READ_INTERVAL = 200;
    private static final int MAX_DELAY_MILLIS = 200;

    /** One direction of the connections to all members of one store. */
    record Link(int storeIndex, boolean carriesRequests) {
        @Override
        public String toString() {
            return (carriesRequests ? "no requests to " : "no responses from ") + storeIndex;
        }
    }

    private final List<Store> stores;
    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private volatile Set<Link> blockedLinks = Set.of();
    private volatile long resetNanos = System.nanoTime();

    NetworkProxy(List<Store> stores) throws IOException {
        this.stores = stores;
        threads.submit(() -> {
            while (true) {
                Socket client = listener.accept();
                threads.submit(() -> serveConnection(client));
            }
        });
    }

    List<String> getJvmOptions() {
        return List.of("-Dhttps.proxyHost=127.0.0.1", "-Dhttps.proxyPort=" + listener.getLocalPort(),
                "-Dhttp.nonProxyHosts=");
    }

    /** A link delivers its bytes once it is unblocked, even if their sender has closed the connection meanwhile. */
    void setBlockedLinks(Set<Link> links) {
        blockedLinks = links;
    }

    /** Each existing connection drops its undelivered bytes, and closes. */
    void resetConnections() {
        resetNanos = System.nanoTime();
    }

    /** Closes the connection unless it is for a member of one of the stores. */
    private Void serveConnection(Socket client) throws Exception {
        try (client) {
            String address = readConnectAddress(client.getInputStream());
            int storeIndex = stores.stream().filter(store -> store.hasMember(address)).findFirst().orElseThrow().index;
            int port = Integer.parseInt(address.split(":")[1]);
            try (Socket member = new Socket(InetAddress.getLoopbackAddress(), port)) {
                client.getOutputStream().write(Keys.encodeText("HTTP/1.1 200 OK\r\n\r\n"));
                Future<Void> responses = threads.submit(() -> copyBytes(member, client, new Link(storeIndex, false)));
                copyBytes(client, member, new Link(storeIndex, true));
                return responses.get();
            }
        }
    }

    private static String readConnectAddress(InputStream input) throws IOException {
        StringBuilder header = new StringBuilder();
        while (header.indexOf("\r\n\r\n") < 0) {
            int character = input.read();
            if (character < 0) {
                throw new IOException("the connection ended inside the header " + header);
            }
            header.append((char) character);
        }
        return header.toString().split(" ")[1];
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
        listener.close();
        threads.shutdownNow();
    }
}
