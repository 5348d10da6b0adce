package io.xalog.testing;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;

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
    private final List<PostgresServer> standbys = new ArrayList<>();
    /** Null without TLS. */
    private final Certificates certificates;
    private final List<String> settings;
    private final Path dataDirectory;
    private final ChildProcess process;

    /** Each setting has the form name=value. Under root, directory and its parent become world-traversable. */
    public PostgresServer(Path directory, String... settings) throws Exception {
        this(directory, null, List.of(settings));
    }

    /** Unless certificates is null, every connection needs mutual TLS. */
    public PostgresServer(Path directory, Certificates certificates, List<String> settings) throws Exception {
        this(directory, certificates, settings, null);
    }

    /** primary is null unless this server is its standby. */
    private PostgresServer(Path directory, Certificates certificates, List<String> settings, PostgresServer primary)
            throws Exception {
        this.certificates = certificates;
        this.settings = settings;
        dataDirectory = Files.createDirectories(directory.toAbsolutePath().resolve("data"));
        if (IS_ROOT) {
            for (Path path : List.of(dataDirectory.getParent(), dataDirectory.getParent().getParent())) {
                Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwxr-xr-x"));
            }
        }
        setOwner(Files.setPosixFilePermissions(dataDirectory, PosixFilePermissions.fromString("rwx------")));
        Path logFile = dataDirectory.resolveSibling("postgres.log");
        if (primary == null) {
            createCluster(logFile);
        } else {
            ChildProcess.runCommand(buildCommand("pg_basebackup", "-D", dataDirectory.toString(), "--no-sync",
                    "--checkpoint=fast", "--write-recovery-conf", "--create-slot", "--slot=standby" + port,
                    "--dbname=" + primary.buildConnectionString()), logFile);
        }
        List<String> command = buildCommand("postgres", "-D", dataDirectory.toString(), "-p", Integer.toString(port),
                "--listen_addresses=127.0.0.1", "--unix_socket_directories=", "--max_prepared_transactions=100");
        settings.forEach(setting -> command.add("--" + setting));
        process = new ChildProcess(command, logFile);
        Polling.waitUntil("PostgreSQL accepts connections", () -> {
            process.checkIsAlive();
            return Files.readString(logFile).contains("ready to accept");
        });
    }

    private static void setOwner(Path path) throws IOException {
        if (IS_ROOT) {
            Files.setOwner(path, path.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName(ACCOUNT));
        }
    }

    private void createCluster(Path logFile) throws IOException {
        ChildProcess.runCommand(buildCommand("initdb", "-D", dataDirectory.toString(), "--username=xalog",
                "--auth=trust", "--locale=C", "--no-sync"), logFile);
        if (certificates != null) {
            setOwner(Files.copy(certificates.getCertificateFile(), dataDirectory.resolve("server.crt")));
            setOwner(Files.copy(certificates.getKeyFile(), dataDirectory.resolve("server.key"), COPY_ATTRIBUTES));
            setOwner(Files.copy(certificates.getCaFile(), dataDirectory.resolve("ca.crt")));
            Files.writeString(dataDirectory.resolve("postgresql.auto.conf"), "ssl=on\nssl_ca_file='ca.crt'\n");
            Files.writeString(dataDirectory.resolve("pg_hba.conf"), "hostssl all,replication all 127.0.0.1/32 cert\n");
        }
    }

    /** In the format of libpq. */
    private String buildConnectionString() {
        String tlsParameters = " sslmode=verify-full sslrootcert='%1$s/ca.crt' sslcert='%1$s/server.crt'"
                + " sslkey='%1$s/server.key'";
        return "host=127.0.0.1 user=xalog port=" + port
                + (certificates == null ? "" : tlsParameters.formatted(dataDirectory));
    }

    /** Starts a streaming standby with the same settings, which closes with this server. */
    public void addStandby(Path directory) throws Exception {
        standbys.add(new PostgresServer(directory, certificates, settings, this));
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
        return "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=xalog&sslmode="
                + (certificates == null ? "disable" : "verify-full&sslrootcert=" + certificates.getCaFile() + "&sslkey="
                        + certificates.getKeyStoreFile() + "&sslpassword=" + Certificates.KEY_STORE_PASSWORD);
    }

    /** An immediate shutdown, which unlike SIGKILL waits for the backends and frees the shared memory. */
    @Override
    public void close() {
        try {
            process.sendSignal("QUIT");
            process.waitForExit();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        } finally {
            process.close();
            standbys.forEach(PostgresServer::close);
        }
    }
}
