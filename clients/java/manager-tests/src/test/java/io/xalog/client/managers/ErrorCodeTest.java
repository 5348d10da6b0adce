package io.xalog.client.managers;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.xalog.client.NodeFixture;
import io.xalog.testing.ChildProcess;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs the table of {@link ErrorCodeProcess}. */
@Order(2)
class ErrorCodeTest extends NodeFixture {
    @ParameterizedTest
    @EnumSource
    void narayanaAnswersCorrectlyAndEveryBranchFollowsItsDecision(ErrorCodeProcess.Call call) throws Exception {
        List<String> command = ChildProcess.buildJavaCommand(List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"),
                ErrorCodeProcess.class, List.of(call.name(), node.getEndpoint()));
        ChildProcess jvm = closeAfterTest(new ChildProcess(command, directory.resolve("jvm/stderr")));
        assertEquals("0 violations []", jvm.readUntil("result "));
    }
}
