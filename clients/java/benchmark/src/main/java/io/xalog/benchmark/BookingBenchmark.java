package io.xalog.benchmark;

import io.xalog.client.KeyValueReader;
import io.xalog.testing.Certificates;
import io.xalog.testing.ChildProcess;
import io.xalog.testing.PostgresServer;
import io.xalog.testing.XalogGroup;
import io.xalog.testing.XalogNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import picocli.CommandLine;

/** Starts the stores of one backend, preloads them, runs the load generators and audits the result. */
public final class BookingBenchmark {
    private static final int PRELOAD_BATCH_SIZE = 2000;
    private static final int SYNC_SAMPLE_COUNT = 101;
    /** Lets every generator learn the start time of the measurement in advance. */
    private static final int START_DELAY_MILLIS = 200;

    private interface StoreTask {
        void run(int nodeIndex, Store store) throws Exception;
    }

    private final Settings settings;
    private final List<String> arguments;
    private final Path directory;
    private final List<String> addresses = new ArrayList<>();
    private final List<ChildProcess> generators = new ArrayList<>();
    private final Deque<AutoCloseable> processes = new ArrayDeque<>();
    /** Null without --tls. */
    private Certificates certificates;

    private BookingBenchmark(String... arguments) throws IOException {
        this.arguments = List.of(arguments);
        settings = Settings.parseArguments(arguments);
        directory = Files.createTempDirectory(settings.directory.toAbsolutePath(), "xalog-benchmark");
    }

    public static void main(String[] arguments) throws Exception {
        try {
            if (Settings.parseArguments(arguments).showsHelp) {
                CommandLine.usage(new Settings(), System.out);
            } else {
                System.out.println(runBenchmark(arguments));
            }
        } catch (CommandLine.ParameterException exception) {
            System.err.println(exception.getMessage());
            System.exit(2);
        }
    }

    /** Returns the results, with their summary on the last line, and deletes the local data. */
    static String runBenchmark(String... arguments) throws Exception {
        BookingBenchmark benchmark = new BookingBenchmark(arguments);
        try {
            return benchmark.runPhases();
        } finally {
            for (AutoCloseable process : benchmark.processes) {
                process.close();
            }
            try (Stream<Path> paths = Files.walk(benchmark.directory)) {
                paths.sorted(Comparator.reverseOrder()).forEach(path -> path.toFile().delete());
            }
        }
    }

    private String runPhases() throws Exception {
        long syncMicros = measureSyncMicros();
        certificates = settings.usesTls ? Certificates.createFiles(directory) : null;
        addresses.addAll(settings.endpoints);
        for (int nodeIndex = addresses.size(); nodeIndex < settings.nodeCount; nodeIndex++) {
            addresses.add(startStore(directory.resolve("node" + nodeIndex)));
        }
        runOnStores((nodeIndex, store) -> store.createSchema());
        runOnStores((nodeIndex, store) -> preloadStore(store));
        startGenerators();

        signalGenerators("start");
        TimeUnit.SECONDS.sleep(settings.warmupSeconds);
        // Class loading and the first connection can take longer than the warm-up and the measurement together.
        for (ChildProcess generator : generators) {
            generator.readUntil("committed");
        }
        signalGenerators(Long.toString(System.currentTimeMillis() + START_DELAY_MILLIS));
        long endNanos = System.nanoTime()
                + Duration.ofSeconds(settings.durationSeconds).plusMillis(START_DELAY_MILLIS).toNanos();
        TimeUnit.MILLISECONDS.sleep(START_DELAY_MILLIS);
        long cpuMicros = -sumCpuMicros(ProcessHandle.current().descendants());
        long jvmCpuMicros = -sumCpuMicros(generators.stream().map(ChildProcess::getHandle));
        TimeUnit.NANOSECONDS.sleep(endNanos - System.nanoTime());
        // Before the stop, after which the generators and their PostgreSQL backends exit.
        cpuMicros += sumCpuMicros(ProcessHandle.current().descendants());
        jvmCpuMicros += sumCpuMicros(generators.stream().map(ChildProcess::getHandle));
        signalGenerators("stop");

        Timeline timeline = new Timeline(settings.nodeCount, settings.durationSeconds);
        long commitCount = 0;
        long commitHash = 0;
        long abortCount = 0;
        long slotCount = 0;
        long attemptCount = 0;
        long missedCount = 0;
        for (ChildProcess generator : generators) {
            String[] fields = generator.readUntil("result ").split(" ");
            commitCount += Long.parseLong(fields[0]);
            commitHash += Long.parseLong(fields[1]);
            abortCount += Long.parseLong(fields[2]);
            slotCount += Long.parseLong(fields[3]);
            attemptCount += Long.parseLong(fields[4]);
            missedCount += Long.parseLong(fields[5]);
            timeline.addEncoded(fields[6]);
        }
        long auditedCount = 0;
        if (settings.backend != Settings.Backend.NO_OP) {
            Audit audit = new Audit(settings.rowCount);
            runOnStores(audit::checkStore);
            audit.checkBookings(commitCount, commitHash);
            auditedCount = commitCount;
        }

        long measuredCount = timeline.sumLatencyMicros().getTotalCount();
        Histogram micros = settings.targetRate > 0 ? timeline.getScheduledLatencyMicros() : timeline.sumLatencyMicros();
        Results results = new Results(settings, Math.round((double) measuredCount / settings.durationSeconds),
                micros.getValueAtPercentile(50) / 1e3, micros.getValueAtPercentile(99) / 1e3,
                micros.getValueAtPercentile(99.9) / 1e3, micros.getMaxValue() / 1e3,
                cpuMicros / Math.max(1, measuredCount), jvmCpuMicros / Math.max(1, measuredCount), abortCount,
                missedCount, auditedCount, (double) attemptCount / Math.max(1, commitCount + abortCount),
                slotCount / settings.durationSeconds, timeline.findLongestGapMillis(), syncMicros);
        if (settings.resultsFile != null) {
            Files.writeString(settings.resultsFile, results.formatJson() + "\n",
                    StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        }
        return (settings.endpoints.isEmpty() ? "" : timeline.formatSeconds() + "\n") + results.formatSummary();
    }

    /** The median time to append 4 KiB and sync it. */
    private long measureSyncMicros() throws IOException {
        Histogram micros = new Histogram(2);
        try (FileChannel file = FileChannel.open(
                directory.resolve("sync-probe"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            for (int sample = 0; sample < SYNC_SAMPLE_COUNT; sample++) {
                long startNanos = System.nanoTime();
                file.write(ByteBuffer.allocate(4096));
                file.force(false);
                micros.recordValue(TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos));
            }
        }
        return micros.getValueAtPercentile(50);
    }

    /** Returns the store's address. */
    private String startStore(Path nodeDirectory) throws Exception {
        if (settings.isEmbedded()) {
            return nodeDirectory.toString();
        }
        if (settings.backend == Settings.Backend.POSTGRESQL) {
            var server = new PostgresServer(nodeDirectory, certificates, PostgresStore.listServerSettings(settings));
            processes.push(server);
            if (settings.usesGroups) {
                PostgresStore.addStandbys(server, nodeDirectory);
            }
            return server.getJdbcUrl();
        }
        List<String> options = new ArrayList<>(settings.serveOptions);
        options.addAll(certificates == null ? List.of() : certificates.listXalogOptions());
        if (settings.usesGroups) {
            XalogGroup group = new XalogGroup(nodeDirectory, options);
            processes.push(group);
            return group.getEndpoint();
        }
        XalogNode node = new XalogNode(nodeDirectory, options.toArray(new String[0]));
        processes.push(node);
        return node.getEndpoint();
    }

    private void runOnStores(StoreTask task) throws Exception {
        List<Callable<Void>> calls = IntStream.range(0, addresses.size()).<Callable<Void>>mapToObj(nodeIndex -> () -> {
            Store store = settings.openStore(addresses.get(nodeIndex), certificates);
            try {
                task.run(nodeIndex, store);
            } finally {
                store.close();
            }
            return null;
        }).toList();
        ExecutorService executor = Executors.newCachedThreadPool();
        try {
            for (Future<Void> result : executor.invokeAll(calls)) {
                result.get();
            }
        } finally {
            executor.shutdown();
        }
    }

    private void preloadStore(Store store) throws Exception {
        for (int start = 0; start < settings.rowCount; start += PRELOAD_BATCH_SIZE) {
            store.insertRows(IntStream.range(start, Math.min(start + PRELOAD_BATCH_SIZE, settings.rowCount))
                    .mapToObj(account ->
                            new KeyValueReader.Row(BranchWork.createAccountKey(account), BranchWork.createValue(0)))
                    .toList());
        }
        store.insertRows(List.of(BranchWork.createSailingRow(0)));
        store.finishPreload();
    }

    private void startGenerators() throws IOException {
        List<String> command = ChildProcess.buildJavaCommand(settings.jvmOptions, LoadGenerator.class, arguments);
        for (int jvmIndex = 0; jvmIndex < settings.jvmCount; jvmIndex++) {
            ChildProcess generator = new ChildProcess(command, directory.resolve("jvm" + jvmIndex).resolve("jvm.log"));
            processes.push(generator);
            generators.add(generator);
            generator.writeLine(jvmIndex + "\t" + directory + "\t" + String.join("\t", addresses));
        }
        for (ChildProcess generator : generators) {
            generator.readUntil("ready");
        }
    }

    private void signalGenerators(String signal) throws IOException {
        for (ChildProcess generator : generators) {
            generator.checkIsAlive();
            generator.writeLine(signal);
        }
    }

    private static long sumCpuMicros(Stream<ProcessHandle> handles) {
        return handles
                .mapToLong(process -> process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos() / 1000)
                .sum();
    }
}
