package io.xalog.example;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.xalog.testing.ChildProcess;
import io.xalog.testing.XalogNode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BookingExampleTest {
    @Test
    void onlyBookedSlotsAreBilled(@TempDir Path directory) throws Exception {
        try (XalogNode inventory = new XalogNode(directory.resolve("inventory"));
                XalogNode billing = new XalogNode(directory.resolve("billing"))) {
            List<String> command = ChildProcess.buildJavaCommand(
                    List.of(), BookingExample.class, List.of(inventory.getEndpoint(), billing.getEndpoint()));
            assertEquals("booked\nbooked\nsold out\nfree slots: 0, amount due: 3600",
                    ChildProcess.runCommand(command, directory.resolve("example.log")));
        }
    }
}
