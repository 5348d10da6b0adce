package io.xalog.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.xalog.v1.ErrorCode;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CounterTest extends NodeFixture {
    private long readCounter() {
        return ByteBuffer.wrap(client.get(KEY)).getLong();
    }

    private void sellSlots(long slotCount) {
        commitLocally(transaction -> transaction.increment(KEY, -slotCount, 0));
    }

    @Test
    void sailingKeepsSellingBesideABranchInDoubt() throws Exception {
        commitLocally(transaction -> transaction.increment(KEY, 3));
        runBranch(xid, branch -> branch.increment(KEY, -1, 0));
        resource.prepare(xid);
        sellSlots(2);
        assertError(ErrorCode.ERROR_CODE_LOCK_CONFLICT, () -> sellSlots(1));
        assertFalse(assertThrows(ConditionFailedException.class, () -> sellSlots(2)).isRetryable());
        resource.rollback(xid);
        assertEquals(1, readCounter());
    }

    @Test
    void maximumIsInclusive() {
        commitLocally(transaction -> transaction.increment(KEY, 5, 0, 5));
        assertThrows(ConditionFailedException.class,
                () -> commitLocally(transaction -> transaction.increment(KEY, 1, 0, 5)));
        assertEquals(5, readCounter());
    }

    @Test
    void concurrentSellersSellExactlyTheCapacity() throws Exception {
        commitLocally(transaction -> transaction.increment(KEY, 100));
        AtomicInteger soldCount = new AtomicInteger();
        Stream<Future<?>> sellers = Stream.generate(() -> runInBackground(
                () -> assertThrows(ConditionFailedException.class, () -> sellUntilSoldOut(soldCount))));
        for (Future<?> seller : sellers.limit(8).toList()) {
            seller.get();
        }
        assertEquals(100, soldCount.get());
        assertEquals(0, readCounter());
    }

    private void sellUntilSoldOut(AtomicInteger soldCount) {
        while (soldCount.get() <= 100) {
            // execute is not buffered, so the branches hold their slots at the same time.
            Retries.runTransaction(Duration.ofMinutes(1),
                    () -> commitLocally(transaction -> transaction.execute(Operations.increment(KEY, -1, 0))));
            soldCount.incrementAndGet();
        }
    }
}
