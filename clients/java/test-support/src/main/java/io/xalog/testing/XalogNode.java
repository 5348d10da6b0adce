package io.xalog.testing;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A real {@code xalog serve} process on a new store. It keeps its port across restarts. */
public final class XalogNode implements AutoCloseable {
    private final Path directory;
    private final List<String> serveArguments;
    private final String endpoint;
    private ChildProcess process;

    public XalogNode(Path directory, String... serveArguments) throws IOException {
        this(directory, allocateEndpoint(), true, List.of(serveArguments));
    }

    XalogNode(Path directory, String endpoint, boolean createsStore, List<String> serveArguments) throws IOException {
        this.directory = directory.toAbsolutePath();
        this.serveArguments = serveArguments;
        this.endpoint = endpoint;
        if (createsStore) {
            createStore();
        }
        start();
    }

    static String allocateEndpoint() throws IOException {
        return "127.0.0.1:" + Ports.findFreePort();
    }

    /** The XALOG_BINARY variable, or else the debug build in a test and the release build in the benchmark. */
    public static String getBinary() throws IOException {
        String defaultPath = System.getProperty("xalog.defaultBinary", "target/release/xalog");
        Path binary = Path.of(System.getenv().getOrDefault("XALOG_BINARY", defaultPath)).toAbsolutePath();
        if (!Files.isExecutable(binary)) {
            throw new IOException(binary.normalize() + " is not an executable: build it, or set XALOG_BINARY");
        }
        return binary.toString();
    }

    public String getEndpoint() {
        return endpoint;
    }

    public Path getDataDirectory() {
        return directory.resolve("data");
    }

    public ChildProcess getProcess() {
        return process;
    }

    public void createStore() throws IOException {
        runCommand("init", "--data-directory", getDataDirectory().toString());
    }

    public void start() throws IOException {
        List<String> command = new ArrayList<>(
                List.of(getBinary(), "serve", "--data-directory", getDataDirectory().toString(), "--listen", endpoint));
        command.add("--allow-unsafe-file-system");
        command.addAll(serveArguments);
        process = new ChildProcess(command, getLogFile());
        process.readUntil("listening on ");
    }

    /** Sends SIGKILL. */
    public void kill() {
        process.close();
    }

    public void restart() throws IOException {
        kill();
        start();
    }

    /** Makes an operator's decision, "commit" or "rollback", with the command line. */
    public void decideHeuristically(String decision, String xid) throws IOException {
        runCommand(decision, "--endpoint", endpoint, "--reason", "test", xid);
    }

    /** Runs the cleaner, and returns the number of segments that it has cleaned. */
    public int cleanLog() throws IOException {
        return Integer.parseInt(runCommand("clean", "--endpoint", endpoint).split("segments cleaned: |;")[1]);
    }

    /** Replaces the store by a new backup of it, and accepts the loss of whatever might have followed that. */
    public void restoreWithAcceptedLoss() throws IOException {
        String backup = directory.resolve("backup").toString();
        runCommand("backup", "--endpoint", endpoint, "--backup-directory", backup);
        kill();
        Files.move(getDataDirectory(), directory.resolve("lost-data"));
        runCommand("restore", "--backup-directory", backup, "--data-directory", getDataDirectory().toString());
        acceptDataLoss();
    }

    /** Restarts the node. */
    public void acceptDataLoss() throws IOException {
        kill();
        runCommand("accept-data-loss", "--data-directory", getDataDirectory().toString());
        start();
    }

    /** Returns the standard output of xalog with these arguments. */
    String runCommand(String... arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(arguments));
        command.add(0, getBinary());
        return ChildProcess.runCommand(command, getLogFile());
    }

    private Path getLogFile() {
        return directory.resolve("node.log");
    }

    @Override
    public void close() {
        kill();
    }
}
