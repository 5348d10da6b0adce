package io.xalog.client.internal.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Headers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Base64;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * gRPC's messages and metadata on a {@link Http2Channel}. The public methods are thread-safe, and the others, like the
 * listener, run on the event loop.
 */
final class GrpcCall<Q, R> extends ClientCall<Q, R> {
    /** A compression flag and the message's length. */
    private static final int PREFIX_LENGTH = 1 + Integer.BYTES;
    private static final ByteBuffer END_OF_STREAM = ByteBuffer.allocate(0);

    private final Http2Channel channel;
    private final Http2Handler handler;
    private final String path;
    private final Parser<R> parser;
    private final Queue<ByteBuffer> submittedMessages = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isWriteScheduled = new AtomicBoolean();
    // Only the event loop uses the fields below.
    private Listener<R> listener;
    private final Queue<ByteBuffer> unsentMessages = new ArrayDeque<>();
    private long unsentSize;
    private boolean isHalfClosed;
    private final ByteBuffer prefix = ByteBuffer.allocate(PREFIX_LENGTH);
    /** The prefix or the message that is being received. */
    private ByteBuffer receivedPart = prefix;
    private final Queue<R> undeliveredMessages = new ArrayDeque<>();
    private long demand;
    /** Null until the call ends. The listener gets them after the last message. */
    private Status closeStatus;
    private Metadata closeTrailers;

    @SuppressWarnings("unchecked") // A prototype's parser returns the prototype's class.
    GrpcCall(Http2Channel channel, Http2Handler handler, MethodDescriptor<Q, R> method) {
        this.channel = channel;
        this.handler = handler;
        path = "/" + method.getFullMethodName();
        R prototype = ((MethodDescriptor.PrototypeMarshaller<R>) method.getResponseMarshaller()).getMessagePrototype();
        parser = (Parser<R>) ((MessageLite) prototype).getParserForType();
    }

    @Override
    public void start(Listener<R> responseListener, Metadata callMetadata) {
        Http2Headers headers = new DefaultHttp2Headers().method("POST").scheme(channel.getScheme()).path(path)
                .authority(channel.authority()).add("content-type", "application/grpc").add("te", "trailers");
        for (Metadata metadata : List.of(channel.getCommonMetadata(), callMetadata)) {
            metadata.keys().forEach(name -> headers.add(name, name.endsWith(Metadata.BINARY_HEADER_SUFFIX)
                    ? Base64.getEncoder().withoutPadding().encodeToString(metadata.get(createBinaryKey(name)))
                    : metadata.get(Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER))));
        }
        channel.runOnEventLoop(() -> {
            listener = responseListener;
            handler.startStream(this, headers);
        });
    }

    private static Metadata.Key<byte[]> createBinaryKey(String name) {
        return Metadata.Key.of(name, Metadata.BINARY_BYTE_MARSHALLER);
    }

    @Override
    public void sendMessage(Q request) {
        MessageLite message = (MessageLite) request;
        int length = message.getSerializedSize();
        ByteBuffer bytes = ByteBuffer.allocate(PREFIX_LENGTH + length).putInt(1, length);
        try {
            message.writeTo(CodedOutputStream.newInstance(bytes.array(), PREFIX_LENGTH, length));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        submitMessage(bytes);
    }

    @Override
    public void halfClose() {
        submitMessage(END_OF_STREAM);
    }

    private void submitMessage(ByteBuffer message) {
        submittedMessages.add(message);
        if (isWriteScheduled.compareAndSet(false, true)) {
            try {
                channel.runOnEventLoop(() -> {
                    isWriteScheduled.set(false);
                    handler.writeCall();
                });
            } catch (OutOfMemoryError error) {
                // The JVM may survive it, and later messages must then be sent.
                isWriteScheduled.set(false);
                throw error;
            }
        }
    }

    @Override
    public void request(int messageCount) {
        channel.runOnEventLoop(() -> {
            demand += messageCount;
            deliverMessages();
            handler.acknowledgeData();
        });
    }

    @Override
    public void cancel(String message, Throwable cause) {
        channel.close();
    }

    /** Returns the size of the unsent messages, or maxSize if that is less. */
    int collectUnsentBytes(int maxSize) {
        while (unsentSize < maxSize && !submittedMessages.isEmpty()) {
            ByteBuffer message = submittedMessages.remove();
            isHalfClosed |= message == END_OF_STREAM;
            unsentMessages.add(message);
            unsentSize += message.remaining();
        }
        return (int) Math.min(unsentSize, maxSize);
    }

    boolean endsAfter(int size) {
        return isHalfClosed && size == unsentSize;
    }

    void moveUnsentBytes(ByteBuf target, int size) {
        unsentSize -= size;
        for (int remainingSize = size; remainingSize > 0;) {
            ByteBuffer message = unsentMessages.element();
            int partSize = Math.min(message.remaining(), remainingSize);
            target.writeBytes(message.array(), message.position(), partSize);
            remainingSize -= partSize;
            if (!message.position(message.position() + partSize).hasRemaining()) {
                unsentMessages.remove();
            }
        }
    }

    boolean hasDemand() {
        return demand > 0;
    }

    void receiveData(ByteBuf data) {
        while (closeStatus == null) {
            int size = Math.min(receivedPart.remaining(), data.readableBytes());
            data.readBytes(receivedPart.array(), receivedPart.position(), size);
            if (receivedPart.position(receivedPart.position() + size).hasRemaining()) {
                return;
            }
            if (receivedPart == prefix) {
                // No compression was offered, so the flag is 0.
                receivedPart = ByteBuffer.allocate(prefix.getInt(1));
            } else {
                undeliveredMessages.add(parseMessage(receivedPart.array()));
                receivedPart = prefix.clear();
                deliverMessages();
            }
        }
    }

    private R parseMessage(byte[] bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    void receiveHeaders(Http2Headers headers, boolean areTrailers) {
        if (headers.status() != null && !headers.get("content-type", "").toString().startsWith("application/grpc")) {
            channel.failChannel("the response is not gRPC, and has the HTTP status " + headers.status(), null);
        } else if (areTrailers) {
            Metadata trailers = new Metadata();
            headers.forEach(header -> {
                String name = header.getKey().toString();
                if (name.endsWith(Metadata.BINARY_HEADER_SUFFIX)) {
                    trailers.put(createBinaryKey(name), Base64.getDecoder().decode(header.getValue().toString()));
                }
            });
            Status status = Status.fromCodeValue(headers.getInt("grpc-status", Status.Code.UNKNOWN.value()));
            String message = URLDecoder.decode(headers.get("grpc-message", "").toString().replace("+", "%2B"), UTF_8);
            closeCall(message.isEmpty() ? status : status.withDescription(message), trailers);
        }
    }

    /** Only the first call has an effect. */
    void closeCall(Status status, Metadata trailers) {
        if (closeStatus == null) {
            closeStatus = status;
            closeTrailers = trailers;
            deliverMessages();
        }
    }

    private void deliverMessages() {
        while (hasDemand() && !undeliveredMessages.isEmpty()) {
            demand--;
            listener.onMessage(undeliveredMessages.remove());
        }
        if (closeStatus != null && undeliveredMessages.isEmpty() && listener != null) {
            Listener<R> closedListener = listener;
            listener = null;
            closedListener.onClose(closeStatus, closeTrailers);
        }
    }
}
