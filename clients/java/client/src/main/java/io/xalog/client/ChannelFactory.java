package io.xalog.client;

import io.grpc.ManagedChannel;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.function.Function;

/** Creates gRPC channels by HOST:PORT, with mutual TLS if tlsFiles is not null. */
final class ChannelFactory implements Function<String, ManagedChannel> {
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
        return (tlsFiles == null ? builder.usePlaintext() : builder.sslContext(tlsFiles.getLatestContext())).build();
    }
}
