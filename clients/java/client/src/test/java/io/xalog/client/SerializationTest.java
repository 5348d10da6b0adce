package io.xalog.client;

import static io.xalog.client.InternalAccess.getStore;
import static io.xalog.testing.Polling.waitUntil;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.client.internal.recovery.RegisteredStores;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Isolated, because the search for a store connects every registered client, those of other tests included. */
@Isolated
class SerializationTest extends NodeFixture {
    /** Prepares a branch, closes the client, and returns its resource as Narayana's recovery would load it. */
    private XAResource restorePreparedResource() throws Exception {
        preparePut();
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (ObjectOutputStream output = new ObjectOutputStream(bytes)) {
            output.writeObject(resource);
        }
        client.close();
        return (XAResource) new ObjectInputStream(new ByteArrayInputStream(bytes.toByteArray())).readObject();
    }

    @Test
    void serializedResourceFindsItsStoreOnlyThroughARegisteredClient() throws Exception {
        XAResource restored = restorePreparedResource();
        useClient(configureClient(node.getEndpoint().replace("127.0.0.1", "localhost")));
        assertXaError(XAException.XAER_RMFAIL, () -> restored.commit(xid, false));
        RegisteredStores.addStore(getStore(client));
        restored.commit(xid, false);
        assertArrayEquals(VALUE, client.get(KEY));
    }

    @Test
    void secondNodeWithTheSameStoreIdIsNotRegistered() throws Exception {
        String storeId = client.getStoreId();
        RegisteredStores.addStore(getStore(client));
        useClient(configureClient(startNode("copy").getEndpoint()).setStoreId(storeId));
        String message = assertThrows(IllegalStateException.class, () -> RegisteredStores.addStore(getStore(client)))
                .getMessage();
        assertTrue(message.contains("both have the store ID " + storeId), message);
    }

    /** Each wait opens a connection. In an application, only the client's background thread would open more. */
    @Test
    void searchForAStoreWaitsForASilentNodeOnlyOnce() throws Exception {
        XAResource restored = restorePreparedResource();
        AtomicInteger connectionCount = new AtomicInteger();
        ServerSocket silentServer = closeAfterTest(new ServerSocket(0, 50, InetAddress.getLoopbackAddress()));
        runInBackground(() -> {
            List<Socket> sockets = new ArrayList<>();
            while (!silentServer.isClosed()) {
                sockets.add(silentServer.accept());
                connectionCount.incrementAndGet();
            }
            return sockets;
        });
        useClient(configureClient("127.0.0.1:" + silentServer.getLocalPort()).setRequestTimeout(Duration.ofSeconds(1)));
        RegisteredStores.addStore(getStore(client));
        for (int index = 0; index < 5; index++) {
            assertXaError(XAException.XAER_RMFAIL, () -> restored.commit(xid, false));
        }
        assertTrue(connectionCount.get() <= 1, connectionCount + " connections");
    }

    /** The request timeout exceeds that of the test. */
    @Test
    void replayedCommitDoesNotWaitForANodeThatIsDown() throws Exception {
        String storeId = client.getStoreId();
        XAResource restored = restorePreparedResource();
        node.kill();
        useClient(configureClient(node.getEndpoint()).setRequestTimeout(Duration.ofHours(1)).setStoreId(storeId));
        RegisteredStores.addStore(getStore(client));
        assertXaError(XAException.XAER_RMFAIL, () -> restored.commit(xid, false));
        assertXaError(XAException.XAER_RMFAIL, () -> restored.commit(xid, false));
        node.start();
        XAResource observer = createClient(node).createSession().getXAResource();
        waitUntil("the client has resent the commit", () -> recoverXids(observer).isEmpty());
        assertArrayEquals(VALUE, client.get(KEY));
    }
}
