package io.xalog.testing;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** A real PostgreSQL server on a new cluster, with prepared transactions enabled. */
public final class PostgresServer implements AutoCloseable {
    private static final Path DEBIAN_ROOT = Path.of("/usr/lib/postgresql");
    /** PostgreSQL refuses to run as root. */
    private static final boolean IS_ROOT = "root".equals(System.getProperty("user.name"));
    private static final String ACCOUNT = "daemon";

    private final int port = Ports.findFreePort();
    private final ChildProcess process;

    /** Each setting has the form name=value. Under root, directory and its parent become world-traversable. */
    public PostgresServer(Path directory, String... settings) throws Exception {
        Path dataDirectory = Files.createDirectories(directory.toAbsolutePath().resolve("data"));
        if (IS_ROOT) {
            for (Path path : List.of(dataDirectory.getParent(), dataDirectory.getParent().getParent())) {
                Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwxr-xr-x"));
            }
            Files.setOwner(dataDirectory,
                    dataDirectory.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName(ACCOUNT));
        }
        Path logFile = dataDirectory.resolveSibling("postgres.log");
        ChildProcess.runCommand(buildCommand("initdb", "-D", dataDirectory.toString(), "--username=xalog",
                "--auth=trust", "--locale=C", "--no-sync"), logFile);
        List<String> command = buildCommand("postgres", "-D", dataDirectory.toString(), "-p", Integer.toString(port),
                "--listen_addresses=127.0.0.1", "--unix_socket_directories=", "--max_prepared_transactions=100");
        Stream.of(settings).forEach(setting -> command.add("--" + setting));
        process = new ChildProcess(command, logFile);
        Polling.waitUntil("PostgreSQL accepts connections", () -> {
            process.checkIsAlive();
            return Files.readString(logFile).contains("ready to accept connections");
        });
    }

    /** The POSTGRES_BIN_DIRECTORY variable, or else the newest version that Debian's package installed. */
    private static Path getBinaryDirectory() throws IOException {
        String configuredDirectory = System.getenv("POSTGRES_BIN_DIRECTORY");
        if (configuredDirectory != null) {
            return Path.of(configuredDirectory);
        }
        try (Stream<Path> versions = Files.isDirectory(DEBIAN_ROOT) ? Files.list(DEBIAN_ROOT) : Stream.of()) {
            return versions.map(version -> version.resolve("bin"))
                    .filter(directory -> Files.exists(directory.resolve("initdb")))
                    .max(Comparator.naturalOrder())
                    .orElseThrow(() -> new IOException("install postgresql, or set POSTGRES_BIN_DIRECTORY"));
        }
    }

    private static List<String> buildCommand(String program, String... arguments) throws IOException {
        List<String> command = new ArrayList<>();
        if (IS_ROOT) {
            command.addAll(List.of("setpriv", "--reuid=" + ACCOUNT, "--regid=" + ACCOUNT, "--clear-groups"));
        }
        command.add(getBinaryDirectory().resolve(program).toString());
        command.addAll(List.of(arguments));
        return command;
    }

    public String getJdbcUrl() {
        return "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=xalog&sslmode=disable";
    }

    /** An immediate shutdown, which unlike SIGKILL waits for the backends and frees the shared memory. */
    @Override
    public void close() {
        try {
            process.sendSignal("QUIT");
            process.getHandle().onExit().join();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        } finally {
            process.close();
        }
    }
}
