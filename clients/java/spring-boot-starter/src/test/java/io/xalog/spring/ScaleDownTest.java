package io.xalog.spring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.client.LocalTransaction;
import io.xalog.client.Retries;
import io.xalog.client.XalogClient;
import io.xalog.testing.ChildProcess;
import io.xalog.testing.XalogNode;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.transaction.xa.XAResource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Applications with xalog.diskless, which stop under load and never return. */
class ScaleDownTest {
    private static final byte[] SAILING = "sailing".getBytes(UTF_8);
    private static final long SLOT_COUNT = 1_000_000_000;
    private static final long PRICE = 100;
    private static final int MIN_BOOKING_COUNT = 200;

    @TempDir
    private Path directory;
    private final List<XalogNode> servers = new ArrayList<>();
    private final List<XalogClient> observers = new ArrayList<>();
    private final List<String> arguments =
            new ArrayList<>(List.of("--xalog.diskless=true", "--xalog.allow-unreplicated-stores=true"));

    @BeforeEach
    void startNodes() throws Exception {
        for (String name : List.of("inventory", "billing")) {
            XalogNode server = new XalogNode(directory.resolve(name));
            XalogClient observer = XalogClient.newBuilder(server.getEndpoint()).build();
            servers.add(server);
            observers.add(observer);
            arguments.add("--xalog.nodes." + name + ".endpoint=" + server.getEndpoint());
            arguments.add("--xalog.nodes." + name + ".store-id=" + observer.getStoreId());
        }
        try (LocalTransaction transaction = observers.get(0).beginTransaction()) {
            transaction.increment(SAILING, SLOT_COUNT);
            transaction.commit();
        }
    }

    @AfterEach
    void stopNodes() {
        observers.forEach(XalogClient::close);
        servers.forEach(XalogNode::close);
    }

    private ChildProcess startJvm(String option) throws IOException {
        List<String> options = List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", option);
        return new ChildProcess(ChildProcess.buildJavaCommand(options, BookingApplication.class, arguments),
                directory.resolve("jvm/stderr"));
    }

    /** Returns the number of bookings that the JVM has reported. */
    private long stopUnderLoad(String signalName) throws IOException {
        try (ChildProcess jvm = startJvm("-Dload=sailing")) {
            for (int index = 0; index < MIN_BOOKING_COUNT; index++) {
                jvm.readUntil("booked");
            }
            jvm.sendSignal(signalName);
            return MIN_BOOKING_COUNT + jvm.readRemainingLines("booked").size();
        }
    }

    /** Waits for the counters' locks, and requires that both stores have the same bookings. */
    private long readBookingCount() {
        List<Long> counters = Retries.callTransaction(Duration.ofSeconds(100), () ->
                observers.stream().map(observer -> ByteBuffer.wrap(observer.get(SAILING)).getLong()).toList());
        assertEquals((SLOT_COUNT - counters.get(0)) * PRICE, counters.get(1));
        return counters.get(1) / PRICE;
    }

    @Test
    void terminatedJvmLeavesNoBranchInDoubtAndNoFile() throws Exception {
        long reportedCount = stopUnderLoad("TERM");
        for (XalogClient observer : observers) {
            assertEquals(List.of(), List.of(observer.createSession().getXAResource().recover(XAResource.TMSTARTRSCAN)));
        }
        assertTrue(readBookingCount() >= reportedCount);
        assertEquals(List.of("stderr"), List.of(directory.resolve("jvm").toFile().list()));
    }

    @Test
    void idleJvmFinishesTheCommitsOfAKilledOne() throws Exception {
        try (ChildProcess survivor = startJvm("-Didle")) {
            long reportedCount = stopUnderLoad("KILL");
            assertTrue(readBookingCount() >= reportedCount);
            survivor.checkIsAlive();
        }
    }

    @Test
    void applicationNeedsNoOptionalDependency() throws Exception {
        List<String> command = new ArrayList<>(
                ChildProcess.buildJavaCommand(List.of("-XX:TieredStopAtLevel=1"), MinimalApplication.class, arguments));
        int classPathIndex = command.indexOf("-cp") + 1;
        command.set(classPathIndex, Stream.of(command.get(classPathIndex).split(File.pathSeparator))
                .filter(entry -> !entry.matches(".*(spring-jdbc|spring-orm|hibernate|persistence|agroal)[^/]*jar"))
                .collect(Collectors.joining(File.pathSeparator)));
        ChildProcess.runCommand(command, directory.resolve("jvm/stderr"));
        assertEquals(1, readBookingCount());
    }

    @Test
    void logDirectoryBesideTheSettingFailsTheStartup() throws Exception {
        arguments.add("--xalog.narayana.log-directory=log");
        try (ChildProcess jvm = startJvm("-Dexit")) {
            String output = String.join("\n", jvm.readRemainingLines(""));
            assertTrue(output.contains("log-directory would never be delivered"), output);
        }
    }
}
