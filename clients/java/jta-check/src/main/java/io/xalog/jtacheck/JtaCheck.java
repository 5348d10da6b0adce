package io.xalog.jtacheck;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "xalog-jta-check", description = "Records the bookings of JTA applications under faults, and"
        + " checks the history. The exit status is 0 only if it has no violation.")
public final class JtaCheck implements Callable<Integer> {
    private static final int MAX_PRINTED_VIOLATION_COUNT = 5;

    @Mixin
    private Options options;

    @Option(names = "--help", usageHelp = true, description = "Print this text.")
    private boolean printsHelp;

    private JtaCheck() {
    }

    public static void main(String[] arguments) {
        System.exit(runCommand(arguments));
    }

    /** Returns the exit status. */
    static int runCommand(String... arguments) {
        return new CommandLine(new JtaCheck()).execute(arguments);
    }

    @Override
    public Integer call() throws Exception {
        if (options.storeCount < 2) {
            throw new IllegalArgumentException("--stores is " + options.storeCount + "; expected at least 2");
        }
        if (Files.createDirectories(options.directory).toFile().list().length > 0) {
            throw new IllegalArgumentException("DIRECTORY " + options.directory + " is not empty");
        }
        Random random = new Random(options.seed);
        FinalState state;
        List<SnapshotRecord> snapshots = List.of();
        try (Deployment deployment = new Deployment(options)) {
            deployment.startProcesses(random);
            FaultInjector injector = new FaultInjector(deployment);
            injector.waitForLoad();
            System.out.println(injector.injectFaults(random) + " faults");
            injector.lockMillis.forEach(JtaCheck::printLockTimes);
            injector.waitForLoad();
            state = deployment.readFinalState();
            for (Store store : deployment.stores) {
                System.out.println(store + " has " + store.countHistorySegments() + " cleaned segments in its history");
            }
            if (options.usesSnapshots) {
                snapshots = deployment.snapshotRecorder.finishRecords(state);
                printSnapshots(snapshots, deployment.snapshotRecorder.failureCounts);
            }
        }
        List<Attempt> history = HistoryFile.readAttempts(options.getHistoryDirectory());
        printOutcomes(history, state);
        List<Violation> violations = HistoryChecker.findViolations(history, state);
        if (violations.isEmpty()) {
            violations = UnlockedReadChecker.findViolations(history, snapshots, state);
        }
        violations.stream().collect(groupingBy(Violation::kind)).forEach((kind, instances) -> instances.stream()
                .limit(MAX_PRINTED_VIOLATION_COUNT)
                .forEach(violation -> System.out.println("violation " + kind + ": " + violation.description())));
        System.out.printf("%d attempts, %d committed bookings, %d violations%n", history.size(),
                state.rowLocations().size(), violations.size());
        return violations.isEmpty() ? 0 : 1;
    }

    private static void printLockTimes(Fault fault, List<Long> lockMillis) {
        List<Long> sorted = lockMillis.stream().sorted().toList();
        System.out.printf("keys locked after %s: median %d ms, maximum %d ms, of %d%n", fault,
                sorted.get(sorted.size() / 2), sorted.get(sorted.size() - 1), sorted.size());
    }

    private static void printSnapshots(List<SnapshotRecord> snapshots, Map<String, Long> failureCounts) {
        System.out.printf("%d snapshots, %d with the flag, %d commits from feeds; failures: %s%n", snapshots.size(),
                snapshots.stream().filter(snapshot -> !snapshot.flaggedStoreIndexes.isEmpty()).count(),
                snapshots.stream().flatMap(snapshot -> snapshot.feeds.stream())
                        .mapToLong(feed -> feed.commits().size()).sum(),
                failureCounts);
    }

    private static void printOutcomes(List<Attempt> history, FinalState state) {
        Map<String, Map<Attempt.Outcome, Long>> outcomeCounts = history.stream().collect(groupingBy(
                attempt -> attempt.label, TreeMap::new,
                groupingBy(attempt -> attempt.outcome, TreeMap::new, counting())));
        outcomeCounts.forEach((label, counts) -> System.out.printf("%-46s %s%n", label, counts));
        System.out.println(history.stream().filter(read -> !read.flaggedVersions.isEmpty()).count()
                + " last-committed reads with the flag");
        Map<String, Long> failureCounts = history.stream()
                .filter(attempt -> attempt.outcome != Attempt.Outcome.COMMITTED || attempt.failure != null)
                .collect(groupingBy(attempt -> describeFailure(attempt, state), TreeMap::new, counting()));
        failureCounts.forEach((description, count) -> System.out.printf("%8d %s%n", count, description));
    }

    private static String describeFailure(Attempt attempt, FinalState state) {
        return attempt.outcome + (attempt.failure == null ? "" : " after " + attempt.failure)
                + (state.rowLocations().containsKey(attempt.id) ? ", with rows" : "");
    }
}
