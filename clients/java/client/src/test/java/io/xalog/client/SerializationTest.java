package io.xalog.client;

import static io.xalog.testing.Polling.waitUntil;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.time.Duration;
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
        OpenClients.addClient(client);
        restored.commit(xid, false);
        assertArrayEquals(VALUE, client.get(KEY));
    }

    @Test
    void secondNodeWithTheSameStoreIdIsNotRegistered() throws Exception {
        String storeId = client.getStoreId();
        OpenClients.addClient(client);
        useClient(configureClient(startNode("copy").getEndpoint()).setStoreId(storeId));
        String message = assertThrows(IllegalStateException.class, () -> OpenClients.addClient(client)).getMessage();
        assertTrue(message.contains("both have the store ID " + storeId), message);
    }

    /** The request timeout exceeds that of the test. */
    @Test
    void replayedCommitDoesNotWaitForANodeThatIsDown() throws Exception {
        String storeId = client.getStoreId();
        XAResource restored = restorePreparedResource();
        node.kill();
        useClient(configureClient(node.getEndpoint()).setRequestTimeout(Duration.ofHours(1)).setStoreId(storeId));
        OpenClients.addClient(client);
        assertXaError(XAException.XAER_RMFAIL, () -> restored.commit(xid, false));
        assertXaError(XAException.XAER_RMFAIL, () -> restored.commit(xid, false));
        node.start();
        XAResource observer = createClient(node).createSession().getXAResource();
        waitUntil("the client has resent the commit", () -> recoverXids(observer).isEmpty());
        assertArrayEquals(VALUE, client.get(KEY));
    }
}
