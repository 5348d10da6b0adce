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
    // Below the ephemeral range, so that no outgoing connection takes the port while its server is down.
    private static final int FIRST_PORT = 10_000;
    private static final int END_PORT = 32_000;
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
