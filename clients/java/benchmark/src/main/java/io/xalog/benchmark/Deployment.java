package io.xalog.benchmark;

import com.google.gson.JsonElement;
import com.google.gson.JsonParser;
import io.xalog.testing.Certificates;
import io.xalog.testing.ChildProcess;
import io.xalog.testing.PostgresServer;
import io.xalog.testing.XalogGroup;
import io.xalog.testing.XalogNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The stores of one run: those of --endpoints, or else servers that it starts on this machine. */
final class Deployment {
    interface StoreTask {
        void run(int nodeIndex, Store store) throws Exception;
    }

    private final Settings settings;
    private final Path directory;
    private final List<String> addresses = new ArrayList<>();
    private final List<XalogGroup> groups = new ArrayList<>();
    private final List<PostgresServer> postgresPrimaries = new ArrayList<>();
    private final Set<ProcessHandle> trackedServers = new HashSet<>();
    private final Map<MemoryLimit, Long> memoryLimitBytes = new HashMap<>();
    /** In the order in which they close. */
    private final Deque<AutoCloseable> resources = new ArrayDeque<>();
    /** Null without TLS. */
    private Certificates certificates;

    Deployment(Settings settings, Path directory) {
        this.settings = settings;
        this.directory = directory;
    }

    /** Must precede the start of any other child process. */
    void startStores() throws Exception {
        if (settings.tlsDirectory != null) {
            certificates = new Certificates(settings.tlsDirectory.toAbsolutePath());
        } else if (settings.usesTls) {
            certificates = Certificates.createFiles(directory);
        }
        addresses.addAll(settings.endpoints);
        while (addresses.size() < settings.nodeCount) {
            addresses.add(startStore(getNodeDirectory(addresses.size())));
        }
        int connectionCount = postgresPrimaries.isEmpty() ? 0 : settings.jvmCount * settings.threadCount;
        trackNewServers(connectionCount * PostgresStore.CONNECTION_MEBIBYTES);
    }

    private void trackNewServers(int extraMebibytes) throws IOException {
        for (ProcessHandle server : ProcessHandle.current().children().toList()) {
            if (settings.serverMemoryMebibytes > 0 && trackedServers.add(server)) {
                MemoryLimit limit = new MemoryLimit();
                resources.addLast(limit);
                limit.addServer(server);
                memoryLimitBytes.put(limit, (long) (settings.serverMemoryMebibytes + extraMebibytes) << 20);
            }
        }
    }

    /** After the preload, because copying PostgreSQL's files is faster than replaying their WAL. */
    void addStandbys() throws Exception {
        if (settings.usesGroups) {
            ParallelTasks.runTasks(postgresPrimaries.size(),
                    index -> PostgresStore.addStandbys(postgresPrimaries.get(index), getNodeDirectory(index)));
            trackNewServers(0);
        }
    }

    /** Applies --server-memory. No file stays cached, because pg_basebackup's pages count for no server. */
    void limitMemory() throws IOException {
        if (settings.serverMemoryMebibytes > 0) {
            ChildProcess.runCommand(List.of("sync", "--file-system", directory.toString()), getLogFile());
            readLargeFiles(directory, "iflag=nocache", "count=0");
        }
        for (Map.Entry<MemoryLimit, Long> entry : memoryLimitBytes.entrySet()) {
            entry.getKey().setLimit(entry.getValue());
        }
    }

    /** Also caches the leaders' files, because the audit's scan would read each row from the disk by itself. */
    void removeMemoryLimits() throws Exception {
        for (MemoryLimit limit : memoryLimitBytes.keySet()) {
            limit.setLimit(Long.MAX_VALUE);
        }
        if (settings.serverMemoryMebibytes > 0 && settings.isXalog()) {
            ParallelTasks.runTasks(settings.nodeCount, index -> readLargeFiles(settings.usesGroups
                    ? groups.get(index).waitForLeader().getDataDirectory() : getNodeDirectory(index), "bs=1M"));
        }
    }

    /** Java has no posix_fadvise. A file that a server deletes meanwhile is skipped. */
    private void readLargeFiles(Path parent, String... ddOperands) throws IOException {
        List<String> command = new ArrayList<>(List.of("find", parent.toString(), "-ignore_readdir_race", "-type", "f",
                "-size", "+1M", "-exec", "dd", "if={}", "of=/dev/null", "status=none"));
        command.addAll(List.of(ddOperands));
        command.add(";");
        ChildProcess.runCommand(command, getLogFile());
    }

    private Path getNodeDirectory(int nodeIndex) {
        return directory.resolve("node" + nodeIndex);
    }

    private Path getLogFile() {
        return directory.resolve("commands.log");
    }

    /** Returns the store's address. */
    private String startStore(Path nodeDirectory) throws Exception {
        if (settings.isEmbedded()) {
            return nodeDirectory.toString();
        }
        if (settings.backend == Settings.Backend.POSTGRESQL) {
            var server = new PostgresServer(nodeDirectory, certificates, PostgresStore.listServerSettings(settings));
            resources.push(server);
            postgresPrimaries.add(server);
            return server.getJdbcUrl();
        }
        List<String> options = new ArrayList<>(settings.serveOptions);
        options.addAll(listTlsOptions());
        if (settings.serverMemoryMebibytes > 0) {
            options.add("--cache-size=" + settings.serverMemoryMebibytes / 4 + "MiB");
        }
        if (settings.usesGroups) {
            XalogGroup group = new XalogGroup(nodeDirectory, options);
            resources.push(group);
            groups.add(group);
            return group.getEndpoint();
        }
        XalogNode node = new XalogNode(nodeDirectory, options.toArray(new String[0]));
        resources.push(node);
        return node.getEndpoint();
    }

    private List<String> listTlsOptions() {
        return certificates == null ? List.of() : certificates.listXalogOptions();
    }

    /** The certificates' directory and the addresses, as {@link LoadGenerator} reads them. */
    String formatConnections() {
        return (certificates == null ? directory : certificates.directory()) + "\t" + String.join("\t", addresses);
    }

    void runOnStores(StoreTask task) throws Exception {
        ParallelTasks.runTasks(addresses.size(), nodeIndex -> {
            Store store = settings.openStore(addresses.get(nodeIndex), certificates);
            try {
                task.run(nodeIndex, store);
            } finally {
                store.close();
            }
        });
    }

    /** The segments that the xalog stores on this machine have cleaned since their leaders' start. */
    long countCleanedSegments() throws IOException {
        if (!settings.isXalog() || !settings.endpoints.isEmpty()) {
            return 0;
        }
        List<String> command = new ArrayList<>(
                List.of(XalogNode.getBinary(), "status", "--json", "--endpoints=" + String.join(",", addresses)));
        command.addAll(listTlsOptions());
        // The exit status is ignored, because it also reports a member that is only catching up.
        try (ChildProcess process = new ChildProcess(command, getLogFile())) {
            return JsonParser.parseString(String.join("", process.readRemainingLines(""))).getAsJsonArray().asList()
                    .stream().map(member -> member.getAsJsonObject().get("cleaned_segments_total"))
                    .filter(Objects::nonNull).mapToLong(JsonElement::getAsLong).sum();
        }
    }

    void stopStores() throws Exception {
        for (AutoCloseable resource : resources) {
            resource.close();
        }
    }
}
