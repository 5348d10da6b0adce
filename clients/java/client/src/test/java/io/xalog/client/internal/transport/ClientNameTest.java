package io.xalog.client.internal.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.client.LocalTransaction;
import io.xalog.client.NodeFixture;
import io.xalog.client.XalogClient;
import io.xalog.client.XalogException;
import org.junit.jupiter.api.Test;

class ClientNameTest extends NodeFixture {
    /** Returns the name that a conflict with a client of this applicationName reports. */
    private String findHolderName(String applicationName) {
        try (XalogClient holder = configureClient(node.getEndpoint()).setApplicationName(applicationName).build();
                LocalTransaction transaction = holder.beginTransaction()) {
            transaction.getForUpdate(KEY);
            XalogException conflict = assertThrows(XalogException.class, () -> client.get(KEY));
            String name = conflict.getError().getHolder().getClientName();
            assertTrue(conflict.getMessage().contains(" of client " + name + ";"), conflict.getMessage());
            return name;
        }
    }

    @Test
    void lockConflictNamesTheJvmOfTheHolder() {
        String prefix = ProcessHandle.current().pid() + "@[^/]+/";
        assertTrue(findHolderName(null).matches(prefix + "(surefirebooter\\S*\\.jar|ForkedBooter)"));
        assertTrue(findHolderName("r\u00e9servation").matches(prefix + "r\u00e9servation"));
        String truncatedName = findHolderName("\u00e9".repeat(100_000));
        assertTrue(truncatedName.matches(prefix + "\u00e9+"), truncatedName);
        assertEquals(119.5, truncatedName.getBytes(UTF_8).length, 0.5);
    }

    @Test
    void defaultNameOmitsPackagesDirectoriesAndArguments() {
        assertEquals("Booking", ClientName.parseProgramName("com.example.Booking --password=a.b/c"));
        assertEquals("Booking", ClientName.parseProgramName("example.module/com.example.Booking"));
        assertEquals("booking-1.2.jar", ClientName.parseProgramName("/opt/app/booking-1.2.jar secret"));
    }
}
