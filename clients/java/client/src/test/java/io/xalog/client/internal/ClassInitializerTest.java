package io.xalog.client.internal;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.client.XalogClient;
import io.xalog.testing.ChildProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClassInitializerTest {
    @Test
    void firstClientInitializesTheClassesOfFailurePaths(@TempDir Path directory) throws IOException {
        List<String> command =
                ChildProcess.buildJavaCommand(List.of("-Xlog:class+init=info"), BuildProcess.class, List.of());
        String log = ChildProcess.runCommand(command, directory.resolve("stderr"));
        for (String name : List.of("v1/ExpectedVote", "v1/GetBranchResponse", "v1/ReleaseOutcomesResponse",
                "buffer/ReallocateBufferEvent", "commit/ParticipantState$Evidence", "grpc/Status$Code",
                "socket/ChannelInputShutdownReadComplete", "text/MessageFormat", "lang/StackStreamFactory",
                "zone/ZoneRules")) {
            assertTrue(log.lines().anyMatch(line -> line.contains("Initializing") && line.contains(name + "'")), name);
        }
    }

    static final class BuildProcess {
        private BuildProcess() {
        }

        /** A client connects only for a request. */
        public static void main(String[] arguments) {
            XalogClient.newBuilder("127.0.0.1:1").build().close();
        }
    }
}
