package io.xalog.spring;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.spring.XalogAutoConfigurationTest.OwnManager;
import io.xalog.spring.XalogAutoConfigurationTest.ScopedDataSource;
import io.xalog.testing.ChildProcess;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An application in another process gets a signal, or closes its context. */
class ApplicationStopTest extends StarterFixture {
    @ParameterizedTest
    @CsvSource({"TERM,false", "TERM,true", "KILL,false", "KILL,true"})
    void stopUnderLoadSplitsAndLosesNoBooking(String signal, boolean stopsNode, @TempDir Path directory)
            throws Exception {
        String sailing = signal + "-" + stopsNode;
        long slotCount = 1_000_000;
        createSailing(sailing, slotCount);
        List<String> arguments = buildJvmArguments(sailing);
        long reportedCount = 0;
        try (ChildProcess jvm = startJvm(List.of("-Dload=" + sailing), arguments, directory)) {
            for (; reportedCount < 500; reportedCount++) {
                jvm.readUntil("booked");
            }
            if (stopsNode) {
                servers.get(0).kill();
            }
            jvm.sendSignal(signal);
            reportedCount += jvm.readRemainingLines("booked").size();
        }
        try (ChildProcess jvm = startJvm(List.of(), arguments, directory)) {
            if (stopsNode) {
                servers.get(0).start();
            }
            long bookingCount = slotCount - readCounters(sailing).get(0);
            assertCounters(sailing, slotCount - bookingCount, 100 * bookingCount);
            assertTrue(bookingCount >= reportedCount, bookingCount + " bookings remain of " + reportedCount);
            jvm.checkIsAlive();
        }
    }

    private ChildProcess startClosingJvm(Class<?> beanClass, Path directory) throws Exception {
        String identifier = beanClass.getSimpleName();
        List<String> options = List.of("-Dexit", "-Dspring.main.sources=" + beanClass.getName(),
                "-DCoreEnvironmentBean.nodeIdentifier=" + identifier,
                "-DJTAEnvironmentBean.xaRecoveryNodes=" + identifier);
        return startJvm(options, buildJvmArguments(identifier), directory);
    }

    /** The check of ScopedDataSource fails the startup. */
    @ParameterizedTest
    @ValueSource(classes = {Object.class, OwnManager.class, ScopedDataSource.class})
    void jvmExitsAfterItsContextHasClosed(Class<?> beanClass, @TempDir Path directory) throws Exception {
        try (ChildProcess jvm = startClosingJvm(beanClass, directory)) {
            List<String> expectedResults = beanClass == ScopedDataSource.class ? List.of() : List.of("closed");
            assertEquals(expectedResults,
                    assertTimeoutPreemptively(Duration.ofMinutes(2), () -> jvm.readRemainingLines("result ")));
        }
    }

    @Test
    void beanMayRemoveItsRecoveryHelperWhileTheContextCloses(@TempDir Path directory) throws Exception {
        try (ChildProcess jvm = startClosingJvm(RemovedHelper.class, directory)) {
            assertEquals("removed", jvm.readUntil("result "));
        }
    }
}
