package io.xalog.client.internal.transport;

import com.google.common.net.HostAndPort;
import io.grpc.Metadata;
import io.grpc.netty.shaded.io.netty.channel.embedded.EmbeddedChannel;

/** Channels that have no socket, and whose tasks never run. */
public final class IdleChannels {
    private IdleChannels() {
    }

    public static Http2Channel createChannel() {
        return new Http2Channel(
                HostAndPort.fromParts("127.0.0.1", 1), null, new Metadata(), new EmbeddedChannel().eventLoop());
    }
}
