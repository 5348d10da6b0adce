package io.xalog.client;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import java.time.Duration;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ForkJoinPoolTest extends FleetFixture {
    /** As in a parallel stream, once the common pool has used all of its spare threads. */
    @Test
    void workerWithoutASpareThreadCommits() throws Exception {
        useFleet(Duration.ofMinutes(1));
        ForkJoinPool pool = new ForkJoinPool(
                1, ForkJoinPool.defaultForkJoinWorkerThreadFactory, null, false, 1, 1, 1, null, 1, TimeUnit.MINUTES);
        closeAfterTest(pool::shutdown);
        pool.submit(() -> {
            commitPut(OTHER_KEY, VALUE);
            runWork(xid, (first, second) -> {
                first.put(KEY, first.get(OTHER_KEY));
                second.put(KEY, VALUE);
            });
            resource.commit(xid, true);
            return null;
        }).get(1, TimeUnit.MINUTES);
        for (XalogClient store : fleet.getClients()) {
            assertArrayEquals(VALUE, Retries.callTransaction(Duration.ofMinutes(1), () -> store.get(KEY)));
        }
    }
}
