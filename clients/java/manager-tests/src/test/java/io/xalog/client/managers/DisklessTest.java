package io.xalog.client.managers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.client.RequestProxy;
import io.xalog.client.RequestProxy.Fault;
import io.xalog.client.Retries;
import io.xalog.client.XalogClient;
import io.xalog.testing.ChildProcess;
import io.xalog.testing.XalogGroup;
import io.xalog.v1.MultiplexRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** JVMs with xalog.diskless, and with neither a name nor a log directory. */
class DisklessTest extends FleetProcessFixture {
    private static final String ALLOW_UNREPLICATED = "-Dxalog.allowUnreplicatedStores=true";
    private static final int KILLED_JVM_COUNT = 3;
    private static final int BOOKINGS_PER_JVM = 100;

    @BeforeEach
    void addOptions() {
        jvmOptions.addAll(List.of("-Dxalog.diskless=true", ALLOW_UNREPLICATED));
    }

    private void assertOutputContains(String expectedText) throws IOException {
        String output = Files.readString(directory.resolve("jvm/stderr"));
        assertTrue(output.contains(expectedText), output);
    }

    @ParameterizedTest
    @EnumSource
    void jvmWritesNoFileAndRefusesASecondResourceBeforeAnyVote(Manager manager) throws Exception {
        jvmOptions.add("-D" + FleetProcess.REQUEST_TIMEOUT_PROPERTY + "=4");
        ChildProcess jvm = startJvm(manager, "jvm");
        runCommand(jvm, "increment");
        assertFinalCount(1);
        int voteCount = proxies.get(0).listRequests(RequestProxy::isVote).size();
        assertEquals(ROLLED_BACK, runCommand(jvm, "increment read-separately"));
        if (manager == Manager.NARAYANA) {
            assertEquals(ROLLED_BACK, runCommand(jvm, "crash-in-prepare increment"));
        }
        assertOutputContains("xalog.diskless is set");
        assertEquals(voteCount, proxies.get(0).listRequests(RequestProxy::isVote).size());

        proxies.forEach(proxy -> proxy.disconnectAtVote(Fault.LOSE_REQUEST));
        assertEquals("HeuristicMixedException attempts=1 status=-1", runCommand(jvm, "increment lock"));
        proxies.forEach(RequestProxy::endFaults);
        assertEquals(COMMITTED, runCommand(jvm, "increment"));
        assertFinalCount(2);
        assertEquals(List.of("stderr"), List.of(directory.resolve("jvm").toFile().list()));
    }

    @ParameterizedTest
    @EnumSource
    void storeWithoutAPinnedIdIsRefusedAtStartup(Manager manager) throws Exception {
        launchJvm(manager, "jvm", List.of(node.getEndpoint())).readUntil("result ");
        assertOutputContains("has no pinned store ID");
    }

    @Test
    void unreplicatedStoreIsRefusedAndAGroupIsAccepted() throws Exception {
        jvmOptions.remove(ALLOW_UNREPLICATED);
        assertEquals(ROLLED_BACK, runCommand(startJvm(Manager.NARAYANA, "jvm"), "increment"));
        assertOutputContains("it is not replicated");
        assertEquals(List.of(), proxies.get(0).listRequests(MultiplexRequest::hasExecute));

        XalogGroup group = closeAfterTest(new XalogGroup(directory.resolve("group")));
        String storeId = closeAfterTest(XalogClient.newBuilder(group.getEndpoint()).build()).getStoreId();
        ChildProcess jvm = launchJvm(Manager.NARAYANA, "jvm", List.of(group.getEndpoint() + "=" + storeId));
        assertEquals("started", jvm.readUntil("result "));
        assertEquals(COMMITTED, runCommand(jvm, "increment"));
    }

    private static Set<String> listBookings(XalogClient store) {
        byte[] startKey = encode(FleetProcess.BOOKING_PREFIX);
        byte[] endKey = encode(FleetProcess.BOOKING_PREFIX + "~");
        return Retries.callTransaction(Duration.ofMinutes(1), () -> store.scan(startKey, endKey))
                .stream().map(row -> new String(row.key(), UTF_8)).collect(Collectors.toSet());
    }

    /** The last JVM closes its fleet, and is the only one that can finish its predecessor's commits. */
    @ParameterizedTest
    @EnumSource
    void noBookingIsLostOrSplitWhenJvmsAreKilledOrClosedUnderLoad(Manager manager) throws Exception {
        Set<String> reportedKeys = new HashSet<>();
        for (int jvmIndex = 0; jvmIndex <= KILLED_JVM_COUNT; jvmIndex++) {
            ChildProcess jvm = startJvm(manager, "jvm");
            if (jvmIndex == KILLED_JVM_COUNT) {
                assertEquals(listBookings(observers.get(0)), listBookings(observers.get(1)));
            }
            jvm.writeLine("load");
            for (int index = 0; index < BOOKINGS_PER_JVM; index++) {
                reportedKeys.add(jvm.readUntil("committed "));
            }
            if (jvmIndex == KILLED_JVM_COUNT) {
                assertEquals("ok", runCommand(jvm, "close"));
            }
            jvm.getHandle().destroyForcibly();
            reportedKeys.addAll(jvm.readRemainingLines("committed "));
        }
        assertEquals(List.of(List.of(), List.of()), List.of(listInDoubtXids(0), listInDoubtXids(1)));
        Set<String> storedKeys = listBookings(observers.get(0));
        assertEquals(storedKeys, listBookings(observers.get(1)));
        assertTrue(storedKeys.containsAll(reportedKeys));
        assertFinalCount(storedKeys.size());
    }
}
