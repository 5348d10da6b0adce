package io.xalog.client;

import static io.xalog.testing.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.v1.ErrorCode;
import io.xalog.v1.OperationResult;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyValueTest extends NodeFixture {
    private static final byte[] EMPTY = new byte[0];

    private static List<String> decodeKeys(List<KeyValueReader.Row> rows) {
        return rows.stream().map(row -> new String(row.key(), UTF_8)).toList();
    }

    @Test
    void reverseScanContinuesAcrossResponses() {
        List<String> keys = List.of("h", "g", "f", "e", "d", "c", "b", "a");
        keys.forEach(key -> commitPut(encode(key), new byte[1 << 20]));
        assertTrue(client.execute(Operations.scan(encode("b"), encode("h"), 0)).get(0).hasResumeKey());
        assertEquals(keys, decodeKeys(client.scan(EMPTY, EMPTY, ScanOption.REVERSE)));
        assertEquals(keys.subList(0, 7), decodeKeys(client.scan(EMPTY, EMPTY, 7, ScanOption.REVERSE)));
        assertEquals(keys.subList(1, 7),
                decodeKeys(client.scan(encode("b"), encode("h"), ScanOption.REVERSE, ScanOption.READ_COMMITTED)));
    }

    @Test
    void committedReadHoldsNoLockAndSeesNoUndecidedWrite() throws Exception {
        try (LocalTransaction reader = client.beginTransaction()) {
            assertNull(reader.getCommitted(KEY));
            assertEquals(List.of(), reader.scan(EMPTY, EMPTY, ScanOption.READ_COMMITTED));
            preparePut();
            assertError(ErrorCode.ERROR_CODE_LOCK_CONFLICT, () -> client.getCommitted(KEY));
            resource.commit(xid, false);
            assertArrayEquals(VALUE, reader.getCommitted(KEY));
        }
    }

    @Test
    void transactionReadsItsOwnBufferedWrites() {
        commitPut(encode("b"), VALUE);
        try (LocalTransaction transaction = client.beginTransaction()) {
            transaction.put(encode("a"), EMPTY);
            transaction.delete(encode("b"));
            transaction.put(encode("c"), VALUE);
            assertArrayEquals(EMPTY, transaction.get(encode("a")));
            assertNull(transaction.get(encode("b")));
            assertEquals(List.of("a", "c"), decodeKeys(transaction.scan(EMPTY, EMPTY)));
            transaction.commit();
            assertThrows(IllegalStateException.class, () -> transaction.put(KEY, VALUE));
        }
        assertEquals(List.of("a", "c"), decodeKeys(client.scan(EMPTY, EMPTY)));
        assertEquals(List.of("a"), decodeKeys(client.scan(EMPTY, EMPTY, 1)));
        assertEquals(List.of("c"), decodeKeys(client.scan(encode("b"), encode("d"))));
    }

    @Test
    void closingWithoutCommitRollsBackAndFreesLocks() {
        try (LocalTransaction transaction = client.beginTransaction()) {
            assertEquals(5, transaction.add(KEY, 5));
            assertTrue(assertError(ErrorCode.ERROR_CODE_LOCK_CONFLICT, () -> client.get(KEY)).isRetryable());
        }
        assertNull(client.get(KEY));
    }

    @Test
    void executeReturnsOnlyTheResultsOfItsOwnOperations() {
        try (LocalTransaction transaction = client.beginTransaction()) {
            transaction.put(KEY, VALUE);
            List<OperationResult> results = transaction.execute(Operations.get(KEY), Operations.get(OTHER_KEY));
            assertEquals(List.of(true, false), results.stream().map(OperationResult::hasValue).toList());
        }
    }

    @Test
    void failedConditionPreventsTheCommit() {
        try (LocalTransaction transaction = client.beginTransaction()) {
            transaction.check(KEY, null);
            transaction.put(KEY, VALUE);
            transaction.check(KEY, VALUE);
            assertFalse(assertError(ErrorCode.ERROR_CODE_CONDITION_FAILED, () -> transaction.add(OTHER_KEY, -1, 0))
                    .isRetryable());
            assertFalse(assertError(ErrorCode.ERROR_CODE_ALREADY_DECIDED, transaction::commit).isRetryable());
        }
        assertNull(client.get(KEY));
    }

    @Test
    void invalidArgumentPreventsTheCommit() {
        try (LocalTransaction transaction = client.beginTransaction()) {
            transaction.add(KEY, 1);
            assertThrows(NullPointerException.class, () -> transaction.put(OTHER_KEY, null));
            assertError(ErrorCode.ERROR_CODE_ALREADY_DECIDED, transaction::commit);
        }
        assertNull(client.get(KEY));
    }

    @Test
    void scanContinuesPastTheResponseSizeLimit() {
        Random random = new Random(1);
        List<byte[]> values = new ArrayList<>();
        try (LocalTransaction transaction = client.beginTransaction()) {
            for (byte index = 0; index < 8; index++) {
                values.add(new byte[5 << 20]);
                random.nextBytes(values.get(index));
                transaction.put(new byte[] {index}, values.get(index));
            }
            transaction.commit();
        }
        assertTrue(client.execute(Operations.scan(EMPTY, EMPTY, 0)).get(0).hasResumeKey());
        assertArrayEquals(
                values.toArray(), client.scan(EMPTY, EMPTY).stream().map(KeyValueReader.Row::value).toArray());
        assertEquals(7, client.scan(EMPTY, EMPTY, 7).size());
    }

    @ParameterizedTest
    @ValueSource(ints = {9 << 20, 73 << 20})
    void oversizedValueIsRefusedAndTheClientStaysUsable(int size) {
        assertError(ErrorCode.ERROR_CODE_INVALID_ARGUMENT, () -> commitPut(KEY, new byte[size]));
        commitPut(KEY, VALUE);
        assertArrayEquals(VALUE, client.get(KEY));
    }

    /** The node rolls back every active branch of a JVM whose network thread has stalled for 2.5 s. */
    private boolean tryIncrementCounter(AtomicInteger rollbackCount) {
        try (LocalTransaction transaction = client.beginTransaction()) {
            int count = ByteBuffer.wrap(transaction.getForUpdate(KEY)).getInt();
            transaction.put(KEY, ByteBuffer.allocate(Integer.BYTES).putInt(count + 1).array());
            transaction.commit();
            return true;
        } catch (XalogException failure) {
            if (failure.getCode() == ErrorCode.ERROR_CODE_ALREADY_DECIDED && failure.isRetryable()) {
                rollbackCount.incrementAndGet();
                return false;
            }
            throw failure;
        }
    }

    @Test
    void threadsSharingAClientLoseNoUpdate() throws Exception {
        useClient(configureClient(node.getEndpoint()).setLockTimeout(Duration.ofMinutes(1)));
        AtomicInteger rollbackCount = new AtomicInteger();
        long startNanos = System.nanoTime();
        Callable<Void> incrementCounter = () -> {
            for (int index = 0; index < 25; index++) {
                waitUntil("the increment commits", () -> tryIncrementCounter(rollbackCount));
            }
            return null;
        };
        commitPut(KEY, new byte[Integer.BYTES]);
        for (Future<Void> thread : Stream.generate(() -> runInBackground(incrementCounter)).limit(8).toList()) {
            thread.get();
        }
        assertEquals(200, ByteBuffer.wrap(client.get(KEY)).getInt());
        long maxStallCount = Duration.ofNanos(System.nanoTime() - startNanos).toSeconds() / 2;
        assertTrue(rollbackCount.get() <= 8 * maxStallCount, "stalls cannot explain " + rollbackCount + " rollbacks");
    }

    @Test
    void caughtErrorOfAWritePreventsTheCommit() {
        assertError(ErrorCode.ERROR_CODE_ALREADY_DECIDED, () -> commitLocally(transaction -> {
            transaction.put(KEY, VALUE);
            assertThrows(StackOverflowError.class, () -> transaction.getBranch().submit(() -> {
                throw new StackOverflowError();
            }));
        }));
        assertNull(client.get(KEY));
    }
}
