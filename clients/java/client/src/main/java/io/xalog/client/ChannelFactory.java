package io.xalog.client;

import io.grpc.ManagedChannel;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.MultiThreadIoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollIoHandler;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollSocketChannel;
import io.grpc.netty.shaded.io.netty.channel.nio.NioIoHandler;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioSocketChannel;
import io.grpc.netty.shaded.io.netty.util.concurrent.DefaultThreadFactory;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.function.Function;

/** Creates gRPC channels by HOST:PORT, with mutual TLS if tlsFiles is not null. */
final class ChannelFactory implements Function<String, ManagedChannel> {
    // Experimental switches; see journal/java-client-cpu.md.
    static final int THREAD_COUNT = Integer.getInteger("xalog.loops", 0);
    static final boolean USES_NIO = Boolean.getBoolean("xalog.nio");
    static final EventLoopGroup EVENT_LOOPS = THREAD_COUNT == 0 ? null : new MultiThreadIoEventLoopGroup(THREAD_COUNT,
            new DefaultThreadFactory("xalog-network", true),
            USES_NIO ? NioIoHandler.newFactory() : EpollIoHandler.newFactory());
    private static final int MAX_PORT = 65_535;

    private final TlsFiles tlsFiles;

    ChannelFactory(TlsFiles tlsFiles) {
        this.tlsFiles = tlsFiles;
    }

    static URI parseEndpoint(String endpoint) {
        String message = "endpoint \"" + endpoint + "\" does not have the form HOST:PORT";
        try {
            URI address = new URI(null, endpoint, null, null, null).parseServerAuthority();
            if (address.getPort() < 1 || address.getPort() > MAX_PORT || address.getUserInfo() != null) {
                throw new IllegalArgumentException(message);
            }
            return address;
        } catch (URISyntaxException exception) {
            throw new IllegalArgumentException(message + ": " + exception.getReason(), exception);
        }
    }

    @Override
    public ManagedChannel apply(String endpoint) {
        URI address = parseEndpoint(endpoint);
        // The listener only completes futures, so it runs on the network thread.
        NettyChannelBuilder builder = NettyChannelBuilder.forAddress(address.getHost(), address.getPort())
                .directExecutor()
                .disableRetry()
                .maxInboundMessageSize(Integer.MAX_VALUE);
        if (EVENT_LOOPS != null) {
            builder.eventLoopGroup(EVENT_LOOPS)
                    .channelType(USES_NIO ? NioSocketChannel.class : EpollSocketChannel.class);
        }
        return (tlsFiles == null ? builder.usePlaintext() : builder.sslContext(tlsFiles.getLatestContext())).build();
    }
}
