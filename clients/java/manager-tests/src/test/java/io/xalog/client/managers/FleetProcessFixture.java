package io.xalog.client.managers;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.xalog.client.FleetFixture;
import io.xalog.testing.ChildProcess;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Runs {@link FleetProcess} against the proxies of one test. */
abstract class FleetProcessFixture extends FleetFixture {
    static final String COMMITTED = "committed attempts=1 status=-1";
    static final String ROLLED_BACK = "RollbackException attempts=1 status=-1";

    final List<String> jvmOptions = new ArrayList<>(List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"));

    /** The JVM's working directory is directoryName, where its standard error goes to the file "stderr". */
    ChildProcess launchJvm(Manager manager, String directoryName, List<String> stores) throws IOException {
        List<String> arguments = new ArrayList<>(List.of(manager.name()));
        arguments.addAll(stores);
        List<String> command = ChildProcess.buildJavaCommand(jvmOptions, FleetProcess.class, arguments);
        return closeAfterTest(new ChildProcess(command, directory.resolve(directoryName).resolve("stderr")));
    }

    ChildProcess startJvm(Manager manager, String directoryName) throws IOException {
        List<String> stores = new ArrayList<>();
        for (int index = 0; index < proxies.size(); index++) {
            stores.add(proxies.get(index).getEndpoint() + "=" + observers.get(index).getStoreId());
        }
        ChildProcess jvm = launchJvm(manager, directoryName, stores);
        assertEquals("started", jvm.readUntil("result "));
        return jvm;
    }

    static String runCommand(ChildProcess jvm, String command) throws IOException {
        jvm.writeLine(command);
        return jvm.readUntil("result ");
    }

    void assertFinalCount(long expectedCount) throws Exception {
        assertFinalValue(expectedCount == 0 ? null : ByteBuffer.allocate(Long.BYTES).putLong(expectedCount).array());
    }
}
