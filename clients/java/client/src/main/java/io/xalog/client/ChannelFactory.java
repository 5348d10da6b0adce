package io.xalog.client;

import io.grpc.ManagedChannel;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioSocketChannel;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.function.Function;

/** Creates gRPC channels by HOST:PORT, with mutual TLS if tlsFiles is not null. */
final class ChannelFactory implements Function<String, ManagedChannel> {
    private static final int MAX_PORT = 65_535;

    private final TlsFiles tlsFiles;
    private final int threadCount =
            NetworkThreads.parseThreadCount(System.getProperty(NetworkThreads.THREAD_COUNT_PROPERTY, "1"));
    private volatile boolean isClosed;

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
                .eventLoopGroup(NetworkThreads.SHARED.addUser(this, threadCount))
                .channelType(NioSocketChannel.class)
                .directExecutor()
                .disableRetry()
                .maxInboundMessageSize(Integer.MAX_VALUE);
        // A connection attempt can overlap the client's close.
        if (isClosed) {
            close();
        }
        return (tlsFiles == null ? builder.usePlaintext() : builder.sslContext(tlsFiles.getLatestContext())).build();
    }

    /** Releases the network threads. The caller shuts down the channels. */
    void close() {
        isClosed = true;
        NetworkThreads.SHARED.removeUser(this);
    }
}
