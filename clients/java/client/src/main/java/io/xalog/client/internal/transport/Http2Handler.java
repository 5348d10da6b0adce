package io.xalog.client.internal.transport;

import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.handler.codec.ByteToMessageDecoder;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.DefaultHttp2FrameWriter;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2CodecUtil;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Exception;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Flags;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2FrameAdapter;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2FrameTypes;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Headers;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Settings;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The client's side of an HTTP/2 connection that has one stream at a time, and so needs no scheduler. Netty reads and
 * writes the frames. Only the event loop uses it.
 */
final class Http2Handler extends ByteToMessageDecoder {
    /** Of the connection, and of each stream. */
    private static final int RECEIVE_WINDOW_SIZE = 8 << 20;
    private static final int FRAME_TYPE_OFFSET = 3;
    /** A node rolls back the branches of a silent connection, and its ping may wait behind a large response. */
    private static final long MAX_ACKNOWLEDGEMENT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final Http2Channel channel;
    private final DefaultHttp2FrameReader reader = new DefaultHttp2FrameReader();
    private final DefaultHttp2FrameWriter writer = new DefaultHttp2FrameWriter();
    private final FrameListener listener = new FrameListener();
    /** Null until the socket is connected. */
    private ChannelHandlerContext context;
    private Status closeStatus;
    private boolean hasSettings;
    /** The latest call, or null. */
    private GrpcCall<?, ?> call;
    private int streamId = -1;
    /** Null once they are written. */
    private Http2Headers requestHeaders;
    private boolean hasEndedStream;
    private long connectionWindow = Http2CodecUtil.DEFAULT_WINDOW_SIZE;
    private long initialStreamWindow = Http2CodecUtil.DEFAULT_WINDOW_SIZE;
    /** The stream's send window minus initialStreamWindow, which the node may change at any time. */
    private long streamCredit;
    private int unacknowledgedSize;
    private long acknowledgementNanos = System.nanoTime();

    Http2Handler(Http2Channel channel) {
        this.channel = channel;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext newContext) {
        context = newContext;
        context.write(Http2CodecUtil.connectionPrefaceBuf());
        Http2Settings settings = new Http2Settings().pushEnabled(false).initialWindowSize(RECEIVE_WINDOW_SIZE);
        writer.writeSettings(context, settings, context.newPromise());
        writer.writeWindowUpdate(context, 0, RECEIVE_WINDOW_SIZE, context.newPromise());
        writeCall();
    }

    void startStream(GrpcCall<?, ?> newCall, Http2Headers headers) {
        call = newCall;
        streamId += 2;
        requestHeaders = headers;
        hasEndedStream = false;
        streamCredit = 0;
        if (isClosed()) {
            call.closeCall(closeStatus, new Metadata());
        }
        writeCall();
    }

    /** Sends as much of the call's messages as flow control permits, and flushes. */
    void writeCall() {
        if (context == null || isClosed()) {
            return;
        }
        if (requestHeaders != null) {
            writer.writeHeaders(context, streamId, requestHeaders, 0, false, context.newPromise());
            requestHeaders = null;
        }
        for (boolean hasWritten = call != null; hasWritten && !hasEndedStream;) {
            hasWritten = writeDataFrame();
        }
        context.flush();
    }

    /** Netty's writer would use two buffers, which TLS then copies into one. Returns false if there is no frame. */
    private boolean writeDataFrame() {
        long window = Math.max(0, Math.min(connectionWindow, initialStreamWindow + streamCredit));
        int length = call.collectUnsentBytes((int) Math.min(window, Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE));
        hasEndedStream = call.endsAfter(length);
        if (length == 0 && !hasEndedStream) {
            return false;
        }
        ByteBuf frame = context.alloc().ioBuffer(Http2CodecUtil.FRAME_HEADER_LENGTH + length);
        Http2CodecUtil.writeFrameHeader(
                frame, length, Http2FrameTypes.DATA, new Http2Flags().endOfStream(hasEndedStream), streamId);
        call.moveUnsentBytes(frame, length);
        context.write(frame, context.voidPromise());
        connectionWindow -= length;
        streamCredit -= length;
        return true;
    }

    /** Withholds the window while the call's listener is behind, which bounds the buffered responses. */
    void acknowledgeData() {
        boolean isDue = unacknowledgedSize >= RECEIVE_WINDOW_SIZE / 2
                || unacknowledgedSize >= Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE
                        && System.nanoTime() - acknowledgementNanos >= MAX_ACKNOWLEDGEMENT_DELAY_NANOS;
        if (isDue && call.hasDemand() && !isClosed()) {
            writer.writeWindowUpdate(context, 0, unacknowledgedSize, context.newPromise());
            writer.writeWindowUpdate(context, streamId, unacknowledgedSize, context.newPromise());
            unacknowledgedSize = 0;
            acknowledgementNanos = System.nanoTime();
            context.flush();
        }
    }

    @Override
    protected void decode(ChannelHandlerContext unused, ByteBuf input, List<Object> output)
            throws Http2Exception, IOException {
        if (isClosed()) {
            input.skipBytes(input.readableBytes());
        } else if (input.readableBytes() > FRAME_TYPE_OFFSET || hasSettings) {
            if (!hasSettings && input.getByte(input.readerIndex() + FRAME_TYPE_OFFSET) != Http2FrameTypes.SETTINGS) {
                throw new IOException("the response is not HTTP/2; does it require TLS?");
            }
            hasSettings = true;
            reader.readFrame(context, input, listener);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext unused, Throwable cause) {
        channel.failChannel("the connection failed", cause);
    }

    @Override
    public void channelInactive(ChannelHandlerContext inactiveContext) throws Exception {
        super.channelInactive(inactiveContext);
        reader.close();
        writer.close();
        channel.failChannel("the node closed the connection", null);
    }

    boolean isClosed() {
        return closeStatus != null;
    }

    void closeHandler(Status status) {
        if (!isClosed()) {
            closeStatus = status;
            if (call != null) {
                call.closeCall(status, new Metadata());
            }
        }
    }

    /** It ignores GOAWAY, after which a node finishes the running call and closes the connection. */
    private final class FrameListener extends Http2FrameAdapter {
        @Override
        public int onDataRead(ChannelHandlerContext unused, int id, ByteBuf data, int padding, boolean isLast) {
            unacknowledgedSize += data.readableBytes() + padding;
            if (id == streamId) {
                call.receiveData(data);
                if (isLast) {
                    channel.failChannel("the response has no trailers", null);
                }
            }
            acknowledgeData();
            return 0;
        }

        @Override
        public void onHeadersRead(
                ChannelHandlerContext unused, int id, Http2Headers headers, int padding, boolean isLast) {
            if (id == streamId) {
                call.receiveHeaders(headers, isLast);
            }
        }

        @Override
        public void onHeadersRead(ChannelHandlerContext unused, int id, Http2Headers headers, int dependencyId,
                short weight, boolean isExclusive, int padding, boolean isLast) {
            onHeadersRead(context, id, headers, padding, isLast);
        }

        @Override
        public void onRstStreamRead(ChannelHandlerContext unused, int id, long errorCode) {
            if (id == streamId) {
                call.closeCall(Status.UNAVAILABLE.withDescription("the node reset the stream with code " + errorCode),
                        new Metadata());
            }
        }

        @Override
        public void onSettingsRead(ChannelHandlerContext unused, Http2Settings settings) throws Http2Exception {
            if (settings.initialWindowSize() != null) {
                initialStreamWindow = settings.initialWindowSize();
            }
            if (settings.headerTableSize() != null) {
                writer.headersConfiguration().maxHeaderTableSize(settings.headerTableSize());
            }
            writer.writeSettingsAck(context, context.newPromise());
            writeCall();
        }

        @Override
        public void onPingRead(ChannelHandlerContext unused, long data) {
            writer.writePing(context, true, data, context.newPromise());
            context.flush();
        }

        @Override
        public void onWindowUpdateRead(ChannelHandlerContext unused, int id, int increment) {
            connectionWindow += id == 0 ? increment : 0;
            streamCredit += id == streamId ? increment : 0;
            writeCall();
        }
    }
}
