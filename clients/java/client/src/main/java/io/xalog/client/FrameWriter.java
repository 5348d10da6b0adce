package io.xalog.client;

import io.grpc.netty.shaded.io.netty.buffer.ByteBufUtil;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2CodecUtil;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Flags;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;

/** The sending half of an HTTP/2 connection with one stream at a time, and its flow control. Not thread-safe. */
final class FrameWriter {
    /** One TLS record. */
    private static final int BUFFER_SIZE = 16 << 10;

    private final Queue<ByteBuffer> controlFrames = new ArrayDeque<>();
    private final Queue<ByteBuffer> messages = new ArrayDeque<>();
    /** Allocated at the first write. Its remaining bytes are unsent. */
    private ByteBuffer buffer;
    private int streamId;
    private boolean endsStream;
    private long initialStreamWindow = Http2CodecUtil.DEFAULT_WINDOW_SIZE;
    private long connectionWindow = Http2CodecUtil.DEFAULT_WINDOW_SIZE;
    /** The stream's window minus initialStreamWindow. */
    private long streamCredit;

    FrameWriter() {
        controlFrames.add(ByteBuffer.wrap(ByteBufUtil.getBytes(Http2CodecUtil.connectionPrefaceBuf())));
    }

    /** For a frame without flow control, which must fit in the buffer. */
    void addFrame(byte type, int flags, int frameStreamId, byte[] payload) {
        ByteBuffer frame = ByteBuffer.allocate(Http2CodecUtil.FRAME_HEADER_LENGTH + payload.length);
        controlFrames.add(putHeader(frame, payload.length, type, flags, frameStreamId).put(payload).flip());
    }

    private static ByteBuffer putHeader(ByteBuffer target, int length, byte type, int flags, int frameStreamId) {
        return target.putInt(length << Byte.SIZE | type).put((byte) flags).putInt(frameStreamId);
    }

    /** Requires that the previous stream has nothing left to send. */
    void startStream(int newStreamId, byte[] headerBlock) {
        streamId = newStreamId;
        streamCredit = 0;
        addFrame(Http2FrameTypes.HEADERS, Http2Flags.END_HEADERS, streamId, headerBlock);
    }

    void addMessage(ByteBuffer message) {
        messages.add(message);
    }

    void endStream() {
        endsStream = true;
    }

    void setInitialStreamWindow(long size) {
        initialStreamWindow = size;
    }

    void addCredit(int frameStreamId, int size) {
        if (frameStreamId == 0) {
            connectionWindow += size;
        } else if (frameStreamId == streamId) {
            streamCredit += size;
        }
    }

    /** Sends what flow control permits. Returns false if the socket must become writable first. */
    boolean writeFrames(NodeSocket socket) throws IOException {
        if (buffer == null) {
            buffer = ByteBuffer.allocateDirect(BUFFER_SIZE).flip();
        }
        while (!buffer.hasRemaining() && !socket.hasUnsentRecords() || socket.sendBytes(buffer)) {
            buffer.clear();
            while (!controlFrames.isEmpty() && controlFrames.peek().remaining() <= buffer.remaining()) {
                buffer.put(controlFrames.remove());
            }
            if (controlFrames.isEmpty() && buffer.remaining() > Http2CodecUtil.FRAME_HEADER_LENGTH) {
                putDataFrame();
            }
            if (!buffer.flip().hasRemaining()) {
                return true;
            }
        }
        return false;
    }

    /** One frame carries as many messages as fit. */
    private void putDataFrame() {
        int frameStart = buffer.position();
        buffer.position(frameStart + Http2CodecUtil.FRAME_HEADER_LENGTH);
        long maxLength = Math.min(buffer.remaining(), Math.min(connectionWindow, initialStreamWindow + streamCredit));
        int length = 0;
        while (!messages.isEmpty() && length < maxLength) {
            ByteBuffer message = messages.peek();
            int partLength = (int) Math.min(message.remaining(), maxLength - length);
            buffer.put(message.array(), message.position(), partLength);
            length += partLength;
            if (!message.position(message.position() + partLength).hasRemaining()) {
                messages.remove();
            }
        }
        int frameEnd = buffer.position();
        buffer.position(frameStart);
        boolean isLast = endsStream && messages.isEmpty();
        if (length > 0 || isLast) {
            putHeader(buffer, length, Http2FrameTypes.DATA, isLast ? Http2Flags.END_STREAM : 0, streamId);
            buffer.position(frameEnd);
            connectionWindow -= length;
            streamCredit -= length;
            endsStream &= !isLast;
        }
    }
}
