package io.xalog.client;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.net.HostAndPort;
import io.grpc.ClientInterceptor;
import io.grpc.ManagedChannel;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Creates one client's gRPC channels by HOST:PORT, with mutual TLS if tlsFiles is not null. */
final class ChannelFactory {
    /** To size the window itself, gRPC would send a ping in almost every round trip. */
    private static final int RECEIVE_WINDOW_SIZE = 8 << 20;
    static final boolean DIRECT = !Boolean.getBoolean("xalog.grpc");
    private static final int MAX_PORT = 65_535;
    private static final int MAX_HOST_COUNT = 100;
    private static final Pattern ENDPOINT_PATTERN =
            Pattern.compile("(?:[\\w.-]+|\\[[\\p{XDigit}.]*:[\\p{XDigit}:.]+(?:%[\\w.]+)?]):0*([1-9]\\d{0,4})");

    private final TlsFiles tlsFiles;
    private final ClientInterceptor nameInterceptor;
    private final LoadingCache<String, HostLookup> lookups;
    private final int threadCount =
            NetworkThreads.parseThreadCount(System.getProperty(NetworkThreads.THREAD_COUNT_PROPERTY, "1"));
    private volatile boolean isClosed;

    ChannelFactory(TlsFiles tlsFiles) {
        this(tlsFiles, InetAddress::getAllByName);
    }

    ChannelFactory(TlsFiles tlsFiles, HostLookup.SystemResolver resolver) {
        this(tlsFiles, resolver, null);
    }

    ChannelFactory(TlsFiles tlsFiles, HostLookup.SystemResolver resolver, String applicationName) {
        nameInterceptor = ClientName.createInterceptor(applicationName);
        this.tlsFiles = tlsFiles;
        lookups = CacheBuilder.newBuilder().maximumSize(MAX_HOST_COUNT)
                .build(CacheLoader.from(name -> new HostLookup(name, resolver)));
    }

    /** Unlike java.net.URI, accepts the underscores in the names that container runtimes assign. */
    static HostAndPort parseEndpoint(String endpoint) {
        Matcher matcher = ENDPOINT_PATTERN.matcher(endpoint);
        if (!matcher.matches() || Integer.parseInt(matcher.group(1)) > MAX_PORT) {
            throw new IllegalArgumentException("endpoint \"" + endpoint + "\" does not have the form HOST:PORT");
        }
        return HostAndPort.fromString(endpoint);
    }

    ManagedChannel createChannel(String endpoint) {
        if (!DIRECT) {
            return createGrpcChannel(endpoint);
        }
        HostAndPort address = parseEndpoint(endpoint);
        return new DirectChannel(address, lookups.getUnchecked(address.getHost()).getAddresses(),
                tlsFiles == null ? null : tlsFiles.getLatestContext(), getEventLoops().next());
    }

    // The replacement of nameResolverFactory is a registry that all of a JVM's gRPC users share.
    @SuppressWarnings("deprecation")
    ManagedChannel createGrpcChannel(String endpoint) {
        HostAndPort address = parseEndpoint(endpoint);
        // The listener only completes futures, so it runs on the network thread.
        NettyChannelBuilder builder = NettyChannelBuilder.forTarget(EndpointResolver.TARGET)
                .nameResolverFactory(
                        new EndpointResolver(address, lookups.getUnchecked(address.getHost()).getAddresses()))
                .eventLoopGroup(getEventLoops())
                .channelType(NioSocketChannel.class)
                .directExecutor()
                .disableRetry()
                .intercept(nameInterceptor)
                .flowControlWindow(RECEIVE_WINDOW_SIZE)
                .maxInboundMessageSize(Integer.MAX_VALUE);
        return (tlsFiles == null ? builder.usePlaintext() : builder.sslContext(tlsFiles.getLatestContext())).build();
    }

    EventLoopGroup getEventLoops() {
        EventLoopGroup eventLoops = NetworkThreads.SHARED.addUser(this, threadCount);
        // A connection attempt can overlap the client's close.
        if (isClosed) {
            close();
        }
        return eventLoops;
    }

    /** Releases the network threads. The caller shuts down the channels. */
    void close() {
        isClosed = true;
        NetworkThreads.SHARED.removeUser(this);
    }
}
