package io.xalog.spring;

import static io.xalog.testing.Polling.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.xalog.spring.XalogAutoConfigurationTest.ManagedPool;
import io.xalog.testing.ChildProcess;
import io.xalog.testing.PostgresServer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DriverManagerDataSource;

/** An application halts during a commit, and another process restarts it. */
class ApplicationCrashTest extends StarterFixture {
    /** Returns the arguments that restart the JVM on the same log. */
    private List<String> crashDuringBooking(String step, List<String> options, Path directory) throws Exception {
        createSailing(step, 5);
        List<String> arguments = buildJvmArguments(step);
        List<String> crashOptions = new ArrayList<>(options);
        crashOptions.add("-Dcrash=" + step);
        try (ChildProcess jvm = startJvm(crashOptions, arguments, directory)) {
            jvm.readUntil("result crashed");
        }
        return arguments;
    }

    @ParameterizedTest
    @CsvSource({"prepare,5,0", "commit,4,100"})
    void restartRecoversWithoutARequest(String step, long freeSlots, long amountDue, @TempDir Path directory)
            throws Exception {
        List<String> arguments = crashDuringBooking(step, List.of(), directory);
        try (ChildProcess jvm = startJvm(List.of(), arguments, directory)) {
            assertCounters(step, freeSlots, amountDue);
            jvm.checkIsAlive();
        }
    }

    @Test
    void restartThatExitsAtOnceStillDeliversALoggedCommit(@TempDir Path directory) throws Exception {
        List<String> arguments = crashDuringBooking("commit-and-exit", List.of(), directory);
        ChildProcess.runCommand(ChildProcess.buildJavaCommand(List.of("-Dexit"), BookingApplication.class, arguments),
                directory.resolve("stderr"));
        assertCounters("commit-and-exit", 4, 100);
    }

    /** The JVM halts after the prepares, or after the first node's commit. */
    @ParameterizedTest
    @CsvSource({"prepare-with-database,0", "commit-with-database,1"})
    void restartRecoversTheDatabase(String step, long expectedCount, @TempDir Path directory) throws Exception {
        try (PostgresServer postgres = new PostgresServer(directory.resolve("postgres"), "shared_buffers=8MB")) {
            JdbcTemplate observer = new JdbcTemplate(new DriverManagerDataSource(postgres.getJdbcUrl()));
            XalogAutoConfigurationTest.createTable(observer.getDataSource());
            List<String> options = List.of("-Dspring.main.sources=" + ManagedPool.class.getName(), "-Dxa",
                    "-Durl=" + postgres.getJdbcUrl(), "-DRecoveryEnvironmentBean.periodicRecoveryPeriod=1",
                    "-DRecoveryEnvironmentBean.recoveryBackoffPeriod=1", "-DJTAEnvironmentBean.orphanSafetyInterval=1");
            List<String> arguments = crashDuringBooking(step, options, directory);
            assertEquals(1, observer.queryForList("TABLE pg_prepared_xacts").size());
            try (ChildProcess jvm = startJvm(options, arguments, directory)) {
                waitUntil("no branch is in doubt", () -> observer.queryForList("TABLE pg_prepared_xacts").isEmpty());
                assertEquals(expectedCount, observer.queryForList("TABLE bookings").size());
                assertCounters(step, 5 - expectedCount, 100 * expectedCount);
                jvm.checkIsAlive();
            }
        }
    }
}
