package io.xalog.benchmark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.xalog.client.KeyValueReader;
import io.xalog.testing.XalogNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BookingBenchmarkTest {
    private static JsonObject runBenchmark(String options, Path directory) throws Exception {
        Path resultsFile = directory.resolve("results.jsonl");
        BookingBenchmark.runBenchmark((options + " --nodes=2 --rows=20 --threads=4 --warmup=0 --duration=1"
                + " --hot-sailing=0.5 --jvm-option=-XX:TieredStopAtLevel=1 --results-file=" + resultsFile).split(" "));
        return JsonParser.parseString(Files.readString(resultsFile)).getAsJsonObject();
    }

    @ParameterizedTest
    @ValueSource(strings = {"xalog_deferred --jvms=2", "xalog --reads=serial --tls", "je",
        "xalog_single_resource --jvms=2 --groups --tls --reads=parallel --rate=100", "postgresql --manager-log=xalog",
        "postgresql --groups --tls --reads=serial", "xalog --field-updates --reads=parallel",
        "xalog_single_resource --field-updates"})
    void contendedBookingsPassTheAudit(String options, @TempDir Path directory) throws Exception {
        JsonObject results = runBenchmark("--backend=" + options, directory);
        assertTrue(results.get("audited_count").getAsLong() > 0, results.toString());
    }

    @Test
    void eachRateIsOneRunOnTheSameStores(@TempDir Path directory) throws Exception {
        String result = BookingBenchmark.runBenchmark(("--rate=0,50 --dead-data=40 --nodes=2 --rows=3000 --threads=4"
                + " --warmup=0 --duration=1 --jvm-option=-XX:TieredStopAtLevel=1 --directory=" + directory).split(" "));
        assertTrue(result.matches(".* audited=[1-9].*\n.* audited=[1-9].*"), result);
    }

    @Test
    void survivorFinishesTheBookingsOfAKilledJvm(@TempDir Path directory) throws Exception {
        String result = BookingBenchmark.runBenchmark(("--backend=xalog_single_resource --jvms=2 --kill-jvms=1"
                + " --kill-time=1 --duration=10 --warmup=0 --nodes=2 --rows=20 --threads=4 --rate=400"
                + " --jvm-option=-XX:TieredStopAtLevel=1 --directory=" + directory).split(" "));
        assertTrue(result.matches("(?s).* audited=[1-9].*"), result);
    }

    /** Every booking waits for a sync, so four threads cannot reach a tenth of this rate. */
    @Test
    void latencyOfAnOverloadedOpenLoopIncludesTheBacklog(@TempDir Path directory) throws Exception {
        JsonObject results = runBenchmark("--rate=2000000", directory);
        assertTrue(results.get("missed_count").getAsLong() > 1_000_000, results.toString());
        assertTrue(results.get("p50_millis").getAsDouble() >= 2000, results.toString());
    }

    @Test
    void burstReportIgnoresLateBookingsAndABriefRecovery() {
        List<Histogram> seconds = IntStream.of(10, 12, 900, 4000, 20, 500, 500, 500, 30, 20, 500).mapToObj(millis -> {
            Histogram micros = new Histogram(2);
            micros.recordValueWithCount(millis * 1000L, 100);
            return micros;
        }).toList();
        BurstReport report = new BurstReport(seconds, 2, 4, 1000);
        assertEquals(50, report.computeGoodput());
        assertEquals(4, report.findRecoverySeconds());
        assertEquals(-1, new BurstReport(seconds, 2, 4, 5).findRecoverySeconds());
        assertEquals(-1, new BurstReport(seconds.subList(0, 8), 2, 4, 1000).findRecoverySeconds());
    }

    @Test
    void scheduleSkipsStartTimesOnlyOnRequest() {
        Schedule schedule = new Schedule(5, 1000);
        assertEquals(List.of(5L, 1_000_005L), List.of(schedule.takeStartNanos(), schedule.takeStartNanos()));
        schedule.skipBacklog(3_000_005);
        assertEquals(2_000_005, schedule.takeStartNanos());
        schedule.skipBacklog(50_000_005);
        assertEquals(40_000_005, schedule.takeStartNanos());
    }

    @Test
    void runningStoresAreUsedOnlyWhileEmpty(@TempDir Path directory) throws Exception {
        try (XalogNode first = new XalogNode(directory.resolve("first"));
                XalogNode second = new XalogNode(directory.resolve("second"))) {
            String[] arguments = {"--endpoints=" + first.getEndpoint() + "," + second.getEndpoint(), "--rows=20",
                "--threads=2", "--warmup=0", "--duration=2", "--jvm-option=-XX:TieredStopAtLevel=1"};
            String result = BookingBenchmark.runBenchmark(arguments);
            assertTrue(result.matches("(?s)bookings in each second: \\d+ \\d+\n.* audited=[1-9].*"), result);
            Exception refusal = assertThrows(Exception.class, () -> BookingBenchmark.runBenchmark(arguments));
            assertTrue(refusal.getMessage().contains("needs an empty store"), refusal.getMessage());
        }
    }

    @Test
    void auditNeedsTheOutputOfEveryLoad(@TempDir Path directory) throws Exception {
        try (XalogNode first = new XalogNode(directory.resolve("first"));
                XalogNode second = new XalogNode(directory.resolve("second"))) {
            Path outputFile = directory.resolve("loads");
            String options = "--endpoints=" + first.getEndpoint() + "," + second.getEndpoint() + " --rows=20 --jvms=2"
                    + " --threads=2 --rate=20 --warmup=60 --duration=1 --jvm-option=-XX:TieredStopAtLevel=1"
                    + " --machines=2 --load-output=" + outputFile + " --phase=";
            runPhase(options + "preload");
            String loadOptions = options + "load --start-time=" + Instant.now().plusSeconds(60) + " --machine-index=";
            FutureTask<String> otherLoad = new FutureTask<>(() -> runPhase(loadOptions + 1));
            new Thread(otherLoad).start();
            List<String> outputs = List.of(runPhase(loadOptions + 0), otherLoad.get());

            Files.write(outputFile, outputs);
            String result = runPhase(options + "audit");
            assertTrue(result.matches("(?s).* audited=[1-9].*"), result);
            Files.write(outputFile, outputs.subList(0, 1));
            Exception failure = assertThrows(IllegalStateException.class, () -> runPhase(options + "audit"));
            assertTrue(failure.getMessage().startsWith("audit failed: bookings"), failure.getMessage());
        }
    }

    private static String runPhase(String options) throws Exception {
        return BookingBenchmark.runBenchmark(options.split(" "));
    }

    private static long packNodes(int... indexes) {
        return NodeList.packIndexes(IntStream.of(indexes).collect(BitSet::new, BitSet::set, BitSet::or));
    }

    @Test
    void nodeListHoldsTheLargestIndex() {
        long list = packNodes(99, NodeList.MAX_NODE_COUNT - 1, 0, 64);
        assertEquals(List.of(0, 64, 99, NodeList.MAX_NODE_COUNT - 1),
                IntStream.range(0, NodeList.getLength(list)).mapToObj(index -> NodeList.getNodeIndex(list, index))
                        .toList());
    }

    @Test
    void longestGapIsThatOfOneStoreAcrossAllGenerators() {
        Timeline first = new Timeline(2, 2);
        Timeline second = new Timeline(2, 2);
        first.recordCommit(100, packNodes(0, 1), 100);
        second.recordCommit(700, packNodes(0), 200);
        second.recordCommit(1300, packNodes(0, 1), 100);
        second.recordCommit(2000, packNodes(0, 1), 100);
        assertEquals(1900, first.findLongestGapMillis());
        first.addEncoded(second.encode());
        assertEquals(1200, first.findLongestGapMillis());
        assertEquals("bookings in each second: 2 1\np99 in each second, ms: 0.2 0.1", first.formatSeconds());
    }

    @Test
    void auditFindsWrongBalancesSplitBookingsAndLostBookings(@TempDir Path directory) throws Exception {
        BranchWork work = new BranchWork(7, packNodes(0, 1), 0, 1, 5, true);
        Store store = new JeStore(directory);
        try {
            store.insertRows(List.of(createAccount(0, -5), createAccount(1, 0),
                    new KeyValueReader.Row(work.createBookingKey(), work.createBookingValue())));
            assertAuditFails("wrong balances on node 0: expected 0, found 1", () -> new Audit(2).checkStore(0, store));

            store.insertRows(List.of(createAccount(1, 5), BranchWork.createSailingRow(2)));
            assertAuditFails("free and booked slots on node 0: expected 1099511627776, found 1099511627775",
                    () -> new Audit(2).checkStore(0, store));

            store.insertRows(List.of(BranchWork.createSailingRow(1)));
            Audit audit = new Audit(2);
            long hash = BranchWork.hashBookingId(7);
            audit.checkStore(0, store);
            assertAuditFails("split bookings: expected 0, found 1", () -> audit.checkBookings(1, hash, id -> false));

            assertAuditFails("rows of another store's booking: expected 0, found 1", () -> audit.checkStore(2, store));

            audit.checkStore(1, store);
            audit.checkBookings(1, hash, id -> false);
            assertAuditFails("bookings: expected 2, found 1", () -> audit.checkBookings(2, hash, id -> false));
        } finally {
            store.close();
        }
    }

    private static KeyValueReader.Row createAccount(int account, long balance) {
        return new KeyValueReader.Row(BranchWork.createAccountKey(account), BranchWork.createValue(balance));
    }

    private static void assertAuditFails(String expectedMessage, Executable check) {
        assertEquals("audit failed: " + expectedMessage, assertThrows(IllegalStateException.class, check).getMessage());
    }
}
