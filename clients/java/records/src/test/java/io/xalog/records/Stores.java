package io.xalog.records;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.apple.foundationdb.tuple.Tuple;
import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.Futures;
import io.xalog.client.XalogClient;
import io.xalog.client.XalogFleet;
import io.xalog.client.narayana.NarayanaRecoveryHelper;
import io.xalog.records.RecordConditionException.Reason;
import io.xalog.testing.FleetFiles;
import io.xalog.testing.XalogNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.FutureTask;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.function.Executable;
import org.springframework.util.FileSystemUtils;

/** Three nodes for all tests of the JVM. Keys are routed by their hash, so no test can rely on two sharing a store. */
final class Stores {
    static final List<String> NAMES = List.of("a", "b", "c");
    static final StoreRouter ROUTER = new StoreRouter() {
        @Override
        public String getStoreName(String keyspace, byte[] key) {
            return NAMES.get(Math.floorMod(Hashing.murmur3_32_fixed().hashBytes(key).asInt(), NAMES.size()));
        }

        @Override
        public List<String> listStoreNames(String keyspace, byte[] startKey, byte[] endKey) {
            return NAMES;
        }
    };
    static final XalogFleet FLEET = startFleet();
    static final TransactionSource SOURCE =
            TransactionSource.fromFleet(FLEET, com.arjuna.ats.jta.TransactionManager.transactionManager());

    private Stores() {
    }

    /** ChildProcess kills the nodes when the JVM exits. */
    private static XalogFleet startFleet() {
        System.setProperty("xalog.diskless", "true");
        System.setProperty("xalog.allowUnreplicatedStores", "true");
        try {
            Path directory = Path.of("target/stores").toAbsolutePath();
            FileSystemUtils.deleteRecursively(directory);
            StringBuilder text = new StringBuilder();
            for (String name : NAMES) {
                String endpoint = new XalogNode(directory.resolve(name)).getEndpoint();
                try (XalogClient client = XalogClient.newBuilder(endpoint).build()) {
                    text.append(FleetFiles.formatStore(name, client.getStoreId(), endpoint));
                }
            }
            XalogFleet fleet = XalogFleet.fromFile(Files.writeString(directory.resolve("fleet.toml"), text));
            NarayanaRecoveryHelper.registerFleet(fleet);
            return fleet;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Each result has its own caches, as another JVM would. */
    static Records createRecords(Table<?>... tables) {
        return createRecords(Duration.ofDays(1), tables);
    }

    static Records createRecords(Duration requestRetention, Table<?>... tables) {
        return new Records(new Schema(tables), ROUTER, SOURCE,
                new Records.Settings(Duration.ofMinutes(1), requestRetention, Duration.ofMillis(100)));
    }

    static List<StoreReader.Entry> listEntries(String keyspace) {
        Key prefix = Key.create(keyspace, Tuple.from());
        return StoreReader.createCommitted(ROUTER, SOURCE, Duration.ofMinutes(1))
                .scanEntries(prefix, prefix.getPrefixEnd(), Integer.MAX_VALUE);
    }

    /** Compares the stored entries, because a search would hide those without a row. */
    static <T extends Record> void assertIndexMatchesRows(Records records, Index<T> index) {
        Map<Key, Key> expected = records.streamRows(index.table).filter(row -> index.findEntryKey(row) != null)
                .collect(Collectors.toMap(index::findEntryKey, row -> row.key));
        assertEquals(expected, listEntries(index.getName()).stream()
                .collect(Collectors.toMap(StoreReader.Entry::key, index::decodeRowKey)));
    }

    static RecordConditionException assertFails(Reason reason, String name, Executable call) {
        RecordConditionException failure = assertThrows(RecordConditionException.class, call);
        assertEquals(List.of(reason, name), List.of(failure.getReason(), failure.getName()));
        return failure;
    }

    static void assertRefuses(Class<? extends RuntimeException> type, String expectedText, Executable call) {
        String message = assertThrows(type, call).getMessage();
        assertTrue(message.contains(expectedText), message);
    }

    /** Starts all calls at once, and returns their results. */
    static <R> List<R> callInParallel(int threadCount, IntFunction<R> call) {
        CyclicBarrier barrier = new CyclicBarrier(threadCount);
        List<FutureTask<R>> tasks = IntStream.range(0, threadCount).mapToObj(index -> new FutureTask<>(() -> {
            barrier.await();
            return call.apply(index);
        })).toList();
        tasks.forEach(task -> new Thread(task).start());
        return tasks.stream().map(Futures::getUnchecked).toList();
    }
}
