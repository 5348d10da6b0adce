package io.xalog.client;

import java.io.IOException;
import java.io.InputStream;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;

/** A TCP proxy in front of a node. Its faults apply to the connections that exist when they are set. */
public final class FaultProxy implements AutoCloseable {
    /** One direction of one connection. */
    private final class Pipe extends Thread {
        private final Socket source;
        private final Socket destination;
        private volatile boolean discardsBytes;

        Pipe(Socket source, Socket destination) {
            this.source = source;
            this.destination = destination;
        }

        @Override
        public void run() {
            byte[] buffer = new byte[1 << 16];
            try (source; destination) {
                InputStream input = readsAhead ? readAhead() : source.getInputStream();
                long remainingBytes = byteLimit;
                for (int size = 0; size >= 0 && size <= remainingBytes; size = input.read(buffer)) {
                    remainingBytes -= size;
                    if (!discardsBytes) {
                        destination.getOutputStream().write(buffer, 0, size);
                        LockSupport.parkNanos(nanosPerByte * size);
                    }
                }
            } catch (IOException expected) {
                // One side closed the connection.
            }
        }

        private InputStream readAhead() throws IOException {
            PipedOutputStream output = new PipedOutputStream();
            InputStream input = new PipedInputStream(output, 16 << 20);
            new Thread(() -> {
                byte[] buffer = new byte[1 << 16];
                try (output) {
                    for (int size = 0; size >= 0; size = source.getInputStream().read(buffer)) {
                        output.write(buffer, 0, size);
                        output.flush();
                    }
                } catch (IOException expected) {
                    // One side closed the connection.
                }
            }).start();
            return input;
        }
    }

    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final List<Pipe> requestPipes = new CopyOnWriteArrayList<>();
    private final List<Pipe> responsePipes = new CopyOnWriteArrayList<>();
    private volatile boolean refusesConnections;
    private volatile long nanosPerByte;
    private volatile boolean readsAhead;
    private volatile long byteLimit = Long.MAX_VALUE;

    public FaultProxy(String nodeEndpoint) throws IOException {
        int nodePort = Integer.parseInt(nodeEndpoint.split(":")[1]);
        new Thread(() -> acceptConnections(nodePort)).start();
    }

    private void acceptConnections(int nodePort) {
        try {
            while (true) {
                Socket clientSocket = listener.accept();
                if (refusesConnections) {
                    clientSocket.close();
                    continue;
                }
                Socket nodeSocket = new Socket(InetAddress.getLoopbackAddress(), nodePort);
                clientSocket.setTcpNoDelay(true);
                nodeSocket.setTcpNoDelay(true);
                startPipe(requestPipes, new Pipe(clientSocket, nodeSocket));
                startPipe(responsePipes, new Pipe(nodeSocket, clientSocket));
            }
        } catch (IOException expected) {
            // close() closed the listener.
        }
    }

    private static void startPipe(List<Pipe> pipes, Pipe pipe) {
        pipes.add(pipe);
        pipe.start();
    }

    public String getEndpoint() {
        return "127.0.0.1:" + listener.getLocalPort();
    }

    public void discardRequests() {
        requestPipes.forEach(pipe -> pipe.discardsBytes = true);
    }

    public void discardResponses() {
        responsePipes.forEach(pipe -> pipe.discardsBytes = true);
    }

    public void setNanosPerByte(long nanos) {
        nanosPerByte = nanos;
    }

    /** Later connections buffer 16 MiB in each direction. */
    public void enableReadAhead() {
        readsAhead = true;
    }

    /** Later connections are closed after this many bytes in one direction. */
    void setByteLimit(long byteCount) {
        byteLimit = byteCount;
    }

    public void setRefusesConnections(boolean isRefusing) {
        refusesConnections = isRefusing;
    }

    public void closeConnections() throws IOException {
        for (Pipe pipe : requestPipes) {
            pipe.source.close();
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
        closeConnections();
    }
}
