package io.xalog.client;

import io.grpc.ManagedChannel;
import io.grpc.netty.shaded.io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import javax.net.ssl.SSLException;

/** Creates gRPC channels by HOST:PORT, with mutual TLS if sslContext is not null. */
final class ChannelFactory implements Function<String, ManagedChannel> {
    private static final int MAX_PORT = 65_535;

    private final SslContext sslContext;

    ChannelFactory(SslContext sslContext) {
        this.sslContext = sslContext;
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

    static SslContext loadSslContext(Path certificateFile, Path keyFile, Path caFile) {
        for (Path file : List.of(certificateFile, keyFile, caFile)) {
            if (!Files.isReadable(file)) {
                throw new IllegalArgumentException("cannot read the TLS file " + file);
            }
        }
        try {
            return GrpcSslContexts.forClient()
                    .keyManager(certificateFile.toFile(), keyFile.toFile())
                    .trustManager(caFile.toFile())
                    .build();
        } catch (IllegalArgumentException | SSLException exception) {
            throw new IllegalArgumentException(exception.getMessage() + "; expected PEM certificates and an RSA or"
                    + " ECDSA key in PKCS #8, to which `openssl pkey -in FILE` converts other formats", exception);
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
        return (sslContext == null ? builder.usePlaintext() : builder.sslContext(sslContext)).build();
    }
}
