package io.xalog.jtacheck;

import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(showDefaultValues = true, sortOptions = false)
final class Options {
    Path directory;

    @Option(names = "--rounds", description = "Each round injects every fault once, in a random order.")
    int roundCount = 1;

    @Option(names = "--faults", split = ",", description = "Those of a power loss also need --power-loss.")
    List<Fault> faults = List.of(Fault.values());

    @Option(names = "--concurrent-faults", description = "With 1, no other fault lengthens a reported lock time.")
    int concurrentFaultCount = 2;

    @Option(names = "--power-loss", description = "Put members and decision logs on loop devices. Needs root, xfs_io.")
    boolean usesPowerLoss;

    @Option(names = "--access-rules", description = "Use mutual TLS and access rules, which REVOKE_JVM needs.")
    boolean usesAccessRules;

    @Option(names = "--member-faults", description = "Isolate members and replace their disks. Only for"
            + " run-production-shape, which has the packet filter.")
    boolean usesMemberFaults;

    @Option(names = "--snapshots", description = "Read fleet snapshots and their change feeds beside the bookings.")
    boolean usesSnapshots;

    @Option(names = "--follower-confirmation", description = "The JVMs' xalog.followerConfirmation: auto, on or off.")
    String confirmationMode = "auto";

    @Option(names = "--cold-registers", description = "The further registers of each store, of 4 kB each.")
    int coldRegisterCount;

    @Option(names = "--watch", description = "Run `xalog resolve --watch` throughout, not only in KILL_ALL_JVMS.")
    boolean usesWatcher;

    @Option(names = "--stores", description = "The number of groups, at least 2.")
    int storeCount = 3;

    @Option(names = "--serve-option", description = "An option of each `xalog serve`, as --NAME=VALUE.")
    List<String> serveOptions = List.of("--segment-size=1MiB", "--threads=2");

    @Option(names = "--booking-threads", description = "The booking threads of each of the six JVMs.")
    int threadCount = 4;

    @Option(names = "--seed", description = "Determines the faults and the settings, but not the timing.")
    long seed = 1;

    @Parameters(paramLabel = "DIRECTORY", description = "An empty directory for the data, the logs and the history.")
    void setDirectory(Path path) {
        directory = path.toAbsolutePath();
    }

    Path getHistoryDirectory() {
        return directory.resolve("history");
    }
}
