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
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** The stores of one run: those of --endpoints, or else servers that it starts on this machine. */
final class Deployment {
    interface StoreTask {
        void run(int nodeIndex, Store store) throws Exception;
    }

    private final Settings settings;
    private final Path directory;
    private final List<String> addresses = new ArrayList<>();
    private final List<XalogGroup> groups = new ArrayList<>();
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
            addresses.add(startStore(directory.resolve("node" + addresses.size())));
        }
        if (settings.serverMemoryMebibytes > 0) {
            for (ProcessHandle server : ProcessHandle.current().children().toList()) {
                MemoryLimit limit = new MemoryLimit();
                resources.addLast(limit);
                limit.limitServer(server, (long) settings.serverMemoryMebibytes << 20);
            }
        }
    }

    /** Returns the store's address. */
    private String startStore(Path nodeDirectory) throws Exception {
        if (settings.isEmbedded()) {
            return nodeDirectory.toString();
        }
        if (settings.backend == Settings.Backend.POSTGRESQL) {
            var server = new PostgresServer(nodeDirectory, certificates, PostgresStore.listServerSettings(settings));
            resources.push(server);
            if (settings.usesGroups) {
                PostgresStore.addStandbys(server, nodeDirectory);
            }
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

    /** Those of the first groupCount groups. */
    List<XalogNode> findLeaders(int groupCount) throws Exception {
        List<XalogNode> leaders = new ArrayList<>();
        for (XalogGroup group : groups.subList(0, groupCount)) {
            leaders.add(group.waitForLeader());
        }
        return leaders;
    }

    private List<String> listTlsOptions() {
        return certificates == null ? List.of() : certificates.listXalogOptions();
    }

    /** The certificates' directory and the addresses, as {@link LoadGenerator} reads them. */
    String formatConnections() {
        return (certificates == null ? directory : certificates.directory()) + "\t" + String.join("\t", addresses);
    }

    void runOnStores(StoreTask task) throws Exception {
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

    /** The segments that the xalog stores on this machine have cleaned since their leaders' start. */
    long countCleanedSegments() throws IOException {
        if (!settings.isXalog() || !settings.endpoints.isEmpty()) {
            return 0;
        }
        List<String> command = new ArrayList<>(
                List.of(XalogNode.getBinary(), "status", "--json", "--endpoints=" + String.join(",", addresses)));
        command.addAll(listTlsOptions());
        // The exit status is ignored, because it also reports a member that is only catching up.
        try (ChildProcess process = new ChildProcess(command, directory.resolve("status.log"))) {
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
