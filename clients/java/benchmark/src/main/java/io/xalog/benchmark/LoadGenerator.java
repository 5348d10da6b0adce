package io.xalog.benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.arjuna.ats.internal.arjuna.objectstore.ShadowNoFileLockStore;
import com.arjuna.ats.internal.arjuna.objectstore.hornetq.HornetqObjectStoreAdaptor;
import io.xalog.client.Retries;
import io.xalog.client.XalogException;
import io.xalog.client.narayana.XalogObjectStore;
import io.xalog.testing.Certificates;
import io.xalog.v1.ErrorCode;
import jakarta.transaction.RollbackException;
import jakarta.transaction.TransactionManager;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.apache.commons.rng.UniformRandomProvider;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;
import org.apache.commons.rng.simple.RandomSource;

/**
 * One JVM with its own Narayana and decision log. It reads four lines: its index with the certificates' directory and
 * the stores' addresses, then the signal to start, the measurement's start time, and the signal to stop or die.
 */
final class LoadGenerator {
    private static final int MAX_AMOUNT = 1000;
    /** The most popular rows of each store. At Zipf 0.99, each other row has under 0.1% of the choices. */
    private static final int HOT_ROW_COUNT = 80;
    private static final int FIRST_COMMIT_TIMEOUT_MINUTES = 2;
    /** xalog refuses quickly where the other backends wait, so its bookings are retried for as long. */
    private static final Duration BOOKING_TIMEOUT = Store.LOCK_TIMEOUT.multipliedBy(NodeList.MAX_LENGTH);
    /** How long an open loop works on its backlog after the measurement. */
    private static final Duration BACKLOG_TIMEOUT = Duration.ofSeconds(2);

    private final Settings settings;
    private final TransactionManager manager = com.arjuna.ats.jta.TransactionManager.transactionManager();
    private final LoadTotals totals;
    private final LongAdder slotCount = new LongAdder();
    private final CountDownLatch firstCommit = new CountDownLatch(1);
    private volatile boolean isRunning = true;
    private final long originNanos = System.nanoTime();
    /** Null in a closed loop. Set before the threads start. */
    private Schedule schedule;
    /** Like every time here, since originNanos. */
    private volatile long measurementStartNanos = Long.MAX_VALUE;

    private LoadGenerator(Settings settings) {
        this.settings = settings;
        totals = new LoadTotals(settings);
    }

    public static void main(String[] arguments) throws Exception {
        Thread.setDefaultUncaughtExceptionHandler((thread, exception) -> {
            exception.printStackTrace();
            Runtime.getRuntime().halt(1);
        });
        Settings settings = Settings.parseArguments(arguments);
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        List<String> fields = List.of(input.readLine().split("\t"));
        int jvmIndex = Integer.parseInt(fields.get(0));
        configureNarayana(settings.managerLog, settings.getJvmNumber(jvmIndex));
        List<Store> stores = new ArrayList<>();
        for (String address : fields.subList(2, fields.size())) {
            stores.add(settings.openStore(address, settings.usesTls ? new Certificates(Path.of(fields.get(1))) : null));
        }
        String result;
        try (XalogBookingRunner xalogRunner = settings.isXalog() ? new XalogBookingRunner(settings, stores) : null) {
            result = new LoadGenerator(settings).runThreads(
                    () -> xalogRunner == null ? SessionStore.createRunner(stores) : xalogRunner, jvmIndex, input);
        }
        for (Store store : stores) {
            store.close();
        }
        exitWithResult(result);
    }

    /** Runs no shutdown hook. */
    private static void exitWithResult(String result) {
        System.out.println("result " + result);
        Runtime.getRuntime().halt(0);
    }

    /** Each log syncs a decision, but not the deletion of a finished one. --jvm-option overrides these properties. */
    private static void configureNarayana(Settings.ManagerLog log, int jvmNumber) {
        Class<?> storeClass = switch (log) {
            case JOURNAL -> HornetqObjectStoreAdaptor.class;
            case FILES -> ShadowNoFileLockStore.class;
            case XALOG -> XalogObjectStore.class;
        };
        Map.of("CoreEnvironmentBean.nodeIdentifier", "jvm" + jvmNumber,
                "JTAEnvironmentBean.xaRecoveryNodes", "jvm" + jvmNumber,
                "CoordinatorEnvironmentBean.transactionStatusManagerEnable", "false",
                "ObjectStoreEnvironmentBean.objectStoreType", storeClass.getName(),
                "ObjectStoreEnvironmentBean.objectStoreDir", "decisions",
                "HornetqJournalEnvironmentBean.asyncIO", "false",
                "HornetqJournalEnvironmentBean.syncDeletes", "false",
                "HornetqJournalEnvironmentBean.fileSize", Integer.toString(16 << 20),
                "HornetqJournalEnvironmentBean.bufferFlushesPerSecond", "10000")
                .forEach(System.getProperties()::putIfAbsent);
    }

    private String runThreads(Callable<BookingRunner> runnerFactory, int jvmIndex, BufferedReader input)
            throws Exception {
        List<Thread> threads = new ArrayList<>();
        int firstThreadNumber = settings.getJvmNumber(jvmIndex) * settings.threadCount;
        for (int threadIndex = 0; threadIndex < settings.threadCount; threadIndex++) {
            BookingRunner runner = runnerFactory.call();
            long firstBookingId = LoadTotals.getFirstBookingId(firstThreadNumber + threadIndex);
            threads.add(new Thread(() -> runBookings(runner, firstBookingId)));
        }
        System.out.println("ready");
        input.readLine();
        if (settings.targetRate > 0) {
            // An open loop stands for a server. A closed loop stands for a batch job, and gives up no hot booking.
            Retries.setRequestThreads(settings.threadCount);
            // The offset interleaves the JVMs' bookings.
            schedule = new Schedule(readClockNanos() + TimeUnit.SECONDS.toNanos(jvmIndex) / settings.targetRate,
                    (double) settings.targetRate / settings.jvmCount);
        }
        threads.forEach(Thread::start);
        if (!firstCommit.await(FIRST_COMMIT_TIMEOUT_MINUTES, TimeUnit.MINUTES)) {
            throw new IllegalStateException("no booking committed within " + FIRST_COMMIT_TIMEOUT_MINUTES + " minutes");
        }
        System.out.println("committed");
        long delayMillis = Long.parseLong(input.readLine()) - System.currentTimeMillis();
        measurementStartNanos = readClockNanos() + TimeUnit.MILLISECONDS.toNanos(delayMillis);
        TimeUnit.MILLISECONDS.sleep(delayMillis);
        addMeasuredCounters(-1);
        boolean isKilled = input.readLine().equals("kill");
        addMeasuredCounters(1);
        if (isKilled) {
            totals.stopRecordingCommits(firstThreadNumber);
            exitWithResult(totals.encode());
        }
        isRunning = false;
        for (Thread thread : threads) {
            thread.join();
        }
        return totals.encode();
    }

    private void addMeasuredCounters(int sign) {
        totals.measuredSlotCount.add(sign * slotCount.sum());
        totals.compilationMillis.add(sign * ManagementFactory.getCompilationMXBean().getTotalCompilationTime());
        for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
            totals.collectionCount.add(sign * collector.getCollectionCount());
            totals.collectionMillis.add(sign * collector.getCollectionTime());
        }
    }

    private long readClockNanos() {
        return System.nanoTime() - originNanos;
    }

    private void runBookings(BookingRunner runner, long firstBookingId) {
        UniformRandomProvider random = RandomSource.SPLIT_MIX_64.create(
                BranchWork.hashBookingId(firstBookingId + settings.seed));
        DiscreteSampler accounts = RejectionInversionZipfSampler.of(random, settings.rowCount, settings.zipfExponent);
        PrimitiveIterator.OfLong bookingIds = LongStream.iterate(firstBookingId, id -> id + 1).iterator();
        Supplier<List<BranchWork>> bookings = () -> createBooking(bookingIds.nextLong(), accounts, random);
        if (schedule != null) {
            runOpenLoop(runner, bookings);
            return;
        }
        while (isRunning) {
            runBooking(runner, bookings.get(), readClockNanos());
        }
    }

    /** A booking that is missed counts with its delay so far, and one that aborts with at least its timeout. */
    private void runOpenLoop(BookingRunner runner, Supplier<List<BranchWork>> bookings) {
        long durationNanos = TimeUnit.SECONDS.toNanos(settings.durationSeconds);
        while (true) {
            long nowNanos = readClockNanos();
            if (nowNanos < measurementStartNanos) {
                schedule.skipBacklog(nowNanos);
            }
            long startNanos = applyBurst(schedule.takeStartNanos());
            if (startNanos - durationNanos >= measurementStartNanos) {
                return;
            }
            while (readClockNanos() < startNanos) {
                LockSupport.parkNanos(startNanos - readClockNanos());
            }
            List<BranchWork> booking = bookings.get();
            long minLatencyNanos = 0;
            if (nowNanos - durationNanos - BACKLOG_TIMEOUT.toNanos() >= measurementStartNanos) {
                totals.missedCount.increment();
            } else if (!runBooking(runner, booking, startNanos)) {
                minLatencyNanos = BOOKING_TIMEOUT.toNanos();
            }
            if (startNanos >= measurementStartNanos && startNanos - durationNanos < measurementStartNanos) {
                totals.timeline.recordScheduledBooking(
                        (int) TimeUnit.NANOSECONDS.toSeconds(startNanos - measurementStartNanos),
                        hasHotRow(booking),
                        TimeUnit.NANOSECONDS.toMicros(Math.max(readClockNanos() - startNanos, minLatencyNanos)));
            }
        }
    }

    /** Moves a start time of the evenly spaced schedule forward by the time that the burst has gained until then. */
    private long applyBurst(long startNanos) {
        long steadyNanos = TimeUnit.SECONDS.toNanos(settings.burstStartSeconds);
        if (startNanos - steadyNanos < measurementStartNanos) {
            return startNanos;
        }
        long burstWorkNanos = Math.min(startNanos - steadyNanos - measurementStartNanos,
                TimeUnit.SECONDS.toNanos(settings.burstSeconds) * settings.burstFactor);
        return startNanos - burstWorkNanos + burstWorkNanos / settings.burstFactor;
    }

    private static boolean hasHotRow(List<BranchWork> booking) {
        return booking.stream().anyMatch(work -> work.firstAccount() < HOT_ROW_COUNT);
    }

    /** Returns whether it committed. */
    private boolean runBooking(BookingRunner runner, List<BranchWork> booking, long startNanos) {
        TimeShares.Trace trace = new TimeShares.Trace(startNanos, readClockNanos());
        boolean isCommitted = runAttempts(runner, booking, startNanos, trace);
        if (startNanos >= measurementStartNanos) {
            (hasHotRow(booking) ? totals.hotTimes : totals.coldTimes)
                    .recordBooking(trace, readClockNanos(), isCommitted);
        }
        return isCommitted;
    }

    private boolean runAttempts(
            BookingRunner runner, List<BranchWork> booking, long startNanos, TimeShares.Trace trace) {
        BranchWork lastWork = booking.get(booking.size() - 1);
        Duration timeout = BOOKING_TIMEOUT;
        if (settings.deadlineMillis > 0) {
            timeout = Duration.ofMillis(settings.deadlineMillis).minusNanos(readClockNanos() - startNanos);
            if (timeout.toMillis() <= settings.deadlineMillis / 2) {
                totals.abortCount.increment();
                return false;
            }
        }
        try {
            Retries.runTransaction(timeout, () -> runAttempt(runner, booking, trace));
        } catch (Exception exception) {
            if (exception instanceof RollbackException || exception instanceof XalogException failure
                    && failure.getCode() == ErrorCode.ERROR_CODE_OVERLOADED) {
                totals.abortCount.increment();
                totals.recordAbortReason("after " + TimeUnit.NANOSECONDS.toMillis(readClockNanos() - startNanos)
                        + " ms" + (startNanos < measurementStartNanos ? " of the warm-up" : ""), exception);
                return false;
            }
            throw new IllegalStateException("booking " + lastWork.bookingId() + " failed", exception);
        }
        long endNanos = readClockNanos();
        if (endNanos >= measurementStartNanos) {
            totals.timeline.recordCommit(TimeUnit.NANOSECONDS.toMillis(endNanos - measurementStartNanos),
                    lastWork.nodeList(), TimeUnit.NANOSECONDS.toMicros(endNanos - startNanos));
        }
        totals.recordCommit(lastWork.bookingId());
        firstCommit.countDown();
        slotCount.add(lastWork.takesSlot() ? 1 : 0);
        return true;
    }

    /**
     * Nodes and accounts are locked in ascending order, so no backend deadlocks. The sailing is on the last node,
     * where a backend that locks it holds the lock for the shortest time.
     */
    private List<BranchWork> createBooking(long bookingId, DiscreteSampler accounts, UniformRandomProvider random) {
        int nodeCount = random.nextInt(2, Math.min(NodeList.MAX_LENGTH, settings.nodeCount) + 1);
        boolean takesSlot = random.nextDouble() < settings.hotSailingShare;
        BitSet nodes = new BitSet(settings.nodeCount);
        nodes.set(settings.nodeCount - 1, takesSlot);
        while (nodes.cardinality() < nodeCount) {
            nodes.set(random.nextInt(settings.nodeCount));
        }
        long nodeList = NodeList.packIndexes(nodes);
        List<BranchWork> booking = new ArrayList<>();
        while (booking.size() < nodeCount) {
            int account = accounts.sample() - 1;
            int otherAccount = account;
            while (otherAccount == account) {
                otherAccount = accounts.sample() - 1;
            }
            booking.add(new BranchWork(bookingId, nodeList, Math.min(account, otherAccount),
                    Math.max(account, otherAccount), random.nextInt(1, MAX_AMOUNT),
                    takesSlot && booking.size() == nodeCount - 1));
        }
        return booking;
    }

    private void runAttempt(BookingRunner runner, List<BranchWork> booking, TimeShares.Trace trace) throws Exception {
        totals.attemptCount.increment();
        long startNanos = readClockNanos();
        try {
            manager.begin();
            if (!runner.runBranches(manager.getTransaction(), booking)) {
                manager.rollback();
                throw new RollbackException("a store refused booking " + booking.get(0).bookingId());
            }
            manager.commit();
        } finally {
            trace.recordAttempt(startNanos, readClockNanos());
        }
    }
}
