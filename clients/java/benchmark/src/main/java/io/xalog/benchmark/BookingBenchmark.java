package io.xalog.benchmark;

import io.xalog.client.KeyValueReader;
import io.xalog.testing.ChildProcess;
import io.xalog.testing.XalogNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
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
    private static final List<String> LOG_FILE_NAMES = List.of("jvm.log", "node.log");

    private final Settings settings;
    private final List<String> arguments;
    private final Path directory;
    private final Deployment deployment;
    private final LoadTotals totals;
    private final List<ChildProcess> generators = new ArrayList<>();

    private BookingBenchmark(String... arguments) throws IOException {
        this.arguments = List.of(arguments);
        settings = Settings.parseArguments(arguments);
        directory = Files.createTempDirectory(settings.directory.toAbsolutePath(), "xalog-benchmark");
        deployment = new Deployment(settings, directory);
        totals = new LoadTotals(settings);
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

    /** Returns the results, with their summary on the last line. Deletes the local data, except a failed run's logs. */
    static String runBenchmark(String... arguments) throws Exception {
        BookingBenchmark benchmark = new BookingBenchmark(arguments);
        boolean keepsLogs = true;
        try {
            String results = benchmark.runPhases();
            keepsLogs = benchmark.settings.keepsLogs;
            return results;
        } finally {
            benchmark.generators.forEach(ChildProcess::close);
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
        }
        switch (settings.phase) {
            case PRELOAD -> {
                return "preloaded " + settings.rowCount + " rows in each of " + settings.nodeCount + " stores";
            }
            case LOAD -> {
                runLoad();
                return totals.encode();
            }
            case AUDIT -> Files.readAllLines(settings.loadOutputFile).stream().filter(line -> !line.isBlank())
                    .forEach(totals::addEncoded);
            default -> runLoad();
        }
        Results results = totals.computeResults(auditStores(), syncMicros);
        if (settings.resultsFile != null) {
            Files.writeString(settings.resultsFile, results.formatJson() + "\n",
                    StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        }
        boolean isSteady = settings.endpoints.isEmpty() && settings.burstSeconds == 0 && settings.killedJvmCount == 0;
        boolean hasBurstReport = settings.burstStartSeconds > 0 && settings.deadlineMillis > 0;
        return (isSteady && !settings.showsDetails ? "" : totals.timeline.formatSeconds() + "\n")
                + (settings.showsDetails ? totals.formatDetails() : "")
                + (hasBurstReport ? totals.timeline.createBurstReport(settings).formatLines() + "\n" : "")
                + results.formatSummary();
    }

    private void runLoad() throws Exception {
        startGenerators();
        if (settings.startTime != null) {
            sleepUntil(settings.startTime.minusSeconds(settings.warmupSeconds));
        }
        signalGenerators("start");
        TimeUnit.SECONDS.sleep(settings.startTime == null ? settings.warmupSeconds : 0);
        // Class loading and the first connection can take longer than the warm-up and the measurement together.
        for (ChildProcess generator : generators) {
            generator.readUntil("committed");
        }
        totals.cleanedSegmentCount.add(-deployment.countCleanedSegments());
        Instant earliestStartTime = Instant.now().plusMillis(START_DELAY_MILLIS);
        Instant startTime = Objects.requireNonNullElse(settings.startTime, earliestStartTime);
        if (startTime.isBefore(earliestStartTime)) {
            throw new IllegalStateException(
                    "--start-time is " + startTime + ", but the JVMs were ready only at " + earliestStartTime);
        }
        signalGenerators(Long.toString(startTime.toEpochMilli()));
        sleepUntil(startTime);
        addCpuTimes(-1);
        if (settings.killedJvmCount > 0) {
            sleepUntil(startTime.plusSeconds(settings.killSeconds));
            killGenerators();
        }
        List<XalogNode> lostLeaders = deployment.findLeaders(settings.killedLeaderCount);
        if (!lostLeaders.isEmpty()) {
            sleepUntil(startTime.plusSeconds(settings.burstStartSeconds + settings.burstSeconds - 1));
        }
        if (settings.isLossSilent) {
            for (XalogNode leader : lostLeaders) {
                leader.getProcess().sendSignal("STOP");
            }
        } else {
            totals.cpuMicros.add(sumCpuMicros(lostLeaders.stream().map(leader -> leader.getProcess().getHandle())));
            lostLeaders.parallelStream().forEach(XalogNode::kill);
        }
        sleepUntil(startTime.plusSeconds(settings.durationSeconds));
        // Before the stop, after which the generators and their PostgreSQL backends exit.
        addCpuTimes(1);
        signalGenerators("stop");
        lostLeaders.forEach(XalogNode::kill);
        totals.cleanedSegmentCount.add(deployment.countCleanedSegments());
        for (ChildProcess generator : generators) {
            totals.addEncoded(generator.readUntil("result "));
        }
    }

    /** Those of this machine that are among the first --kill-jvms. */
    private void killGenerators() throws IOException {
        int count = (int) IntStream.range(0, settings.killedJvmCount)
                .filter(jvmIndex -> jvmIndex % settings.machineCount == settings.machineIndex).count();
        List<ChildProcess> victims = generators.subList(0, count);
        long cpuMicros = sumCpuMicros(victims.stream().map(ChildProcess::getHandle));
        totals.cpuMicros.add(cpuMicros);
        totals.jvmCpuMicros.add(cpuMicros);
        for (ChildProcess victim : victims) {
            victim.writeLine("kill");
        }
        for (ChildProcess victim : victims) {
            totals.addEncoded(victim.readUntil("result "));
            victim.close();
        }
        victims.clear();
    }

    private static void sleepUntil(Instant time) throws InterruptedException {
        TimeUnit.MILLISECONDS.sleep(time.toEpochMilli() - System.currentTimeMillis());
    }

    private void addCpuTimes(int sign) {
        totals.cpuMicros.add(sign * sumCpuMicros(ProcessHandle.current().descendants()));
        totals.jvmCpuMicros.add(sign * sumCpuMicros(generators.stream().map(ChildProcess::getHandle)));
    }

    /** Returns the number of audited bookings. */
    private long auditStores() throws Exception {
        if (settings.backend == Settings.Backend.NO_OP) {
            return 0;
        }
        Audit audit = new Audit(settings.rowCount);
        deployment.runOnStores(audit::checkStore);
        audit.checkBookings(totals.commitCount.sum(), totals.commitHash.sum(), totals::isUnreported);
        return totals.commitCount.sum();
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
        for (int jvmIndex = settings.machineIndex; jvmIndex < settings.jvmCount; jvmIndex += settings.machineCount) {
            ChildProcess generator = new ChildProcess(command, directory.resolve("jvm" + jvmIndex).resolve("jvm.log"));
            generators.add(generator);
            generator.writeLine(jvmIndex + "\t" + deployment.formatConnections());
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
