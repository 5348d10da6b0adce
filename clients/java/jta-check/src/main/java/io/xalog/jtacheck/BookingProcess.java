package io.xalog.jtacheck;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.Gson;
import io.xalog.client.XalogClient;
import io.xalog.client.XalogFleet;
import io.xalog.jtacheck.JvmSettings.Mode;
import io.xalog.testing.Certificates;
import jakarta.transaction.TransactionManager;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import javax.sql.DataSource;

/**
 * An application that books on several threads. It answers each line of standard input with its number of committed
 * writers and of running threads. The line "stop" ends the load, and leaves recovery running. After "hold", every
 * thread waits before its commit until the next line.
 */
final class BookingProcess {
    private static final int INTERRUPT_INTERVAL_MILLIS = 500;

    final JvmSettings settings;
    final List<XalogClient> clients = new ArrayList<>();
    final TransactionManager manager;
    final XalogFleet fleet;
    /** Null unless the mode is PERSISTENT. */
    final DataSource postgres;
    final HistoryFile history;
    final AtomicLong commitCount = new AtomicLong();
    /** The counters that this JVM has committed to. A field update requires an existing row. */
    final Set<String> presentCounterKeys = ConcurrentHashMap.newKeySet();
    private final AtomicLong idCount = new AtomicLong();
    private final List<Thread> threads = new ArrayList<>();
    private final Random random;
    private volatile boolean isStopped;
    private volatile CompletableFuture<Void> commitPermission = CompletableFuture.completedFuture(null);

    private BookingProcess(JvmSettings settings) throws Exception {
        this.settings = settings;
        random = new Random(settings.seed());
        history = new HistoryFile(Path.of(settings.historyFile()));
        // The range surrounds a resolver's takeover, so that an owner's rollback races with it.
        Duration requestTimeout = Duration.ofMillis(random.nextInt(1000, 4000));
        boolean usesDeferredLocking = random.nextBoolean();
        Certificates certificates =
                settings.tlsDirectory() == null ? null : new Certificates(Path.of(settings.tlsDirectory()));
        for (int index = 0; index < settings.endpoints().size(); index++) {
            clients.add(Store.configureClient(settings.endpoints().get(index), certificates)
                    .setStoreId(settings.storeIds().get(index)).setRequestTimeout(requestTimeout)
                    .setLockTimeout(Duration.ofMillis(100)).setDeferredLocking(usesDeferredLocking).build());
        }
        if (settings.mode() == Mode.DISKLESS) {
            System.setProperty("xalog.diskless", "true");
        } else {
            settings.manager().getLogProperties(settings.managerName(), settings.logDirectory())
                    .forEach(System::setProperty);
        }
        manager = settings.manager().startManager(clients);
        postgres = settings.mode() != Mode.PERSISTENT ? null
                : settings.manager().createPool(settings.jdbcUrl(), 2 * settings.threadCount());
        fleet = new XalogFleet(clients);
    }

    /** The argument is {@link JvmSettings} in JSON. */
    public static void main(String[] arguments) throws Exception {
        PrintStream responses = System.out;
        System.setOut(System.err);
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
            failure.printStackTrace();
            Runtime.getRuntime().halt(1);
        });
        BookingProcess process = new BookingProcess(new Gson().fromJson(arguments[0], JvmSettings.class));
        // Like the Spring Boot starter, this does not wait for the application's threads.
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            process.fleet.close();
            process.clients.forEach(XalogClient::close);
        }));
        process.startLoad();
        new BufferedReader(new InputStreamReader(System.in, UTF_8)).lines().forEach(command -> {
            process.isStopped |= command.equals("stop");
            process.commitPermission.complete(null);
            if (command.equals("hold")) {
                process.commitPermission = new CompletableFuture<>();
            }
            responses.println(process.commitCount + " " + process.threads.stream().filter(Thread::isAlive).count());
        });
        Runtime.getRuntime().halt(0);
    }

    private void startLoad() {
        while (threads.size() < settings.threadCount()) {
            Random threadRandom = new Random(random.nextLong());
            threads.add(new Thread(() -> {
                while (!isStopped) {
                    new Booking(this, threadRandom).runBooking();
                }
            }));
        }
        threads.forEach(Thread::start);
        // An interrupt ends Retries, so the other threads get none, and retry across a whole fault.
        Executors.newSingleThreadScheduledExecutor().scheduleWithFixedDelay(threads.get(0)::interrupt,
                INTERRUPT_INTERVAL_MILLIS, INTERRUPT_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    void waitForCommitPermission() {
        commitPermission.join();
    }

    String createId() {
        return settings.runName() + "/" + idCount.incrementAndGet();
    }
}
