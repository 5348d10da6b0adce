package io.xalog.client;

import com.google.common.net.HostAndPort;
import com.google.common.primitives.Ints;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.buffer.ByteBufAllocator;
import io.grpc.netty.shaded.io.netty.buffer.ByteBufUtil;
import io.grpc.netty.shaded.io.netty.buffer.Unpooled;
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.grpc.netty.shaded.io.netty.channel.nio.NioEventLoop;
import io.grpc.netty.shaded.io.netty.channel.nio.NioTask;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.*;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;

/** One HTTP/2 connection with one gRPC call at a time. A sender writes to the socket itself, and the loop reads. */
@SuppressWarnings("deprecation")
final class DirectChannel extends ManagedChannel implements NioTask<SocketChannel> {
    private static final int RECEIVE_WINDOW_SIZE = 8 << 20;
    private static final long BUSY_INTERVAL_NANOS = 1000L * Integer.getInteger("xalog.busyMicros", 0);

    private final HostAndPort endpoint;
    private final SslContext tlsContext;
    private final NioEventLoop loop;
    private final AtomicReference<Status> closeStatus = new AtomicReference<>();
    private final AtomicInteger nextStreamId = new AtomicInteger(1);
    private final Queue<Consumer<FrameWriter>> writes = new ConcurrentLinkedQueue<>();
    /** The thread that raises it from 0 owns writer until it is 0 again. The handshake owns it first. */
    private final AtomicInteger writeRequestCount = new AtomicInteger(1);
    private final FrameWriter writer = new FrameWriter();
    private final Runnable writeTask = this::runWrites;
    private volatile long lastWriteNanos;
    private volatile SocketChannel socketChannel;
    private volatile DirectCall<?, ?> call;
    private volatile int streamId;
    // Only the event loop writes the fields below.
    private Iterator<InetAddress> addresses;
    private SelectionKey key;
    private NodeSocket socket;
    private ByteBuffer input;
    private boolean hasHandshake;
    private boolean hasSettings;
    private int unacknowledgedSize;
    private final Http2HeadersDecoder headersDecoder = new DefaultHttp2HeadersDecoder(false, 1 << 20);
    private final ByteBuf headerBlock = Unpooled.buffer();
    private boolean areTrailers;

    DirectChannel(HostAndPort endpoint, CompletableFuture<List<InetAddress>> lookup, SslContext tlsContext,
            EventLoop loop) {
        this.endpoint = endpoint;
        this.tlsContext = tlsContext;
        this.loop = (NioEventLoop) loop;
        writer.addFrame(Http2FrameTypes.SETTINGS, 0, 0, ByteBuffer.allocate(12)
                .putChar(Http2CodecUtil.SETTINGS_ENABLE_PUSH).putInt(0)
                .putChar(Http2CodecUtil.SETTINGS_INITIAL_WINDOW_SIZE).putInt(RECEIVE_WINDOW_SIZE).array());
        writer.addFrame(Http2FrameTypes.WINDOW_UPDATE, 0, 0, Ints.toByteArray(RECEIVE_WINDOW_SIZE));
        lookup.whenComplete((result, failure) -> runOnLoop(() -> {
            if (failure == null) {
                addresses = result.iterator();
                connectNextAddress(null);
            } else {
                closeChannel(Status.UNAVAILABLE.withDescription("cannot resolve " + endpoint.getHost())
                        .withCause(failure));
            }
        }));
    }

    private void runOnLoop(Runnable task) {
        try {
            loop.execute(task);
        } catch (RejectedExecutionException exception) {
            if (closeStatus.get() != null) {
                finishClose();
            }
            fail(exception);
        }
    }

    private void connectNextAddress(Exception previousFailure) {
        closeSocket();
        if (!addresses.hasNext() || isShutdown()) {
            fail(previousFailure);
            return;
        }
        try {
            socketChannel = SocketChannel.open();
            socketChannel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
            boolean isConnected = socketChannel.connect(new InetSocketAddress(addresses.next(), endpoint.getPort()));
            loop.register(socketChannel, isConnected ? SelectionKey.OP_WRITE : SelectionKey.OP_CONNECT, this);
        } catch (IOException | RuntimeException failure) {
            connectNextAddress(failure);
        }
    }

    @Override
    public void channelReady(SocketChannel readyChannel, SelectionKey readyKey) {
        key = readyKey;
        try {
            if (socket == null && !finishConnect()) {
                return;
            }
            if (!hasHandshake) {
                hasHandshake = socket.continueHandshake(input);
                key.interestOps(SelectionKey.OP_READ | (socket.hasUnsentRecords() ? SelectionKey.OP_WRITE : 0));
                if (!hasHandshake) {
                    return;
                }
                runWrites();
            } else if (key.isWritable()) {
                key.interestOps(SelectionKey.OP_READ);
                submitWrite(unused -> { });
            }
            socket.receiveBytes(input);
            do {
                readFrames();
            } while (socket.unwrapRecord(input));
        } catch (IOException | Http2Exception | RuntimeException | Error failure) {
            fail(failure);
        }
    }

    private boolean finishConnect() throws IOException {
        try {
            if (!socketChannel.finishConnect()) {
                return false;
            }
        } catch (IOException failure) {
            connectNextAddress(failure);
            return false;
        }
        input = ByteBuffer.allocateDirect(2 * NodeSocket.RECORD_BUFFER_SIZE);
        socket = new NodeSocket(socketChannel, tlsContext == null ? null : createEngine());
        return true;
    }

    private SSLEngine createEngine() {
        // Netty sends no SNI for a name that ends with a dot. The JDK would refuse an underscore there.
        String host = endpoint.getHost().contains("_") ? endpoint.getHost() + "." : endpoint.getHost();
        SSLEngine engine = tlsContext.newEngine(ByteBufAllocator.DEFAULT, host, endpoint.getPort());
        SSLParameters parameters = engine.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        engine.setSSLParameters(parameters);
        return engine;
    }

    @Override
    public void channelUnregistered(SocketChannel closedChannel, Throwable cause) {
        if (closedChannel == socketChannel) {
            fail(cause);
        }
    }

    private void readFrames() throws IOException, Http2Exception {
        input.flip();
        while (input.remaining() >= Http2CodecUtil.FRAME_HEADER_LENGTH) {
            int start = input.position();
            int length = input.getInt(start) >>> Byte.SIZE;
            byte type = input.get(start + 3);
            if (!hasSettings && type != Http2FrameTypes.SETTINGS) {
                throw new IOException("First received frame was not SETTINGS");
            }
            if (length > Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE) {
                throw new IOException("an HTTP/2 frame has " + length + " bytes");
            }
            int payloadStart = start + Http2CodecUtil.FRAME_HEADER_LENGTH;
            if (payloadStart + length > input.limit()) {
                break;
            }
            readFrame(type, input.get(start + 4), input.getInt(start + 5) & Integer.MAX_VALUE,
                    input.slice(payloadStart, length));
            input.position(payloadStart + length);
        }
        input.compact();
    }

    private void readFrame(byte type, int flags, int frameStreamId, ByteBuffer payload)
            throws IOException, Http2Exception {
        DirectCall<?, ?> target = call;
        boolean isCurrent = frameStreamId == streamId && target == call;
        switch (type) {
            case Http2FrameTypes.DATA -> {
                acknowledgeData(frameStreamId, payload.remaining());
                if (isCurrent) {
                    target.receiveData(removePadding(flags, payload));
                }
            }
            case Http2FrameTypes.HEADERS, Http2FrameTypes.CONTINUATION -> {
                if (type == Http2FrameTypes.HEADERS) {
                    areTrailers = (flags & Http2Flags.END_STREAM) != 0;
                    removePadding(flags, payload);
                    payload.position(payload.position() + ((flags & Http2Flags.PRIORITY) == 0 ? 0 : 5));
                }
                headerBlock.writeBytes(payload);
                if ((flags & Http2Flags.END_HEADERS) != 0) {
                    Http2Headers headers = headersDecoder.decodeHeaders(frameStreamId, headerBlock);
                    headerBlock.clear();
                    if (isCurrent && areTrailers) {
                        target.receiveTrailers(headers);
                    }
                }
            }
            case Http2FrameTypes.RST_STREAM -> {
                if (isCurrent) {
                    target.closeCall(Status.UNAVAILABLE.withDescription(
                            "the node reset the stream with code " + payload.getInt()), new Metadata());
                }
            }
            case Http2FrameTypes.SETTINGS -> {
                hasSettings = true;
                while (payload.hasRemaining()) {
                    char name = payload.getChar();
                    int value = payload.getInt();
                    if (name == Http2CodecUtil.SETTINGS_INITIAL_WINDOW_SIZE) {
                        submitWrite(frames -> frames.setInitialStreamWindow(value));
                    }
                }
                acknowledgeFrame(type, flags, new byte[0]);
            }
            case Http2FrameTypes.PING -> {
                byte[] data = new byte[payload.remaining()];
                payload.get(data);
                acknowledgeFrame(type, flags, data);
            }
            case Http2FrameTypes.WINDOW_UPDATE -> {
                int size = payload.getInt() & Integer.MAX_VALUE;
                submitWrite(frames -> frames.addCredit(frameStreamId, size));
            }
            default -> {
                // After GOAWAY, the node finishes the running call and closes the connection.
            }
        }
    }

    private static ByteBuffer removePadding(int flags, ByteBuffer payload) {
        return (flags & Http2Flags.PADDED) == 0 ? payload
                : payload.limit(payload.limit() - Byte.toUnsignedInt(payload.get()));
    }

    private void acknowledgeFrame(byte type, int flags, byte[] payload) {
        if ((flags & Http2Flags.ACK) == 0) {
            submitWrite(frames -> frames.addFrame(type, Http2Flags.ACK, 0, payload));
        }
    }

    private void acknowledgeData(int frameStreamId, int size) {
        unacknowledgedSize += size;
        if (unacknowledgedSize >= RECEIVE_WINDOW_SIZE / 2) {
            byte[] increment = Ints.toByteArray(unacknowledgedSize);
            unacknowledgedSize = 0;
            submitWrite(frames -> {
                frames.addFrame(Http2FrameTypes.WINDOW_UPDATE, 0, 0, increment);
                frames.addFrame(Http2FrameTypes.WINDOW_UPDATE, 0, frameStreamId, increment);
            });
        }
    }

    void startCall(DirectCall<?, ?> newCall, String path) {
        Http2Headers headers = new DefaultHttp2Headers().method("POST").scheme(tlsContext == null ? "http" : "https")
                .path(path).authority(authority()).add("content-type", "application/grpc").add("te", "trailers");
        ByteBuf block = Unpooled.buffer();
        int newStreamId = nextStreamId.getAndAdd(2);
        try {
            new DefaultHttp2HeadersEncoder(Http2HeadersEncoder.ALWAYS_SENSITIVE)
                    .encodeHeaders(newStreamId, headers, block);
        } catch (Http2Exception exception) {
            fail(exception);
        }
        streamId = newStreamId;
        call = newCall;
        submitWrite(frames -> frames.startStream(newStreamId, ByteBufUtil.getBytes(block)));
        if (isShutdown()) {
            runOnLoop(this::finishClose);
        }
    }

    /** Never blocks: a thread that finds the writer busy leaves its write to the busy one. */
    void submitWrite(Consumer<FrameWriter> write) {
        writes.add(write);
        if (writeRequestCount.getAndIncrement() == 0) {
            if (System.nanoTime() - lastWriteNanos < BUSY_INTERVAL_NANOS) {
                runOnLoop(writeTask);
            } else {
                runWrites();
            }
        }
    }

    private void runWrites() {
        try {
            int requestCount = writeRequestCount.get();
            do {
                for (Consumer<FrameWriter> write = writes.poll(); write != null; write = writes.poll()) {
                    write.accept(writer);
                }
                if (!writer.writeFrames(socket)) {
                    key.interestOps(SelectionKey.OP_READ | SelectionKey.OP_WRITE).selector().wakeup();
                }
                lastWriteNanos = System.nanoTime();
                requestCount = writeRequestCount.addAndGet(-requestCount);
            } while (requestCount > 0);
        } catch (IOException | RuntimeException | Error failure) {
            fail(failure);
        }
    }

    private void fail(Throwable cause) {
        closeChannel(Status.UNAVAILABLE.withDescription("io exception").withCause(cause));
    }

    void closeChannel(Status status) {
        if (closeStatus.compareAndSet(null, status)) {
            runOnLoop(this::finishClose);
        }
    }

    private synchronized void finishClose() {
        closeSocket();
        if (socket != null) {
            socket.releaseEngine();
            socket = null;
        }
        if (call != null) {
            call.closeCall(closeStatus.get(), new Metadata());
        }
    }

    private void closeSocket() {
        SocketChannel closingChannel = socketChannel;
        socketChannel = null;
        try {
            if (closingChannel != null) {
                closingChannel.close();
            }
        } catch (IOException expected) {
            // The descriptor is closed nevertheless.
        }
    }

    @Override
    public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
        return new DirectCall<>(this, method);
    }

    @Override
    public String authority() {
        return endpoint.toString();
    }

    @Override
    public ManagedChannel shutdown() {
        return shutdownNow();
    }

    @Override
    public ManagedChannel shutdownNow() {
        closeChannel(Status.UNAVAILABLE.withDescription("the channel is closed"));
        return this;
    }

    @Override
    public boolean isShutdown() {
        return closeStatus.get() != null;
    }

    @Override
    public boolean isTerminated() {
        return isShutdown() && socketChannel == null;
    }

    @Override
    public boolean awaitTermination(long timeout, TimeUnit unit) {
        return isTerminated();
    }
}
