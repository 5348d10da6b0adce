package io.xalog.testing;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

public final class Ports {
    /** The default is below the ephemeral range, so that no outgoing connection takes a stopped server's port. */
    private static final String[] PORT_RANGE =
            System.getenv().getOrDefault("TEST_PORT_RANGE", "10000-31999").split("-");
    private static final int FIRST_PORT = Integer.parseInt(PORT_RANGE[0]);
    private static final int END_PORT = Integer.parseInt(PORT_RANGE[1]) + 1;
    private static final int ATTEMPT_COUNT = 100;
    /** The UDP port with the same number reserves a TCP port against other JVMs too. */
    private static final Set<DatagramSocket> RESERVATIONS = ConcurrentHashMap.newKeySet();

    private Ports() {
    }

    public static int findFreePort() throws IOException {
        BindException failure = null;
        for (int attempt = 0; attempt < ATTEMPT_COUNT; attempt++) {
            int port = ThreadLocalRandom.current().nextInt(FIRST_PORT, END_PORT);
            try {
                RESERVATIONS.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
                new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
                return port;
            } catch (BindException exception) {
                failure = exception;
            }
        }
        throw new IOException("no free port in " + ATTEMPT_COUNT + " attempts", failure);
    }
}
