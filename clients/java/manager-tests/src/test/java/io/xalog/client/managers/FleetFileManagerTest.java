package io.xalog.client.managers;

import static io.xalog.testing.FleetFiles.formatStore;
import static io.xalog.testing.FleetFiles.replaceFile;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.testing.ChildProcess;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The unmodified managers beside a fleet file that gains a store. */
class FleetFileManagerTest extends FleetProcessFixture {
    private void writeFleet(int storeCount) throws IOException {
        StringBuilder text = new StringBuilder();
        for (int index = 0; index < storeCount; index++) {
            text.append(formatStore("s" + index, observers.get(index).getStoreId(), nodes.get(index).getEndpoint()));
        }
        replaceFile(directory.resolve("fleet.toml"), text.toString());
    }

    /** The JVM starts with the first store, and has both at the return. */
    private ChildProcess startAndGrow(Manager manager) throws IOException {
        writeFleet(1);
        jvmOptions.add("-D" + FleetProcess.FLEET_FILE_PROPERTY + "=" + directory.resolve("fleet.toml"));
        ChildProcess jvm = launchJvm(manager, "jvm", List.of());
        assertEquals("started", jvm.readUntil("result "));
        writeFleet(2);
        assertEquals("ok", runCommand(jvm, "reload"));
        return jvm;
    }

    @Test
    void narayanaRecoversLoggedAndUnloggedBranchesOnAStoreFromAReload() throws Exception {
        ChildProcess jvm = startAndGrow(Manager.NARAYANA);
        assertEquals(COMMITTED, runCommand(jvm, "increment"));
        for (String steps : List.of("crash-in-commit increment", "increment crash-in-prepare")) {
            assertEquals("crashed", runCommand(jvm, steps));
            jvm.close();
            waitForVote(1);
            jvm = startAndGrow(Manager.NARAYANA);
            assertFinalCount(2);
        }
    }

    @Test
    void atomikosRefusesOnlyTheTransactionsOnAStoreFromAReload() throws Exception {
        ChildProcess jvm = startAndGrow(Manager.ATOMIKOS);
        assertTrue(runCommand(jvm, "increment").startsWith("IllegalStateException"));
        assertTrue(runCommand(jvm, "describe-failure").endsWith("Atomikos needs a restart"));
        assertFinalCount(0);
        assertEquals(COMMITTED, runCommand(jvm, "increment-first"));
    }
}
