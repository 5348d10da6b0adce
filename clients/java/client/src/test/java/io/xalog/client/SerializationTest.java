package io.xalog.client;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Isolated, because the search for a store connects every open client, those of other tests included. */
@Isolated
class SerializationTest extends NodeFixture {
    @Test
    void serializedResourceFindsItsStoreThroughAnyOpenClient() throws Exception {
        preparePut();
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (ObjectOutputStream output = new ObjectOutputStream(bytes)) {
            output.writeObject(resource);
        }
        client.close();
        XAResource restored =
                (XAResource) new ObjectInputStream(new ByteArrayInputStream(bytes.toByteArray())).readObject();
        assertXaError(XAException.XAER_RMFAIL, () -> restored.commit(xid, false));
        useClient(configureClient(node.getEndpoint().replace("127.0.0.1", "localhost")));
        restored.commit(xid, false);
        assertArrayEquals(VALUE, client.get(KEY));
    }
}
