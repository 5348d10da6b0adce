package io.xalog.client.internal.transport;

import static io.xalog.testing.Polling.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.xalog.client.NodeFixture;
import io.xalog.client.Retries;
import io.xalog.testing.XalogGroup;
import io.xalog.v1.ErrorCode;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class HostLookupTest extends NodeFixture {
    private static final String HOST_NAME = "booking_inventory_1.test";
    private static final String ADDRESS = "127.0.0.1";
    private static final String OTHER_ADDRESS = "127.0.0.2";

    private static String getAddress(HostLookup lookup) {
        return lookup.getAddresses().join().get(0).getHostAddress();
    }

    /** The first lookup exceeds the timeouts of both a probe and a search, as a JVM that is short of CPU time does. */
    @Test
    void groupIsReachedThroughASlowNameServerAndFailsOverWithASilentOne() throws Exception {
        XalogGroup group = closeAfterTest(new XalogGroup(directory, List.of(), "localhost"));
        AtomicReference<CompletableFuture<String>> answer =
                new AtomicReference<>(new CompletableFuture<String>().completeOnTimeout(ADDRESS, 5, TimeUnit.SECONDS));
        closeAfterTest(() -> answer.get().complete(ADDRESS));
        StoreStub api = createStub(group.getEndpoint(),
                new ChannelFactory(null, name -> InetAddress.getAllByName(answer.get().join())));
        ByteString storeId = api.getStoreId();
        answer.set(new CompletableFuture<>());
        group.waitForLeader().kill();
        assertEquals(storeId, Retries.callTransaction(Duration.ofMinutes(1), api::getStoreId));
    }

    @Test
    void unknownHostIsNamed() {
        StoreStub api = createStub(node.getEndpoint().replace(ADDRESS, HOST_NAME), new ChannelFactory(null, name -> {
            throw new UnknownHostException("no such name");
        }));
        String message = assertError(ErrorCode.ERROR_CODE_UNAVAILABLE, api::getStoreId).getMessage();
        assertTrue(message.endsWith("cannot resolve " + HOST_NAME + ": no such name"), message);
    }

    @Test
    void newAddressIsFoundWhileTheJvmCachesTheOldOne() throws Exception {
        AtomicReference<String> address = new AtomicReference<>(ADDRESS);
        Map<String, String> cache = new ConcurrentHashMap<>();
        HostLookup lookup = new HostLookup(HOST_NAME,
                name -> InetAddress.getAllByName(cache.computeIfAbsent(name, key -> address.get())));
        assertEquals(ADDRESS, getAddress(lookup));
        waitUntil("a second spelling is cached", () -> cache.size() == 2);
        address.set(OTHER_ADDRESS);
        waitUntil("the lookup has the new address", () -> getAddress(lookup).equals(OTHER_ADDRESS));
        assertTrue(cache.keySet().stream().allMatch(HOST_NAME::equalsIgnoreCase), cache::toString);
    }

    /** A cache hit returns the same object. */
    @Test
    void jvmCachesEachSpellingSeparately() throws Exception {
        assertNotSame(InetAddress.getByName("localhost"),
                InetAddress.getByName(HostLookup.chooseSpelling("localhost", 0)));
    }

    @Test
    void caseSensitiveHostsFileStillOverridesTheNameServer() throws Exception {
        AtomicInteger queryCount = new AtomicInteger();
        HostLookup lookup = new HostLookup(HOST_NAME, name -> {
            queryCount.incrementAndGet();
            return InetAddress.getAllByName(name.equals(HOST_NAME) ? ADDRESS : OTHER_ADDRESS);
        });
        while (queryCount.get() < 20) {
            assertEquals(ADDRESS, getAddress(lookup));
        }
    }
}
