package io.xalog.benchmark;

import io.xalog.client.KeyValueReader;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import picocli.CommandLine;

/** Starts the stores of one backend, preloads them, runs the load generators and audits the result. */
public final class BookingBenchmark {
    private static final int SYNC_SAMPLE_COUNT = 101;
    private static final List<String> LOG_FILE_NAMES = List.of("jvm.log", "node.log");

    private final Settings settings;
    private final Path directory;
    private final Deployment deployment;
    private final List<LoadRun> runs = new ArrayList<>();

    private BookingBenchmark(String... arguments) throws IOException {
        settings = Settings.parseArguments(arguments);
        directory = Files.createTempDirectory(settings.directory.toAbsolutePath(), "xalog-benchmark");
        deployment = new Deployment(settings, directory);
        while (runs.size() < settings.targetRates.length) {
            runs.add(new LoadRun(List.of(arguments), runs.size(), directory, deployment));
        }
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

    /** Returns the results, each run's ending with its summary. Deletes the local data, except a failed run's logs. */
    static String runBenchmark(String... arguments) throws Exception {
        BookingBenchmark benchmark = new BookingBenchmark(arguments);
        boolean keepsLogs = true;
        try {
            String results = benchmark.runPhases();
            keepsLogs = benchmark.settings.keepsLogs;
            return results;
        } finally {
            benchmark.runs.forEach(LoadRun::close);
            benchmark.deployment.stopStores();
            benchmark.deleteFiles(keepsLogs);
        }
    }

    private void deleteFiles(boolean keepsLogs) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            paths.filter(path -> !keepsLogs || !LOG_FILE_NAMES.contains(path.getFileName().toString()))
                    .sorted(Comparator.reverseOrder()).forEach(path -> path.toFile().delete());
        }
        if (Files.exists(directory)) {
            System.err.println("the processes' logs are in " + directory);
        }
    }

    private String runPhases() throws Exception {
        long syncMicros = measureSyncMicros();
        deployment.startStores();
        if (settings.phase == Settings.Phase.ALL || settings.phase == Settings.Phase.PRELOAD) {
            deployment.runOnStores((nodeIndex, store) -> store.createSchema());
            deployment.runOnStores((nodeIndex, store) -> preloadStore(store));
            deployment.addStandbys();
            printProgress("preloaded");
        }
        LoadTotals firstTotals = runs.get(0).totals;
        switch (settings.phase) {
            case PRELOAD -> {
                return "preloaded " + settings.rowCount + " rows in each of " + settings.nodeCount + " stores";
            }
            case LOAD -> {
                runs.get(0).runLoad();
                return firstTotals.encode();
            }
            case AUDIT -> Files.readAllLines(settings.loadOutputFile).stream().filter(line -> !line.isBlank())
                    .forEach(firstTotals::addEncoded);
            default -> {
                deployment.limitMemory();
                for (LoadRun run : runs) {
                    run.runLoad();
                    Results results = run.totals.computeResults(0, syncMicros);
                    printProgress("unaudited run: " + results.bookingsPerSecond() + " bookings/s, p99 "
                            + results.p99Millis() + " ms,");
                }
                deployment.removeMemoryLimits();
            }
        }
        boolean isAudited = settings.backend != Settings.Backend.NO_OP;
        if (isAudited) {
            auditStores();
            printProgress("audited");
        }
        List<String> reports = new ArrayList<>();
        for (LoadRun run : runs) {
            reports.add(reportRun(run.totals, isAudited ? run.totals.commitCount.sum() : 0, syncMicros));
        }
        return String.join("\n", reports);
    }

    private void printProgress(String event) {
        if (settings.showsDetails || settings.serverMemoryMebibytes > 0) {
            System.err.println(event + " after " + ManagementFactory.getRuntimeMXBean().getUptime() / 1000 + " s");
        }
    }

    private String reportRun(LoadTotals totals, long auditedCount, long syncMicros) throws IOException {
        Results results = totals.computeResults(auditedCount, syncMicros);
        if (settings.resultsFile != null) {
            Files.writeString(settings.resultsFile, results.formatJson() + "\n",
                    StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        }
        boolean isSteady = settings.endpoints.isEmpty() && settings.burstSeconds == 0 && settings.killedJvmCount == 0;
        boolean hasBurstReport = settings.burstStartSeconds > 0 && settings.deadlineMillis > 0;
        return (isSteady && !settings.showsDetails ? "" : totals.timeline.formatSeconds() + "\n")
                + (settings.showsDetails ? totals.formatDetails() : "")
                + (hasBurstReport ? totals.timeline.createBurstReport(results.settings()).formatLines() + "\n" : "")
                + results.formatSummary();
    }

    private void auditStores() throws Exception {
        Audit audit = new Audit(settings.rowCount);
        deployment.runOnStores(audit::checkStore);
        // JVMs are killed only if there is one run.
        audit.checkBookings(runs.stream().mapToLong(run -> run.totals.commitCount.sum()).sum(),
                runs.stream().mapToLong(run -> run.totals.commitHash.sum()).sum(), runs.get(0).totals::isUnreported);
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

    private void preloadStore(Store store) throws Exception {
        store.insertRows(() -> Stream.concat(createAccountRows(IntStream.range(0, settings.rowCount)),
                Stream.of(BranchWork.createSailingRow(0))).iterator());
        if (settings.isXalog()) {
            store.insertRows(() -> createAccountRows(IntStream.range(0, settings.rowCount)
                    .filter(account -> account % 100 < settings.deadDataPercent)).iterator());
        }
        store.finishPreload();
    }

    private static Stream<KeyValueReader.Row> createAccountRows(IntStream accounts) {
        return accounts.mapToObj(
                account -> new KeyValueReader.Row(BranchWork.createAccountKey(account), BranchWork.createValue(0)));
    }
}
