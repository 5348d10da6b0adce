package io.xalog.benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.xalog.client.Retries;
import io.xalog.client.narayana.XalogObjectStore;
import jakarta.transaction.RollbackException;
import jakarta.transaction.TransactionManager;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.apache.commons.rng.UniformRandomProvider;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;
import org.apache.commons.rng.simple.RandomSource;

/**
 * One JVM with its own Narayana and decision log, whose threads book in a closed loop. It reads four lines: its index
 * with the stores' addresses, then the signal to start, the measurement's start time and the signal to stop.
 */
final class LoadGenerator {
    private static final int MAX_NODES_PER_BOOKING = 4;
    private static final int MAX_AMOUNT = 1000;
    private static final int FIRST_COMMIT_TIMEOUT_MINUTES = 2;
    /** xalog refuses quickly where the other backends wait, so its bookings are retried for as long. */
    private static final Duration BOOKING_TIMEOUT = Store.LOCK_TIMEOUT.multipliedBy(MAX_NODES_PER_BOOKING);

    private final Settings settings;
    private final TransactionManager manager = com.arjuna.ats.jta.TransactionManager.transactionManager();
    private final Timeline timeline;
    private final LongAdder commitCount = new LongAdder();
    private final LongAdder commitHash = new LongAdder();
    private final LongAdder abortCount = new LongAdder();
    private final LongAdder slotCount = new LongAdder();
    private final LongAdder attemptCount = new LongAdder();
    private final CountDownLatch firstCommit = new CountDownLatch(1);
    private volatile boolean isRunning = true;
    private volatile long measurementStartMillis = Long.MAX_VALUE;

    private LoadGenerator(Settings settings) {
        this.settings = settings;
        timeline = new Timeline(settings.nodeCount, settings.durationSeconds);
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
        configureNarayana(jvmIndex);
        List<Store> stores = new ArrayList<>();
        for (String address : fields.subList(1, fields.size())) {
            stores.add(settings.openStore(address));
        }
        stores.forEach(Store::registerRecovery);
        String result = new LoadGenerator(settings).runThreads(stores, jvmIndex, input);
        for (Store store : stores) {
            store.close();
        }
        System.out.println("result " + result);
        Runtime.getRuntime().halt(0);
    }

    /** The same for every backend. Each decision is synced; the deletion of a finished one is not. */
    private static void configureNarayana(int jvmIndex) {
        Map.of("CoreEnvironmentBean.nodeIdentifier", "jvm" + jvmIndex,
                "JTAEnvironmentBean.xaRecoveryNodes", "jvm" + jvmIndex,
                "CoordinatorEnvironmentBean.transactionStatusManagerEnable", "false",
                "ObjectStoreEnvironmentBean.objectStoreType", XalogObjectStore.class.getName(),
                "ObjectStoreEnvironmentBean.objectStoreDir", "decisions")
                .forEach(System::setProperty);
    }

    private String runThreads(List<Store> stores, int jvmIndex, BufferedReader input) throws Exception {
        List<Thread> threads = new ArrayList<>();
        for (int threadIndex = 0; threadIndex < settings.threadCount; threadIndex++) {
            List<Store.Session> sessions = new ArrayList<>();
            for (Store store : stores) {
                sessions.add(store.openSession());
            }
            long firstBookingId = (long) (jvmIndex * settings.threadCount + threadIndex) << Integer.SIZE;
            threads.add(new Thread(() -> runBookings(sessions, firstBookingId)));
        }
        System.out.println("ready");
        input.readLine();
        threads.forEach(Thread::start);
        if (!firstCommit.await(FIRST_COMMIT_TIMEOUT_MINUTES, TimeUnit.MINUTES)) {
            throw new IllegalStateException("no booking committed within " + FIRST_COMMIT_TIMEOUT_MINUTES + " minutes");
        }
        System.out.println("committed");
        measurementStartMillis = Long.parseLong(input.readLine());
        long measuredSlotCount = -slotCount.sum();
        input.readLine();
        measuredSlotCount += slotCount.sum();
        isRunning = false;
        for (Thread thread : threads) {
            thread.join();
        }
        return commitCount + " " + commitHash + " " + abortCount + " " + measuredSlotCount + " " + attemptCount + " "
                + timeline.encode();
    }

    private void runBookings(List<Store.Session> sessions, long firstBookingId) {
        UniformRandomProvider random = RandomSource.SPLIT_MIX_64.create(
                BranchWork.hashBookingId(firstBookingId + settings.seed));
        DiscreteSampler accounts = RejectionInversionZipfSampler.of(random, settings.rowCount, settings.zipfExponent);
        for (long bookingId = firstBookingId; isRunning; bookingId++) {
            List<BranchWork> booking = createBooking(bookingId, accounts, random);
            long startNanos = System.nanoTime();
            try {
                Retries.runTransaction(BOOKING_TIMEOUT, () -> runBooking(sessions, booking));
                timeline.recordCommit(System.currentTimeMillis() - measurementStartMillis, booking.get(0).nodeMask(),
                        TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos));
                commitCount.increment();
                firstCommit.countDown();
                commitHash.add(BranchWork.hashBookingId(bookingId));
                slotCount.add(booking.get(booking.size() - 1).takesSlot() ? 1 : 0);
            } catch (RollbackException exception) {
                abortCount.increment();
            } catch (Exception exception) {
                throw new IllegalStateException("booking " + bookingId + " failed", exception);
            }
        }
    }

    /**
     * Nodes and accounts are locked in ascending order, so no backend deadlocks. The sailing is on the last node,
     * where a backend that locks it holds the lock for the shortest time.
     */
    private List<BranchWork> createBooking(long bookingId, DiscreteSampler accounts, UniformRandomProvider random) {
        int nodeCount = random.nextInt(2, Math.min(MAX_NODES_PER_BOOKING, settings.nodeCount) + 1);
        boolean takesSlot = random.nextDouble() < settings.hotSailingShare;
        long nodeMask = takesSlot ? 1L << settings.nodeCount - 1 : 0;
        while (Long.bitCount(nodeMask) < nodeCount) {
            nodeMask |= 1L << random.nextInt(settings.nodeCount);
        }
        List<BranchWork> booking = new ArrayList<>();
        while (booking.size() < nodeCount) {
            int account = accounts.sample() - 1;
            int otherAccount = account;
            while (otherAccount == account) {
                otherAccount = accounts.sample() - 1;
            }
            booking.add(new BranchWork(bookingId, nodeMask, Math.min(account, otherAccount),
                    Math.max(account, otherAccount), random.nextInt(1, MAX_AMOUNT),
                    takesSlot && booking.size() == nodeCount - 1));
        }
        return booking;
    }

    private void runBooking(List<Store.Session> sessions, List<BranchWork> booking) throws Exception {
        attemptCount.increment();
        manager.begin();
        long remainingMask = booking.get(0).nodeMask();
        for (BranchWork work : booking) {
            Store.Session session = sessions.get(Long.numberOfTrailingZeros(remainingMask));
            remainingMask &= remainingMask - 1;
            if (!manager.getTransaction().enlistResource(session.getXAResource()) || !session.runBranch(work)) {
                manager.rollback();
                throw new RollbackException("a store refused booking " + work.bookingId());
            }
        }
        manager.commit();
    }
}
