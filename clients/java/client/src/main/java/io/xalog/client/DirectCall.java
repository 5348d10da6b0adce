package io.xalog.client;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Headers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Base64;

/** gRPC's messages and trailers on a {@link DirectChannel}. It ignores the listener's demand, and sends no metadata. */
final class DirectCall<Q, R> extends ClientCall<Q, R> {
    /** A compression flag and the length. */
    private static final int PREFIX_LENGTH = 1 + Integer.BYTES;

    private final DirectChannel channel;
    private final MethodDescriptor<Q, R> method;
    private final MethodDescriptor.PrototypeMarshaller<R> marshaller;
    private Listener<R> listener;
    // Only the event loop uses the fields below.
    private final ByteBuffer prefix = ByteBuffer.allocate(PREFIX_LENGTH);
    /** The prefix or the body that is being received. */
    private ByteBuffer part = prefix;
    private boolean isClosed;

    DirectCall(DirectChannel channel, MethodDescriptor<Q, R> method) {
        this.channel = channel;
        this.method = method;
        marshaller = (MethodDescriptor.PrototypeMarshaller<R>) method.getResponseMarshaller();
    }

    @Override
    public void start(Listener<R> responseListener, Metadata headers) {
        listener = responseListener;
        channel.startCall(this, "/" + method.getFullMethodName());
    }

    @Override
    public void request(int messageCount) {
    }

    @Override
    public void cancel(String message, Throwable cause) {
        channel.closeChannel(Status.CANCELLED.withDescription(message).withCause(cause));
    }

    @Override
    public void halfClose() {
        channel.submitWrite(FrameWriter::endStream);
    }

    /** Thread-safe. */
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
        channel.submitWrite(writer -> writer.addMessage(bytes));
    }

    @SuppressWarnings("unchecked") // A prototype's parser returns the prototype's class.
    void receiveData(ByteBuffer data) throws IOException {
        while (!isClosed) {
            int length = Math.min(part.remaining(), data.remaining());
            data.get(part.array(), part.position(), length);
            if (part.position(part.position() + length).hasRemaining()) {
                return;
            }
            if (part != prefix) {
                listener.onMessage(
                        (R) ((MessageLite) marshaller.getMessagePrototype()).getParserForType().parseFrom(part.array()));
                part = prefix.clear();
            } else if (prefix.get(0) == 0) {
                part = ByteBuffer.allocate(prefix.getInt(1));
            } else {
                throw new IOException("a response is compressed");
            }
        }
    }

    void receiveTrailers(Http2Headers headers) {
        Metadata trailers = new Metadata();
        headers.forEach(header -> {
            String name = header.getKey().toString();
            if (name.endsWith(Metadata.BINARY_HEADER_SUFFIX)) {
                trailers.put(Metadata.Key.of(name, Metadata.BINARY_BYTE_MARSHALLER),
                        Base64.getDecoder().decode(header.getValue().toString()));
            }
        });
        String message = headers.get("grpc-message", "").toString().replace("+", "%2B");
        Status status = Status.fromCodeValue(headers.getInt("grpc-status", Status.Code.UNKNOWN.value()));
        closeCall(message.isEmpty() ? status
                : status.withDescription(URLDecoder.decode(message, StandardCharsets.UTF_8)), trailers);
    }

    void closeCall(Status status, Metadata trailers) {
        if (!isClosed) {
            isClosed = true;
            listener.onClose(status, trailers);
        }
    }
}
