package io.xalog.client;

import static io.xalog.testing.FleetFiles.formatStore;
import static io.xalog.testing.FleetFiles.replaceFile;
import static io.xalog.testing.Polling.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.v1.ErrorCode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Fleets that follow a file. */
class FleetFileTest extends FleetFixture {
    /** Node I is the store sI, at addresses[I]. */
    private Path writeFleet(String... addresses) throws IOException {
        StringBuilder text = new StringBuilder();
        for (int index = 0; index < addresses.length; index++) {
            text.append(formatStore("s" + index, observers.get(index).getStoreId(), addresses[index]));
        }
        return replaceFile(directory.resolve("fleet.toml"), text.toString());
    }

    private XalogFleet openFleet(String... addresses) throws IOException {
        return closeAfterTest(XalogFleet.fromFile(
                writeFleet(addresses), (name, builder) -> builder.setRequestTimeout(Duration.ofMinutes(1))));
    }

    @Test
    void storeFromAReloadTakesPartInCommits() throws Exception {
        fleet = openFleet(nodes.get(0).getEndpoint());
        fleetSession = fleet.createSession();
        resource = fleetSession.getXAResource();
        String message = assertThrows(IllegalArgumentException.class, () -> fleet.getClient("s1")).getMessage();
        assertTrue(message.endsWith("has no store \"s1\"; it has s0"), message);
        writeFleet(nodes.get(0).getEndpoint(), nodes.get(1).getEndpoint());
        waitUntil("the file is reloaded", () -> fleet.listStoreNames().equals(List.of("s0", "s1")));
        runWork(xid, (first, second) -> putOnBoth(first, fleetSession.getSession("s1")));
        resource.commit(xid, true);
        assertFinalValue(VALUE);
        fleet.close();
        assertThrows(XalogException.class, () -> fleet.getClient("s1").get(KEY));
    }

    @Test
    void resolverFinishesACommitOnAStoreFromAReload() throws Exception {
        useFleet(Duration.ofMinutes(1));
        runWork(xid, FleetFixture::putOnBoth);
        proxies.forEach(proxy -> proxy.disconnectAtVote(RequestProxy.Fault.NONE));
        resource.commit(xid, true);
        waitForVote(1);
        openFleet(nodes.get(0).getEndpoint());
        writeFleet(nodes.get(0).getEndpoint(), nodes.get(1).getEndpoint());
        assertFinalValue(VALUE);
    }

    @Test
    void clientAndFeedFollowANewAddress() throws Exception {
        FaultProxy oldAddress = closeAfterTest(new FaultProxy(node.getEndpoint()));
        XalogFleet fileFleet = openFleet(oldAddress.getEndpoint());
        XalogClient store = fileFleet.getClient("s0");
        waitUntilConnected(store);
        ChangeFeed feed = closeAfterTest(store.subscribe());
        oldAddress.close();
        writeFleet(nodes.get(0).getEndpoint());
        fileFleet.reload();
        Retries.runTransaction(Duration.ofMinutes(1), () -> {
            try (LocalTransaction transaction = store.beginTransaction()) {
                transaction.put(KEY, VALUE);
                transaction.commit();
            }
        });
        assertEquals("key", feed.next().getChanges(0).getKey().toStringUtf8());
    }

    @Test
    void anotherStoreAtTheAddressIsRefused() throws Exception {
        XalogClient store = openFleet(nodes.get(1).getEndpoint()).getClient("s0");
        assertEquals(ErrorCode.ERROR_CODE_STALE_STORE,
                assertThrows(XalogException.class, () -> store.get(KEY)).getError().getCode());
    }
}
