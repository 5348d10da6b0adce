package io.xalog.client.log;

import static io.xalog.testing.Polling.waitUntil;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each test starts after a burst that has used the numbers 0 to 500. */
class TransactionRangesTest {
    private static final String SERIES = "series";

    private final Semaphore syncPermit = new Semaphore(1);
    private DecisionLog log;
    private TransactionRanges ranges;

    @BeforeEach
    void useNumbers(@TempDir Path directory) throws Exception {
        log = new DecisionLog(new LogFile(directory.resolve("log")) {
            @Override
            void syncChannel(FileChannel target) throws IOException {
                syncPermit.acquireUninterruptibly();
                syncPermit.release();
                super.syncChannel(target);
            }
        });
        ranges = new TransactionRanges(log);
        ranges.addTransaction(SERIES, 0);
        // Gives the burst a measurable rate.
        Thread.sleep(10);
        ranges.syncTransaction(SERIES, 500);
    }

    @AfterEach
    void closeLog() {
        syncPermit.release();
        log.close();
    }

    /** The last number for which a restart on a copy of the log would presume a rollback. */
    private long findLastNumberInCopy() throws IOException {
        Path copyPath = Files.copy(log.getPath(), log.getPath().resolveSibling("copy"), REPLACE_EXISTING);
        try (DecisionLog copy = DecisionLog.openLog(copyPath)) {
            TransactionRanges copiedRanges = new TransactionRanges(copy);
            return LongStream.range(0, 1000).takeWhile(number -> copiedRanges.containsTransaction(SERIES, number))
                    .max().orElseThrow();
        }
    }

    /** Returns once the call has ended or waits for the log. */
    private FutureTask<Void> startSync(long sequenceNumber) throws Exception {
        FutureTask<Void> sync = new FutureTask<>(() -> {
            ranges.syncTransaction(SERIES, sequenceNumber);
            return null;
        });
        Thread thread = new Thread(sync);
        thread.start();
        waitUntil("the call ends or waits", () -> sync.isDone() || thread.getState() == Thread.State.WAITING);
        return sync;
    }

    @Test
    void startedSyncRecordsTheTransactionBeforeAnyWait() throws Exception {
        syncPermit.acquire();
        CompletableFuture<Void> sync = ranges.startSync(SERIES, 600);
        assertFalse(sync.isDone());
        syncPermit.release();
        sync.get();
        assertEquals(600, findLastNumberInCopy());
        assertTrue(ranges.startSync(SERIES, 550).isDone());
    }

    @Test
    void copyCoversNoTransactionThatBeginsLater() throws Exception {
        assertEquals(500, findLastNumberInCopy());
    }

    @Test
    void onlyANumberInTheDurableRangeNeedsNoSync() throws Exception {
        syncPermit.acquire();
        startSync(500).get(1, TimeUnit.MINUTES);
        assertFalse(startSync(501).isDone());
    }

    @Test
    void numberThatARunningBatchLacksIsWrittenByTheNext() throws Exception {
        syncPermit.acquire();
        startSync(501);
        waitUntil("the batch is written", syncPermit::hasQueuedThreads);
        FutureTask<Void> sync = startSync(550);
        assertFalse(sync.isDone());
        syncPermit.release();
        sync.get();
        assertEquals(550, findLastNumberInCopy());
    }
}
