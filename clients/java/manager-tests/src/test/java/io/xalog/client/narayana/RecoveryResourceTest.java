package io.xalog.client.narayana;

import static io.xalog.testing.Polling.waitUntil;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import org.junit.jupiter.api.Test;

class RecoveryResourceTest {
    private static String getScanError(XAResource resource) {
        return assertThrows(XAException.class, () -> resource.recover(XAResource.TMSTARTRSCAN)).getCause().getMessage();
    }

    /** Narayana scans once for each record that has a branch in the database. */
    @Test
    void scansOfASilentServerDoNotEachWaitForALogin() throws Exception {
        CompletableFuture<Void> serverResumption = new CompletableFuture<>();
        AtomicInteger loginCount = new AtomicInteger();
        XAResource resource = new RecoveryResource(() -> {
            loginCount.incrementAndGet();
            serverResumption.join();
            throw new SQLException("the server has responded");
        });
        int scanCount = 4;
        for (int index = 0; index < scanCount; index++) {
            getScanError(resource);
        }
        assertTrue(loginCount.get() < scanCount, loginCount + " logins");
        serverResumption.complete(null);
        waitUntil("a scan reaches the server", () -> getScanError(resource).contains("the server has responded"));
    }

    @Test
    void scansOfAnUnreachableHostDoNotEachWaitForTheDriversConnectTimeout() {
        int connectTimeoutSeconds = 3;
        AtomicInteger loginCount = new AtomicInteger();
        XAResource resource = new RecoveryResource(() -> {
            loginCount.incrementAndGet();
            new CompletableFuture<Void>().completeOnTimeout(null, connectTimeoutSeconds, TimeUnit.SECONDS).join();
            throw new SQLException("the connection attempt failed");
        });
        int scanCount = 4;
        for (int index = 0; index < scanCount; index++) {
            getScanError(resource);
        }
        assertTrue(loginCount.get() < scanCount, loginCount + " logins");
    }
}
