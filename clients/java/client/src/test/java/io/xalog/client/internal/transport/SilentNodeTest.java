package io.xalog.client.internal.transport;

import static io.xalog.client.InternalAccess.getStore;
import static io.xalog.testing.Polling.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.client.InternalAccess;
import io.xalog.client.NodeFixture;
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
        XAResource recoveryResource =
                InternalAccess.createRecoveryResource(getStore(client), (listedXid, context) -> true);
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

    /** The scan starts a connection attempt, which expires just after the scan and fails the probe at once. */
    @Test
    void scansKeepFailingWithoutARequestAfterAConnectionAttemptExpires() throws Exception {
        node.getProcess().sendSignal("STOP");
        try {
            useClient(configureClient(node.getEndpoint()).setRequestTimeout(Duration.ofSeconds(2)));
            XAResource recoveryResource =
                    InternalAccess.createRecoveryResource(getStore(client), (listedXid, context) -> true);
            // Ends the attempt that the new client has started. This resource starts no probe.
            assertXaError(XAException.XAER_RMFAIL, () -> recoverXids(client.createSession().getXAResource()));
            // A scan that joins an expiring attempt fails fast and starts no probe either, so it takes up to two.
            for (int index = 0; index < 2; index++) {
                assertXaError(XAException.XAER_RMFAIL, () -> recoverXids(recoveryResource));
            }
            for (int index = 0; index < 20; index++) {
                Thread.sleep(50);
                String message = assertThrows(XAException.class, () -> recoverXids(recoveryResource)).getMessage();
                assertTrue(message.contains("has answered no scan since"), message);
            }
        } finally {
            node.getProcess().sendSignal("CONT");
        }
    }
}
