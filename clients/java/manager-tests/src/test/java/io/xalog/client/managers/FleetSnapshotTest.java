package io.xalog.client.managers;

import static io.xalog.client.managers.SnapshotLoadProcess.KEY_PREFIX;
import static io.xalog.client.managers.SnapshotLoadProcess.TOTAL_KEY;
import static io.xalog.testing.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.client.FleetSnapshot;
import io.xalog.client.NodeFixture;
import io.xalog.client.SnapshotExpiredException;
import io.xalog.client.XalogClient;
import io.xalog.client.XalogException;
import io.xalog.client.XalogSnapshot;
import io.xalog.testing.ChildProcess;
import io.xalog.testing.XalogGroup;
import io.xalog.testing.XalogNode;
import io.xalog.v1.ErrorCode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Snapshots of two groups under both kinds of JTA commit, while a branch is in doubt, and leaders and JVMs die. */
@Order(2)
class FleetSnapshotTest extends NodeFixture {
    private static final int SNAPSHOTS_PER_FAULT = 25;
    private static final int FAULT_COUNT = Integer.getInteger("xalog.test.snapshotCount", 75) / SNAPSHOTS_PER_FAULT;
    private static final int COMMITS_PER_FAULT = 50;

    private final List<XalogGroup> groups = new ArrayList<>();
    private final List<XalogClient> clients = new ArrayList<>();
    private final Map<String, Long> acknowledgedNumbers = new ConcurrentHashMap<>();
    private final Set<Map.Entry<String, Long>> rolledBackRows = ConcurrentHashMap.newKeySet();
    private final Set<Map.Entry<String, Long>> shownRows = new HashSet<>();
    private final AtomicInteger commitCount = new AtomicInteger();
    private final AtomicInteger snapshotCount = new AtomicInteger();
    private int flaggedCount;
    private int cleanedSegmentCount;

    @Test
    void snapshotsBalanceHaveEveryAcknowledgedBookingAndShowNoRolledBackOne() throws Exception {
        while (groups.size() < 2) {
            groups.add(0, closeAfterTest(new XalogGroup(directory, List.of("--segment-size=64KiB"))));
            useClient(configureClient(groups.get(0).getEndpoint()).setLockTimeout(Duration.ofSeconds(1)));
            runBranch(xid, branch -> branch.increment(TOTAL_KEY, 1));
            resource.prepare(xid);
            clients.add(client);
        }
        Future<Void> faults = runInBackground(this::injectFaults);
        Map<ErrorCode, Integer> failureCounts = new TreeMap<>();
        while (!faults.isDone()) {
            Map<String, Long> earlierNumbers = Map.copyOf(acknowledgedNumbers);
            try (FleetSnapshot snapshot = FleetSnapshot.create(clients)) {
                Thread.sleep(20);
                checkSnapshot(snapshot, earlierNumbers);
            } catch (XalogException failure) {
                assertTrue(failure.isRetryable() || failure instanceof SnapshotExpiredException, failure::toString);
                failureCounts.merge(failure.getCode(), 1, Integer::sum);
            }
        }
        faults.get();
        System.out.printf("%s snapshots balanced, %d with a flagged booking; failed reads: %s; %d faults, %s commits%n",
                snapshotCount, flaggedCount, failureCounts, FAULT_COUNT, commitCount);
        System.out.printf("%d cleaned segments%n", cleanedSegmentCount);
        assertTrue(cleanedSegmentCount > 0);
        assertFalse(shownRows.isEmpty() || rolledBackRows.isEmpty());
        shownRows.retainAll(rolledBackRows);
        assertEquals(Set.of(), shownRows);
    }

    private Void injectFaults() throws Exception {
        ChildProcess jvm = startJvm();
        for (int index = 0; index < FAULT_COUNT; index++) {
            waitForProgress();
            for (XalogGroup group : groups) {
                cleanedSegmentCount += group.cleanLog();
            }
            if (index % 3 == 0) {
                jvm.close();
                jvm = startJvm();
            } else {
                XalogNode leader = groups.get(index % 3 - 1).waitForLeader();
                leader.kill();
                leader.start();
            }
        }
        waitForProgress();
        return null;
    }

    private void waitForProgress() throws Exception {
        int expectedCommitCount = commitCount.get() + COMMITS_PER_FAULT;
        waitUntil("bookings commit", () -> commitCount.get() >= expectedCommitCount);
        int expectedSnapshotCount = snapshotCount.get() + SNAPSHOTS_PER_FAULT;
        waitUntil("snapshots balance", () -> snapshotCount.get() >= expectedSnapshotCount);
    }

    private ChildProcess startJvm() throws IOException {
        List<String> command = ChildProcess.buildJavaCommand(List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"),
                SnapshotLoadProcess.class, groups.stream().map(XalogGroup::getEndpoint).toList());
        ChildProcess jvm = closeAfterTest(new ChildProcess(command, directory.resolve("jvm/stderr")));
        runInBackground(() -> {
            while (true) {
                String[] fields = jvm.readUntil("booking ").split(" ");
                if (fields[0].equals("committed")) {
                    acknowledgedNumbers.put(fields[1], Long.valueOf(fields[2]));
                    commitCount.incrementAndGet();
                } else if (fields[0].equals("rolled-back")) {
                    rolledBackRows.add(Map.entry(fields[1], Long.valueOf(fields[2])));
                }
            }
        });
        return jvm;
    }

    private void checkSnapshot(FleetSnapshot snapshot, Map<String, Long> earlierNumbers) {
        List<Map<String, Long>> storeRows = new ArrayList<>();
        long total = 0;
        for (XalogSnapshot store : clients.stream().map(snapshot::getSnapshot).toList()) {
            Map<String, Long> rows = store.streamRows(encode(KEY_PREFIX), encode(KEY_PREFIX + "~"))
                    .collect(Collectors.toMap(row -> new String(row.key(), UTF_8), row -> parseNumber(row.value())));
            earlierNumbers.forEach((key, number) -> assertTrue(
                    store.hasUndecidedWrite() || rows.getOrDefault(key, 0L) >= number, key + " lacks " + number));
            flaggedCount += store.hasUndecidedWrite() && storeRows.isEmpty() ? 1 : 0;
            total += parseNumber(store.get(TOTAL_KEY));
            assertTrue(store.hasUndecidedWrite(), "the counter has an increment in doubt");
            storeRows.add(rows);
        }
        assertEquals(storeRows.get(0), storeRows.get(1));
        assertEquals(0, total);
        shownRows.addAll(storeRows.get(0).entrySet());
        snapshotCount.incrementAndGet();
    }

    private static long parseNumber(byte[] value) {
        return value == null ? 0 : ByteBuffer.wrap(value).getLong();
    }
}
