package io.xalog.client.internal.transport;

import com.google.common.collect.Iterables;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.nio.NioEventLoopGroup;
import io.grpc.netty.shaded.io.netty.util.concurrent.DefaultThreadFactory;
import io.grpc.netty.shaded.io.netty.util.concurrent.EventExecutor;
import java.util.HashSet;
import java.util.Set;

/**
 * The event loops that all clients of a JVM share. gRPC's default gives each connection its own, so a transaction
 * would wake one thread for each store. They end with the last client, so that an application can be unloaded.
 */
final class NetworkThreads {
    /** More threads cost more wake-ups, and help only once one is saturated; see journal/java-client-cpu.md. */
    static final String THREAD_COUNT_PROPERTY = "xalog.networkThreads";
    static final NetworkThreads SHARED = new NetworkThreads();

    private final Set<Object> users = new HashSet<>();
    /** Null while users is empty. */
    private EventLoopGroup eventLoops;

    static int parseThreadCount(String value) {
        if (!value.matches("[1-9]\\d{0,2}")) {
            throw new IllegalArgumentException(THREAD_COUNT_PROPERTY + " is \"" + value + "\"; expected 1 to 999");
        }
        return Integer.parseInt(value);
    }

    /** Idempotent, as is {@link #removeUser}. Only the first user's threadCount applies. */
    @SuppressWarnings("deprecation") // Spring Boot 4.1.0 selects a gRPC whose Netty lacks the replacement.
    synchronized EventLoopGroup addUser(Object user, int threadCount) {
        // An Error, such as an OutOfMemoryError that the JVM survives, ends an event loop.
        if (eventLoops != null && Iterables.any(eventLoops, EventExecutor::isShuttingDown)) {
            eventLoops.shutdownGracefully();
            eventLoops = null;
        }
        if (eventLoops == null) {
            eventLoops = new NioEventLoopGroup(threadCount, new DefaultThreadFactory("xalog-network", true));
        }
        users.add(user);
        return eventLoops;
    }

    synchronized void removeUser(Object user) {
        if (users.remove(user) && users.isEmpty() && eventLoops != null) {
            eventLoops.shutdownGracefully();
            eventLoops = null;
        }
    }
}
