package io.xalog.client;

import static io.xalog.testing.Polling.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import org.junit.jupiter.api.Test;

/** A manager's recovery scans a paused node repeatedly, as Narayana does for each record that it cannot match. */
class SilentNodeTest extends NodeFixture {
    @Test
    void repeatedScanFailsWithoutARequestUntilTheNodeAnswers() throws Exception {
        preparePut();
        useClient(configureClient(node.getEndpoint()).setRequestTimeout(Duration.ofSeconds(2)));
        waitUntilConnected(client);
        XAResource recoveryResource = new XalogXaResource(client, (listedXid, context) -> true);
        node.getProcess().sendSignal("STOP");
        assertXaError(XAException.XAER_RMFAIL, () -> recoverXids(recoveryResource));

        XAException repetition = assertThrows(XAException.class, () -> recoverXids(recoveryResource));
        assertEquals(XAException.XAER_RMFAIL, repetition.errorCode);
        assertTrue(repetition.getMessage().contains("has answered no scan since"), repetition.getMessage());

        node.getProcess().sendSignal("CONT");
        waitUntil("a scan succeeds", () -> {
            try {
                assertEquals(List.of(xid), recoverXids(recoveryResource));
                return true;
            } catch (XAException exception) {
                return false;
            }
        });
    }
}
