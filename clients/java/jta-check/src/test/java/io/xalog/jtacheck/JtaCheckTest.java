package io.xalog.jtacheck;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class JtaCheckTest {
    /** The run also fails unless every JVM commits before and after the faults. */
    @Test
    void historyUnderEveryFaultHasNoViolation(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
        assertEquals(0,
                JtaCheck.runCommand(
                        "--stores=2", "--concurrent-faults=3", "--access-rules", "--snapshots", directory.toString()),
                "the test's output lists the violations, and the history is in " + directory);
    }
}
