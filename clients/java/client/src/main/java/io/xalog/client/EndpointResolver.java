package io.xalog.client;

import com.google.common.net.HostAndPort;
import io.grpc.EquivalentAddressGroup;
import io.grpc.NameResolver;
import io.grpc.Status;
import io.grpc.StatusOr;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Gives one channel the result of one lookup. Unlike gRPC's own resolver, it ignores the JVM's HTTP proxy. */
final class EndpointResolver extends NameResolver.Factory {
    static final String TARGET = "xalog:///member";

    private final HostAndPort endpoint;
    private final CompletableFuture<List<InetAddress>> lookup;

    EndpointResolver(HostAndPort endpoint, CompletableFuture<List<InetAddress>> lookup) {
        this.endpoint = endpoint;
        this.lookup = lookup;
    }

    @Override
    public String getDefaultScheme() {
        return URI.create(TARGET).getScheme();
    }

    @Override
    public NameResolver newNameResolver(URI target, NameResolver.Args arguments) {
        return new NameResolver() {
            @Override
            public String getServiceAuthority() {
                // Netty sends no SNI for a name that ends with a dot. The JDK would refuse an underscore there.
                return endpoint.getHost().contains("_") ? endpoint.getHost() + "." : endpoint.toString();
            }

            @Override
            public void start(Listener2 listener) {
                lookup.whenComplete((addresses, failure) -> {
                    if (failure == null) {
                        listener.onResult(convertAddresses(addresses));
                    } else {
                        listener.onError(Status.UNAVAILABLE
                                .withDescription("cannot resolve " + endpoint.getHost()).withCause(failure));
                    }
                });
            }

            @Override
            public void shutdown() {
            }
        };
    }

    private NameResolver.ResolutionResult convertAddresses(List<InetAddress> addresses) {
        List<EquivalentAddressGroup> groups = addresses.stream()
                .map(address -> new EquivalentAddressGroup(new InetSocketAddress(address, endpoint.getPort())))
                .toList();
        return NameResolver.ResolutionResult.newBuilder().setAddressesOrError(StatusOr.fromValue(groups)).build();
    }
}
