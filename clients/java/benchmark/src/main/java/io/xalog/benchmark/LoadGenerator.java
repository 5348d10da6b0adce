package io.xalog.benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.arjuna.ats.internal.arjuna.objectstore.hornetq.HornetqObjectStoreAdaptor;
import jakarta.transaction.RollbackException;
import jakarta.transaction.TransactionManager;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.apache.commons.rng.UniformRandomProvider;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;
import org.apache.commons.rng.simple.RandomSource;

/**
 * One JVM with its own Narayana and journal, whose threads book in a closed loop. It reads four lines: its index
 * with the stores' addresses, then the signals to start, to start measuring and to stop.
 */
final class LoadGenerator {
    private static final int MAX_NODES_PER_BOOKING = 4;
    private static final int MAX_AMOUNT = 1000;

    private final Settings settings;
    private final TransactionManager manager = com.arjuna.ats.jta.TransactionManager.transactionManager();
    private final Recorder latencyMicros = new Recorder(2);
    private final LongAdder commitCount = new LongAdder();
    private final LongAdder commitHash = new LongAdder();
    private final LongAdder abortCount = new LongAdder();
    private volatile boolean isRunning = true;

    private LoadGenerator(Settings settings) {
        this.settings = settings;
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
        configureNarayana(settings, jvmIndex);
        List<Store> stores = new ArrayList<>();
        for (String address : fields.subList(1, fields.size())) {
            stores.add(settings.openStore(address));
        }
        String result = new LoadGenerator(settings).runThreads(stores, jvmIndex, input);
        for (Store store : stores) {
            store.close();
        }
        System.out.println("result " + result);
        Runtime.getRuntime().halt(0);
    }

    /** The same for every backend. Each decision is synced; the deletion of a finished one is not. */
    private static void configureNarayana(Settings settings, int jvmIndex) {
        Map.of("CoreEnvironmentBean.nodeIdentifier", "jvm" + jvmIndex,
                "CoordinatorEnvironmentBean.transactionStatusManagerEnable", "false",
                "ObjectStoreEnvironmentBean.objectStoreType", HornetqObjectStoreAdaptor.class.getName(),
                "HornetqJournalEnvironmentBean.storeDir", "journal",
                "HornetqJournalEnvironmentBean.asyncIO", "false",
                "HornetqJournalEnvironmentBean.syncWrites", "true",
                "HornetqJournalEnvironmentBean.syncDeletes", "false",
                "HornetqJournalEnvironmentBean.fileSize", Integer.toString(16 << 20),
                "HornetqJournalEnvironmentBean.bufferFlushesPerSecond", Integer.toString(settings.journalFlushRate))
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
        input.readLine();
        latencyMicros.reset();
        input.readLine();
        Histogram histogram = latencyMicros.getIntervalHistogram();
        isRunning = false;
        for (Thread thread : threads) {
            thread.join();
        }
        ByteBuffer encoded = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
        histogram.encodeIntoByteBuffer(encoded);
        return commitCount + " " + commitHash + " " + abortCount + " " + HexFormat.of().formatHex(encoded.array());
    }

    private void runBookings(List<Store.Session> sessions, long firstBookingId) {
        UniformRandomProvider random = RandomSource.SPLIT_MIX_64.create(
                BranchWork.hashBookingId(firstBookingId + settings.seed));
        DiscreteSampler accounts = RejectionInversionZipfSampler.of(random, settings.rowCount, settings.zipfExponent);
        int maxNodeCount = Math.min(MAX_NODES_PER_BOOKING, sessions.size());
        for (long bookingId = firstBookingId; isRunning; bookingId++) {
            int nodeCount = random.nextInt(2, maxNodeCount + 1);
            long nodeMask = 0;
            while (Long.bitCount(nodeMask) < nodeCount) {
                nodeMask |= 1L << random.nextInt(sessions.size());
            }
            long startNanos = System.nanoTime();
            try {
                if (runBooking(sessions, bookingId, nodeMask, accounts, random)) {
                    latencyMicros.recordValue(TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos));
                    commitCount.increment();
                    commitHash.add(BranchWork.hashBookingId(bookingId));
                } else {
                    abortCount.increment();
                }
            } catch (Exception exception) {
                throw new IllegalStateException("booking " + bookingId + " failed", exception);
            }
        }
    }

    /** Nodes and accounts are locked in ascending order, so no backend deadlocks. */
    private boolean runBooking(List<Store.Session> sessions, long bookingId, long nodeMask, DiscreteSampler accounts,
            UniformRandomProvider random) throws Exception {
        manager.begin();
        for (long remainingMask = nodeMask; remainingMask != 0; remainingMask &= remainingMask - 1) {
            Store.Session session = sessions.get(Long.numberOfTrailingZeros(remainingMask));
            int account = accounts.sample() - 1;
            int otherAccount = account;
            while (otherAccount == account) {
                otherAccount = accounts.sample() - 1;
            }
            BranchWork work = new BranchWork(bookingId, nodeMask, Math.min(account, otherAccount),
                    Math.max(account, otherAccount), random.nextInt(1, MAX_AMOUNT));
            if (!manager.getTransaction().enlistResource(session.getXAResource()) || !session.runBranch(work)) {
                manager.rollback();
                return false;
            }
        }
        try {
            manager.commit();
            return true;
        } catch (RollbackException exception) {
            return false;
        }
    }
}
