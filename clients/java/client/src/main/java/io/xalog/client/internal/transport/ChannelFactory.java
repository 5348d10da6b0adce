package io.xalog.client.internal.transport;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.net.HostAndPort;
import io.grpc.Metadata;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import java.net.InetAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Creates one client's gRPC channels by HOST:PORT, with mutual TLS if tlsFiles is not null. */
public final class ChannelFactory {
    private static final int MAX_PORT = 65_535;
    private static final int MAX_HOST_COUNT = 100;
    private static final Pattern ENDPOINT_PATTERN =
            Pattern.compile("(?:[\\w.-]+|\\[[\\p{XDigit}.]*:[\\p{XDigit}:.]+(?:%[\\w.]+)?]):0*([1-9]\\d{0,4})");

    private final TlsFiles tlsFiles;
    private final Metadata commonMetadata;
    private final LoadingCache<String, HostLookup> lookups;
    private final int threadCount =
            NetworkThreads.parseThreadCount(System.getProperty(NetworkThreads.THREAD_COUNT_PROPERTY, "1"));
    private final FollowerSelector.Mode confirmationMode;
    private volatile boolean isClosed;

    public ChannelFactory(TlsFiles tlsFiles) {
        this(tlsFiles, InetAddress::getAllByName);
    }

    public ChannelFactory(TlsFiles tlsFiles, HostLookup.SystemResolver resolver) {
        this(tlsFiles, resolver, null);
    }

    public ChannelFactory(TlsFiles tlsFiles, HostLookup.SystemResolver resolver, String applicationName) {
        this(tlsFiles, resolver, applicationName, System.getProperty(FollowerSelector.MODE_PROPERTY, "auto"));
    }

    ChannelFactory(TlsFiles tlsFiles, HostLookup.SystemResolver resolver, String applicationName, String modeName) {
        confirmationMode = FollowerSelector.parseMode(modeName);
        commonMetadata = ClientName.createMetadata(applicationName);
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

    public Http2Channel createChannel(String endpoint) {
        HostAndPort address = parseEndpoint(endpoint);
        Http2Channel channel = new Http2Channel(address, tlsFiles == null ? null : tlsFiles.getLatestContext(),
                commonMetadata, getEventLoops().next());
        channel.startConnection(lookups.getUnchecked(address.getHost()).getAddresses());
        return channel;
    }

    FollowerSelector.Mode getConfirmationMode() {
        return confirmationMode;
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
    public void close() {
        isClosed = true;
        NetworkThreads.SHARED.removeUser(this);
    }
}
