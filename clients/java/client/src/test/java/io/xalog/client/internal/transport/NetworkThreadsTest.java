package io.xalog.client.internal.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import java.util.List;
import org.junit.jupiter.api.Test;

class NetworkThreadsTest {
    @Test
    void eventLoopsEndWithTheLastUserAndRestartForTheNext() {
        NetworkThreads threads = new NetworkThreads();
        EventLoopGroup eventLoops = threads.addUser("first", 1);
        assertSame(eventLoops, threads.addUser("second", 1));
        assertSame(eventLoops, threads.addUser("second", 1));
        threads.removeUser("first");
        threads.removeUser("first");
        assertFalse(eventLoops.isShuttingDown());
        threads.removeUser("second");
        assertTrue(eventLoops.isShuttingDown());
        assertFalse(threads.addUser("third", 1).isShuttingDown());
        threads.removeUser("third");
    }

    @Test
    void eventLoopsAreReplacedOnceOneHasEnded() {
        NetworkThreads threads = new NetworkThreads();
        EventLoopGroup eventLoops = threads.addUser("first", 2);
        eventLoops.next().shutdownGracefully();
        threads.addUser("first", 2).forEach(eventLoop -> assertFalse(eventLoop.isShuttingDown()));
        assertTrue(eventLoops.isShuttingDown());
        threads.removeUser("first");
    }

    @Test
    void invalidThreadCountNamesThePropertyAndItsValue() {
        assertEquals(12, NetworkThreads.parseThreadCount("12"));
        for (String value : List.of("0", "-1", "two", "", "1000")) {
            Exception failure =
                    assertThrows(IllegalArgumentException.class, () -> NetworkThreads.parseThreadCount(value));
            assertEquals("xalog.networkThreads is \"" + value + "\"; expected 1 to 999", failure.getMessage());
        }
    }
}
