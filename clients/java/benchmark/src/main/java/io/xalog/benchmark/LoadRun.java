package io.xalog.benchmark;

import io.xalog.testing.ChildProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One warm-up and measurement, with its own load generators. */
final class LoadRun implements AutoCloseable {
    /** Lets every generator learn the start time of the measurement in advance. */
    private static final int START_DELAY_MILLIS = 200;

    final LoadTotals totals;
    private final Settings settings;
    private final List<String> arguments;
    private final Path directory;
    private final Deployment deployment;
    private final List<ChildProcess> generators = new ArrayList<>();

    LoadRun(List<String> benchmarkArguments, int runIndex, Path directory, Deployment deployment) {
        arguments = Stream.concat(benchmarkArguments.stream(), Stream.of("--run-index=" + runIndex)).toList();
        settings = Settings.parseArguments(arguments.toArray(new String[0]));
        this.directory = directory;
        this.deployment = deployment;
        totals = new LoadTotals(settings);
    }

    void runLoad() throws Exception {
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
        sleepUntil(startTime.plusSeconds(settings.durationSeconds));
        // Before the stop, after which the generators and their PostgreSQL backends exit.
        addCpuTimes(1);
        signalGenerators("stop");
        totals.cleanedSegmentCount.add(deployment.countCleanedSegments());
        for (ChildProcess generator : generators) {
            totals.addEncoded(generator.readUntil("result "));
        }
        close();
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

    private void startGenerators() throws IOException {
        List<String> command = ChildProcess.buildJavaCommand(settings.jvmOptions, LoadGenerator.class, arguments);
        for (int jvmIndex = settings.machineIndex; jvmIndex < settings.jvmCount; jvmIndex += settings.machineCount) {
            Path logFile = directory.resolve("jvm" + settings.getJvmNumber(jvmIndex)).resolve("jvm.log");
            ChildProcess generator = new ChildProcess(command, logFile);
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

    @Override
    public void close() {
        generators.forEach(ChildProcess::close);
        generators.clear();
    }
}
