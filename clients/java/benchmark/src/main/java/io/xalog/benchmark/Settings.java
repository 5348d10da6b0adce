package io.xalog.benchmark;

import io.xalog.testing.Certificates;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** The command line, which the benchmark passes on to its load generators. The results omit transient fields. */
@Command(name = "xalog-benchmark", showDefaultValues = true, sortOptions = false,
        description = "Measures bookings a second under Narayana, then audits every row.")
final class Settings {
    /** Within this time, the other JVMs finish a dead one's commits. */
    private static final int TAKEOVER_SECONDS = 5;

    enum Backend { XALOG, XALOG_DEFERRED, XALOG_SINGLE_RESOURCE, POSTGRESQL, JE, NO_OP }

    enum Reads { NONE, SERIAL, PARALLEL }

    enum ManagerLog { JOURNAL, FILES, XALOG }

    enum Phase { ALL, PRELOAD, LOAD, AUDIT }

    @Option(names = "--backend", description = "one of ${COMPLETION-CANDIDATES}. Narayana coordinates one resource"
            + " for each store, except that xalog's client coordinates the stores of XALOG_SINGLE_RESOURCE")
    Backend backend = Backend.XALOG;
    @Option(names = "--nodes", description = "independent stores; a booking uses 2 to 4 of them")
    int nodeCount = 4;
    @Option(names = "--groups",
            description = "each store is a group of three, or a PostgreSQL server with two standbys and ANY 1")
    boolean usesGroups;
    @Option(names = "--tls", description = "mutual TLS for the clients and the replication")
    boolean usesTls;
    @Option(names = "--server-memory", description = "MiB for each server during the load, with its page cache; a"
            + " quarter becomes --cache-size or shared_buffers. A PostgreSQL primary gets "
            + PostgresStore.CONNECTION_MEBIBYTES + " MiB more for each connection. Needs root. 0 is no limit")
    int serverMemoryMebibytes;
    @Option(names = "--endpoints", split = ",", description = "running, empty stores, instead of --nodes: JDBC URLs,"
            + " or xalog endpoints in which + joins the members of a group")
    List<String> endpoints = new ArrayList<>();
    @Option(names = "--tls-directory", description = "has certificate.pem, key.pem and ca.pem for --endpoints")
    transient Path tlsDirectory;
    @Option(names = "--phase", description = "one of ${COMPLETION-CANDIDATES}. For JVMs on several machines, run"
            + " PRELOAD once, LOAD on each machine, and AUDIT once")
    transient Phase phase = Phase.ALL;
    @Option(names = "--machines", description = "machines that run the LOAD phase, and divide --jvms and --rate")
    int machineCount = 1;
    @Option(names = "--machine-index", description = "this machine's index among those, from 0")
    transient int machineIndex;
    @Option(names = "--start-time", description = "when the measurement starts, such as 2027-01-09T12:00:00Z")
    transient Instant startTime;
    @Option(names = "--load-output", description = "for AUDIT, a file with the line that each LOAD phase printed")
    transient Path loadOutputFile;
    @Option(names = "--rows", description = "preloaded rows in each store")
    int rowCount = 250_000;
    @Option(names = "--dead-data", description = "percentage of its rows that xalog's preload writes twice, evenly"
            + " spread. With 40, the cleaner runs from the start, as in a store that has been in use")
    int deadDataPercent;
    @Option(names = "--zipf", description = "skew of the row choice; 0 is uniform")
    double zipfExponent = 0.7;
    @Option(names = "--hot-sailing", description = "share of bookings, 0 to 1, that also take a slot of one sailing")
    double hotSailingShare;
    @Option(names = "--reads", description = "one of ${COMPLETION-CANDIDATES}. Except with NONE, a booking reads"
            + " and locks its rows on every store, and then writes them. Only xalog can read its stores in parallel")
    Reads reads = Reads.NONE;
    @Option(names = "--field-updates", description = "a different workload on the same rows: xalog adds to balances"
            + " and slots with field updates. With --reads, it first reads a stable field of each account without a"
            + " lock, and its update checks that field")
    boolean usesFieldUpdates;
    @Option(names = "--rate", split = ",", description = "bookings that all JVMs together start in a second, with"
            + " latency from the intended start; 0 is a closed loop. Each of several rates is one run, with new JVMs"
            + " on the same stores")
    transient int[] targetRates = {0};
    @Option(names = "--run-index", hidden = true)
    int runIndex;
    /** The element of targetRates at runIndex. */
    int targetRate;
    @Option(names = "--burst-seconds", description = "seconds in which --rate is multiplied by --burst-factor")
    int burstSeconds;
    @Option(names = "--burst-start", description = "seconds of measurement before the burst. If this and --deadline"
            + " are positive, the burst's goodput and the time until p99 is normal again are printed")
    int burstStartSeconds;
    @Option(names = "--kill-jvms", description = "JVMs that die without any cleanup, and whose share of --rate ends."
            + " The audit accepts their last bookings either way, unless one is split or in doubt")
    int killedJvmCount;
    @Option(names = "--kill-time", description = "seconds from the start of the measurement until --kill-jvms")
    int killSeconds;
    @Option(names = "--burst-factor", description = "see --burst-seconds")
    int burstFactor = 4;
    @Option(names = "--deadline", description = "milliseconds from a booking's intended start until it is given up."
            + " One that has waited for a thread for half of that is aborted. With 0, only its retries have a timeout")
    int deadlineMillis;
    @Option(names = "--jvms", description = "JVMs, each with its own Narayana; 1 for JE, which is embedded")
    int jvmCount = 1;
    @Option(names = "--threads", description = "threads in each JVM, which limit its running bookings")
    int threadCount = 64;
    @Option(names = "--warmup", description = "seconds before the measurement")
    int warmupSeconds = 10;
    @Option(names = "--duration", description = "seconds of measurement")
    int durationSeconds = 10;
    @Option(names = "--seed", description = "seed of the workload")
    long seed = 1;
    @Option(names = "--directory", description = "parent of the temporary data directory; must be a real disk")
    transient Path directory = Path.of(System.getProperty("java.io.tmpdir"));
    @Option(names = "--jvm-option", description = "option for the load generators' JVMs")
    List<String> jvmOptions = new ArrayList<>();
    @Option(names = "--serve-option", description = "option for xalog serve")
    List<String> serveOptions = new ArrayList<>();
    @Option(names = "--postgres-setting", description = "NAME=VALUE for the PostgreSQL servers")
    List<String> postgresSettings = new ArrayList<>();
    @Option(names = "--manager-log", description = "Narayana's log beside a backend other than xalog, which"
            + " requires its own: one of ${COMPLETION-CANDIDATES}")
    ManagerLog managerLog = ManagerLog.JOURNAL;
    @Option(names = "--results-file", description = "appends the settings and results as one line of JSON")
    transient Path resultsFile;
    @Option(names = "--details", description = "also prints each second's rate and p99, the JVMs' time for compilation"
            + " and garbage collection, and the reasons of the first aborts")
    transient boolean showsDetails;
    @Option(names = "--keep-logs", description = "keeps the logs of the JVMs and nodes, as a failed run does")
    transient boolean keepsLogs;
    @Option(names = "--help", usageHelp = true, description = "prints this text")
    transient boolean showsHelp;

    static Settings parseArguments(String... arguments) {
        Settings settings = new Settings();
        CommandLine commandLine = new CommandLine(settings).setCaseInsensitiveEnumValuesAllowed(true);
        commandLine.parseArgs(arguments);
        settings.targetRate = settings.targetRates[settings.runIndex];
        if (settings.targetRates.length > 1 && (settings.phase != Phase.ALL || settings.killedJvmCount != 0)) {
            throw new ParameterException(commandLine, "several rates exclude --phase and --kill-jvms");
        }
        if (settings.deadDataPercent < 0 || settings.deadDataPercent > 100) {
            throw new ParameterException(commandLine, "--dead-data must be 0 to 100");
        }
        if (!settings.endpoints.isEmpty()) {
            if (settings.isEmbedded() || settings.usesGroups || settings.usesTls
                    || settings.serverMemoryMebibytes != 0) {
                throw new ParameterException(commandLine,
                        "--endpoints needs xalog or PostgreSQL, and excludes --groups, --tls and --server-memory");
            }
            settings.nodeCount = settings.endpoints.size();
            settings.usesTls = settings.tlsDirectory != null;
        } else if (settings.phase != Phase.ALL || settings.tlsDirectory != null) {
            throw new ParameterException(commandLine, "--phase and --tls-directory need --endpoints");
        }
        if (settings.machineIndex < 0 || settings.machineIndex >= settings.machineCount
                || settings.machineCount > settings.jvmCount) {
            throw new ParameterException(commandLine, "expected 0 <= --machine-index < --machines <= --jvms");
        }
        if (settings.machineCount > 1
                && (settings.phase == Phase.ALL || settings.phase == Phase.LOAD && settings.startTime == null)) {
            throw new ParameterException(commandLine, "--machines needs --phase, and --start-time for LOAD");
        }
        if (settings.phase == Phase.AUDIT && settings.loadOutputFile == null) {
            throw new ParameterException(commandLine, "--phase AUDIT needs --load-output");
        }
        if (settings.nodeCount < 2 || settings.nodeCount > NodeList.MAX_NODE_COUNT || settings.rowCount < 2) {
            throw new ParameterException(commandLine, "--nodes or --endpoints must give 2 to "
                    + NodeList.MAX_NODE_COUNT + " stores, and --rows must be at least 2");
        }
        if (settings.jvmCount < 1 || settings.threadCount < 1 || settings.durationSeconds < 1) {
            throw new ParameterException(commandLine, "--jvms, --threads and --duration must be positive");
        }
        if (!(settings.hotSailingShare >= 0 && settings.hotSailingShare <= 1)) {
            throw new ParameterException(commandLine, "--hot-sailing must be 0 to 1");
        }
        if (settings.usesFieldUpdates && !settings.isXalog()) {
            throw new ParameterException(commandLine, "--field-updates needs xalog; other stores lock whole rows");
        }
        if (settings.backend == Backend.JE && settings.jvmCount != 1) {
            throw new ParameterException(commandLine, "--jvms must be 1 with --backend je");
        }
        if (settings.isEmbedded() && (settings.usesGroups || settings.usesTls || settings.serverMemoryMebibytes != 0)) {
            throw new ParameterException(commandLine, "--groups, --tls and --server-memory need xalog or PostgreSQL");
        }
        if (Arrays.stream(settings.targetRates).anyMatch(rate -> rate < 0) || settings.burstSeconds < 0
                || settings.deadlineMillis < 0 || settings.burstFactor < 1) {
            throw new ParameterException(commandLine,
                    "--burst-factor must be positive, and --burst-seconds, --deadline and --rate must not be negative");
        }
        if (settings.burstStartSeconds < 0 || settings.burstStartSeconds > 0 && (settings.burstSeconds == 0
                || settings.burstStartSeconds + settings.burstSeconds > settings.durationSeconds)) {
            throw new ParameterException(commandLine, "--burst-start needs --burst-seconds that end within --duration");
        }
        if (settings.killedJvmCount != 0 && !(settings.backend == Backend.XALOG_SINGLE_RESOURCE
                && settings.killedJvmCount > 0 && settings.killedJvmCount < settings.jvmCount
                && settings.killSeconds >= 0
                && settings.killSeconds + TAKEOVER_SECONDS <= settings.durationSeconds)) {
            throw new ParameterException(commandLine, "--kill-jvms must be below --jvms, and"
                    + " needs xalog_single_resource and a --kill-time " + TAKEOVER_SECONDS + " s before the end");
        }
        if (settings.isXalog()) {
            settings.managerLog = ManagerLog.XALOG;
        } else if (settings.reads == Reads.PARALLEL) {
            settings.reads = Reads.SERIAL;
        }
        return settings;
    }

    /** Unique among the runs on the same stores. */
    int getJvmNumber(int jvmIndex) {
        return runIndex * jvmCount + jvmIndex;
    }

    boolean isXalog() {
        return backend != Backend.POSTGRESQL && !isEmbedded();
    }

    boolean isEmbedded() {
        return backend == Backend.JE || backend == Backend.NO_OP;
    }

    /** address is an endpoint, a JDBC URL or a directory. certificates is null without --tls. */
    Store openStore(String address, Certificates certificates) throws Exception {
        return switch (backend) {
            case XALOG, XALOG_DEFERRED, XALOG_SINGLE_RESOURCE ->
                    new XalogStore(address, certificates, backend == Backend.XALOG_DEFERRED);
            case POSTGRESQL -> new PostgresStore(address, reads != Reads.NONE);
            case JE -> new JeStore(Path.of(address));
            case NO_OP -> new NoOpStore();
        };
    }
}
