package io.xalog.jtacheck;

import static io.xalog.testing.Polling.waitUntil;

import com.google.common.io.Closer;
import io.xalog.client.XalogException;
import io.xalog.testing.Certificates;
import io.xalog.testing.ChildProcess;
import io.xalog.testing.PostgresServer;
import io.xalog.testing.XalogNode;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;

/** The processes of one run: the groups, PostgreSQL, and one JVM for each manager and mode. */
final class Deployment implements AutoCloseable {
    final Options options;
    final List<Store> stores = new ArrayList<>();
    final List<Application> applications = new ArrayList<>();
    /** Null without --access-rules. */
    Certificates certificates;
    /** Null without --snapshots. */
    SnapshotRecorder snapshotRecorder;
    private final Closer closer = Closer.create();
    private PostgresServer postgres;

    Deployment(Options options) {
        this.options = options;
    }

    void startProcesses(Random random) throws Exception {
        // Two JVMs use it, each with two connections for each thread.
        int connectionCount = 100 + 4 * options.threadCount;
        postgres = new PostgresServer(options.directory.resolve("postgres"), "fsync=off",
                "max_connections=" + connectionCount, "max_prepared_transactions=" + connectionCount);
        closer.register(postgres::close);
        runSql("CREATE TABLE attempts (id text PRIMARY KEY)");
        if (options.usesAccessRules) {
            certificates = Certificates.createFiles(Files.createDirectory(options.directory.resolve("tls")));
        }
        while (stores.size() < options.storeCount) {
            int index = stores.size();
            Store store =
                    new Store(index, options.directory.resolve("store-" + index), options.serveOptions, certificates);
            closer.register(store::close);
            stores.add(store);
            if (options.usesPowerLoss) {
                store.moveToVolumes();
            }
        }
        stores.parallelStream().forEach(store -> store.loadColdRegisters(options.coldRegisterCount));
        if (options.usesSnapshots) {
            snapshotRecorder = new SnapshotRecorder(stores, options.coldRegisterCount);
            closer.register(snapshotRecorder::close);
            snapshotRecorder.startThreads();
        }
        if (options.usesWatcher) {
            closer.register(startWatcher()::close);
        }
        for (Manager manager : Manager.values()) {
            for (JvmSettings.Mode mode : JvmSettings.Mode.values()) {
                Application application = new Application(this, manager, mode, random.nextLong());
                closer.register(application::close);
                applications.add(application);
                application.startJvm();
            }
        }
    }

    /** Its standard output goes to the log too, because a full pipe would block it. */
    ChildProcess startWatcher() throws IOException {
        List<String> command = new ArrayList<>(List.of("sh", "-c", "exec \"$0\" resolve --watch \"$@\" >&2",
                XalogNode.getBinary(), "--endpoints=" + String.join(",", listEndpoints())));
        if (certificates != null) {
            command.addAll(certificates.listXalogOptions());
        }
        return new ChildProcess(command, options.directory.resolve("resolve.log"));
    }

    List<String> listEndpoints() {
        return stores.stream().map(store -> store.group.getEndpoint()).toList();
    }

    String getJdbcUrl() {
        return postgres.getJdbcUrl();
    }

    /** Returns the first column of the result. */
    private List<String> runSql(String sql) throws SQLException {
        try (Connection connection = DriverManager.getConnection(getJdbcUrl());
                Statement statement = connection.createStatement()) {
            List<String> values = new ArrayList<>();
            if (statement.execute(sql)) {
                for (ResultSet rows = statement.getResultSet(); rows.next();) {
                    values.add(rows.getString(1));
                }
            }
            return values;
        }
    }

    void waitUntilUnlocked(String runName) throws Exception {
        for (Store store : stores) {
            waitUntil("the keys of " + runName + " are unlocked on " + store, () -> {
                try {
                    store.checkRowsAreReadable(runName);
                    return true;
                } catch (XalogException failure) {
                    if (!failure.isRetryable()) {
                        throw failure;
                    }
                    return false;
                }
            });
        }
    }

    private List<String> listInDoubtBranches() throws Exception {
        List<String> branches = runSql("SELECT gid || ' in PostgreSQL' FROM pg_prepared_xacts");
        for (Store store : stores) {
            branches.addAll(store.listInDoubtBranches());
        }
        return branches;
    }

    /** Stops the load, and waits for recovery. */
    FinalState readFinalState() throws Exception {
        for (Application application : applications) {
            application.stopLoad();
        }
        for (Store store : stores) {
            store.group.waitForLeader();
        }
        List<String> inDoubtBranches = List.of();
        try {
            waitUntil("no branch is in doubt", () -> listInDoubtBranches().isEmpty());
        } catch (AssertionError timeout) {
            inDoubtBranches = listInDoubtBranches();
        }
        Attempt finalRead = new Attempt("final-read", null, "final read", System.nanoTime());
        FinalState state = new FinalState(new HashMap<>(), finalRead, new HashMap<>(), inDoubtBranches);
        if (inDoubtBranches.isEmpty()) {
            stores.parallelStream().map(store -> store.readRegisters(Keys.REGISTER_COUNT + options.coldRegisterCount))
                    .forEachOrdered(finalRead.readVersions::putAll);
            stores.forEach(store -> store.addFinalState(state));
            runSql("SELECT id FROM attempts").forEach(id ->
                    state.rowLocations().computeIfAbsent(id, key -> new TreeSet<>()).add(Attempt.POSTGRES_PARTICIPANT));
        }
        finalRead.setOutcome(Attempt.Outcome.COMMITTED, System.nanoTime());
        return state;
    }

    @Override
    public void close() throws IOException {
        closer.close();
    }
}
