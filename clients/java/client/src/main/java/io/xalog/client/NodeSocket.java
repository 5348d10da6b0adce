package io.xalog.client;

import io.grpc.netty.shaded.io.netty.util.ReferenceCountUtil;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;

/** A connected non-blocking socket, with or without TLS. After the handshake, one thread may read while one writes. */
final class NodeSocket {
    /** Exceeds a TLS record, encrypted or not. */
    static final int RECORD_BUFFER_SIZE = 17 << 10;

    private final SocketChannel socket;
    /** Null without TLS, as are the buffers. Between calls, their remaining bytes are the pending ones. */
    private final SSLEngine engine;
    private final ByteBuffer receivedRecords;
    private final ByteBuffer unsentRecords;

    NodeSocket(SocketChannel socket, SSLEngine engine) throws SSLException {
        this.socket = socket;
        this.engine = engine;
        receivedRecords = engine == null ? null : ByteBuffer.allocateDirect(2 * RECORD_BUFFER_SIZE).flip();
        unsentRecords = engine == null ? null : ByteBuffer.allocateDirect(RECORD_BUFFER_SIZE).flip();
        if (engine != null) {
            engine.beginHandshake();
        }
    }

    /** Returns false if the socket must become ready first. Early data goes to target. */
    boolean continueHandshake(ByteBuffer target) throws IOException {
        while (engine != null) {
            switch (engine.getHandshakeStatus()) {
                case NEED_TASK -> {
                    engine.getDelegatedTask().run();
                    // BoringSSL's engine continues with the records that it has consumed only in another call.
                    checkResult(engine.unwrap(ByteBuffer.allocate(0), target));
                }
                case NEED_WRAP -> {
                    if (!sendRecords()) {
                        return false;
                    }
                    wrapRecord(ByteBuffer.allocate(0));
                }
                case NEED_UNWRAP -> {
                    if (!sendRecords() || !unwrapRecord(target) && !receiveRecords()) {
                        return false;
                    }
                }
                default -> {
                    return true;
                }
            }
        }
        return true;
    }

    boolean hasUnsentRecords() {
        return engine != null && unsentRecords.hasRemaining();
    }

    /** Makes one system call, so the socket may stay readable. {@link #unwrapRecord} may then have more. */
    void receiveBytes(ByteBuffer target) throws IOException {
        if (engine == null) {
            readSocket(target);
        } else {
            receiveRecords();
        }
    }

    /** Returns false if no whole record has arrived. target must have RECORD_BUFFER_SIZE bytes remaining. */
    boolean unwrapRecord(ByteBuffer target) throws IOException {
        if (engine == null || !receivedRecords.hasRemaining()) {
            return false;
        }
        SSLEngineResult result = checkResult(engine.unwrap(receivedRecords, target));
        return result.getStatus() != SSLEngineResult.Status.BUFFER_UNDERFLOW;
    }

    /** Returns whether source and all earlier bytes are sent. */
    boolean sendBytes(ByteBuffer source) throws IOException {
        if (engine == null) {
            socket.write(source);
            return !source.hasRemaining();
        }
        while (sendRecords()) {
            if (!source.hasRemaining()) {
                return true;
            }
            wrapRecord(source);
        }
        return false;
    }

    private void wrapRecord(ByteBuffer source) throws IOException {
        checkResult(engine.wrap(source, unsentRecords.clear()));
        unsentRecords.flip();
    }

    private boolean sendRecords() throws IOException {
        if (unsentRecords.hasRemaining()) {
            socket.write(unsentRecords);
        }
        return !unsentRecords.hasRemaining();
    }

    private boolean receiveRecords() throws IOException {
        int byteCount = readSocket(receivedRecords.compact());
        receivedRecords.flip();
        return byteCount > 0;
    }

    private int readSocket(ByteBuffer target) throws IOException {
        int byteCount = socket.read(target);
        if (byteCount < 0) {
            throw new EOFException("the node closed the connection");
        }
        return byteCount;
    }

    private static SSLEngineResult checkResult(SSLEngineResult result) throws IOException {
        return switch (result.getStatus()) {
            case OK, BUFFER_UNDERFLOW -> result;
            case CLOSED -> throw new EOFException("the node closed the TLS session");
            case BUFFER_OVERFLOW -> throw new SSLException("a TLS record exceeds " + RECORD_BUFFER_SIZE + " bytes");
        };
    }

    /** Frees the engine's native memory. Later calls fail. */
    void releaseEngine() {
        ReferenceCountUtil.release(engine);
    }
}
