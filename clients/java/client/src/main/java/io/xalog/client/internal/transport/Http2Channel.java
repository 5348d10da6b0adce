package io.xalog.client.internal.transport;

import com.google.common.net.HostAndPort;
import io.grpc.CallOptions;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.netty.shaded.io.netty.bootstrap.Bootstrap;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelFuture;
import io.grpc.netty.shaded.io.netty.channel.ChannelInboundHandlerAdapter;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioSocketChannel;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslHandler;
import java.net.InetAddress;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import javax.net.ssl.SSLParameters;

/**
 * One connection to one member, for one gRPC call at a time. It never reconnects, and ignores the JVM's HTTP proxy.
 * Unlike grpc-java's channel, it sends all queued messages in one buffer; see journal/java-transport.md.
 */
public final class Http2Channel extends io.grpc.Channel {
    /** A search's timeout, which a name's addresses share. The last one has no timeout of its own. */
    private static final int ADDRESSES_TIMEOUT_MILLIS = 3000;

    private final HostAndPort endpoint;
    /** Null without TLS. */
    private final SslContext tlsContext;
    private final Metadata commonMetadata;
    private final EventLoop eventLoop;
    // Only the event loop uses the fields below, for as long as it runs.
    private final Http2Handler handler = new Http2Handler(this);
    /** Null before the first connection attempt. */
    private volatile Channel socket;

    Http2Channel(HostAndPort endpoint, SslContext tlsContext, Metadata commonMetadata, EventLoop eventLoop) {
        this.endpoint = endpoint;
        this.tlsContext = tlsContext;
        this.commonMetadata = commonMetadata;
        this.eventLoop = eventLoop;
    }

    /** Tries the addresses in their order. */
    void startConnection(CompletableFuture<List<InetAddress>> lookup) {
        lookup.whenComplete((addresses, failure) -> runOnEventLoop(() -> {
            if (failure == null) {
                connectSocket(addresses.iterator(), Math.max(1, ADDRESSES_TIMEOUT_MILLIS / addresses.size()));
            } else {
                failChannel("cannot resolve " + endpoint.getHost(), failure);
            }
        }));
    }

    private void connectSocket(Iterator<InetAddress> addresses, int timeoutMillis) {
        if (handler.isClosed()) {
            return;
        }
        InetAddress address = addresses.next();
        ChannelFuture attempt = new Bootstrap().group(eventLoop).channel(NioSocketChannel.class)
                .option(ChannelOption.SO_KEEPALIVE, true)
                // Null keeps Netty's default.
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, addresses.hasNext() ? timeoutMillis : null)
                // Before addHandlers, a read would discard the SETTINGS of a peer that sends first.
                .option(ChannelOption.AUTO_READ, false)
                .handler(new ChannelInboundHandlerAdapter())
                .connect(address, endpoint.getPort());
        socket = attempt.channel();
        attempt.addListener(result -> runOnEventLoop(() -> {
            if (result.isSuccess()) {
                addHandlers();
            } else if (addresses.hasNext()) {
                connectSocket(addresses, timeoutMillis);
            } else {
                failChannel("cannot connect", result.cause());
            }
        }));
    }

    private void addHandlers() {
        if (!socket.isActive()) {
            failChannel("the node closed the connection", null);
            return;
        }
        if (tlsContext != null) {
            // Netty sends no SNI for a name that ends with a dot. The JDK would refuse an underscore there.
            String host = endpoint.getHost().contains("_") ? endpoint.getHost() + "." : endpoint.getHost();
            SslHandler tlsHandler = tlsContext.newHandler(socket.alloc(), host, endpoint.getPort());
            SSLParameters parameters = tlsHandler.engine().getSSLParameters();
            parameters.setEndpointIdentificationAlgorithm("HTTPS");
            tlsHandler.engine().setSSLParameters(parameters);
            // The channel's owner has a timeout.
            tlsHandler.setHandshakeTimeoutMillis(0);
            tlsHandler.handshakeFuture().addListener(result -> {
                if (!result.isSuccess()) {
                    failChannel("the TLS handshake failed", result.cause());
                }
            });
            socket.pipeline().addLast(tlsHandler);
        }
        socket.pipeline().addLast(handler);
        socket.config().setAutoRead(true);
    }

    /** The previous call must have sent its last message. The rest of its response is discarded. */
    @Override
    public <Q, R> GrpcCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
        return new GrpcCall<>(this, handler, method);
    }

    @Override
    public String authority() {
        return endpoint.toString();
    }

    String getScheme() {
        return tlsContext == null ? "http" : "https";
    }

    Metadata getCommonMetadata() {
        return commonMetadata;
    }

    /** A failure of task closes the channel, so that no caller waits for a lost message. */
    void runOnEventLoop(Runnable task) {
        try {
            eventLoop.execute(() -> {
                try {
                    task.run();
                } catch (RuntimeException | Error failure) {
                    failChannel("the connection failed", failure);
                }
            });
        } catch (RejectedExecutionException expected) {
            // An event loop that an Error has ended leaves its sockets open.
            if (socket != null) {
                socket.unsafe().closeForcibly();
            }
        }
    }

    boolean hasLostEventLoop() {
        return eventLoop.isShutdown();
    }

    /** Only for the event loop. The first reason ends the running call and every later one. cause may be null. */
    void failChannel(String reason, Throwable cause) {
        try {
            handler.closeHandler(Status.UNAVAILABLE.withDescription(reason).withCause(cause));
        } finally {
            if (socket != null) {
                socket.close();
            }
        }
    }

    public void close() {
        runOnEventLoop(() -> failChannel("the channel is closed", null));
    }
}
