package io.xalog.benchmark;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.xalog.client.KeyValueReader;
import io.xalog.testing.Polling;
import io.xalog.testing.PostgresServer;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import javax.sql.XAConnection;
import javax.transaction.xa.XAResource;
import org.postgresql.PGConnection;
import org.postgresql.copy.PGCopyOutputStream;
import org.postgresql.xa.PGXADataSource;

/**
 * Four round trips a branch: the driver's BEGIN, the pipelined prepared statements, PREPARE TRANSACTION and COMMIT
 * PREPARED. Reading the rows first adds one.
 */
final class PostgresStore implements SessionStore {
    /** The private memory of a backend process, which --server-memory excludes. */
    static final int CONNECTION_MEBIBYTES = 3;
    /** The signature of the binary format, no flags and no extension. */
    private static final byte[] COPY_HEADER = "PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0".getBytes(ISO_8859_1);
    private static final int STANDBY_COUNT = 2;
    private static final String LOCK_NOT_AVAILABLE = "55P03";
    private static final String SELECT = "SELECT balance, payload FROM kv WHERE key = ? FOR UPDATE;";
    private static final String ADD_TO_BALANCE = "UPDATE kv SET balance = balance + ? WHERE key = ?;";
    private static final String SET_BALANCE = "UPDATE kv SET balance = ? WHERE key = ?;";
    private static final String TAKE_SLOT = ";UPDATE kv SET balance = balance - 1 WHERE key = ? AND balance > 0";
    private static final String INSERT = "INSERT INTO kv VALUES (?, ?, ?)";

    private final PGXADataSource dataSource = new PGXADataSource();
    private final Connection connection;
    private final boolean readsRows;

    PostgresStore(String url, boolean readsRows) throws SQLException {
        this.readsRows = readsRows;
        dataSource.setUrl(url);
        connection = DriverManager.getConnection(url);
        // This connection writes only the preload, which precedes the standbys.
        executeSql("SET synchronous_commit = local");
    }

    static List<String> listServerSettings(Settings settings) {
        int connectionCount = settings.jvmCount * settings.threadCount;
        List<String> serverSettings = new ArrayList<>(List.of(
                "max_connections=" + (connectionCount + 10), "max_prepared_transactions=" + connectionCount,
                "lock_timeout=" + LOCK_TIMEOUT.toMillis(), "shared_buffers=2GB", "wal_buffers=64MB", "min_wal_size=2GB",
                "max_wal_size=16GB", "checkpoint_timeout=15min", "jit=off", "fsync=on", "synchronous_commit=on",
                "synchronous_standby_names=" + (settings.usesGroups ? "ANY 1 (*)" : "")));
        if (settings.serverMemoryMebibytes > 0) {
            serverSettings.add("shared_buffers=" + settings.serverMemoryMebibytes / 4 + "MB");
            // -1 sizes it from shared_buffers.
            serverSettings.add("wal_buffers=-1");
        }
        serverSettings.addAll(settings.postgresSettings);
        return serverSettings;
    }

    /** Returns once both count for the quorum. Their directories are beside primaryDirectory. */
    static void addStandbys(PostgresServer primary, Path primaryDirectory) throws Exception {
        for (int index = 0; index < STANDBY_COUNT; index++) {
            primary.addStandby(Path.of(primaryDirectory + "-standby" + index));
        }
        try (Connection connection = DriverManager.getConnection(primary.getJdbcUrl())) {
            PreparedStatement query = connection.prepareStatement(
                    "SELECT FROM pg_stat_replication WHERE sync_state = 'quorum' HAVING count(*) = " + STANDBY_COUNT);
            Polling.waitUntil("both standbys are synchronous", () -> query.executeQuery().next());
        }
    }

    /** Locks the rows in the order of their accounts. */
    private static long[] readBalances(PreparedStatement query, BranchWork work) throws SQLException {
        query.setBytes(1, BranchWork.createAccountKey(work.firstAccount()));
        query.setBytes(2, BranchWork.createAccountKey(work.secondAccount()));
        query.execute();
        long[] balances = new long[2];
        for (int index = 0; index < balances.length; index++) {
            ResultSet row = query.getResultSet();
            row.next();
            balances[index] = row.getLong(1);
            query.getMoreResults();
        }
        return balances;
    }

    private static void setRow(PreparedStatement statement, int firstIndex, byte[] key, byte[] value)
            throws SQLException {
        statement.setBytes(firstIndex, key);
        statement.setLong(firstIndex + 1, ByteBuffer.wrap(value).getLong());
        statement.setBytes(firstIndex + 2, Arrays.copyOfRange(value, Long.BYTES, value.length));
    }

    @Override
    public Session openSession() throws SQLException {
        XAConnection xaConnection = dataSource.getXAConnection();
        Connection branchConnection = xaConnection.getConnection();
        PreparedStatement query = branchConnection.prepareStatement(SELECT.repeat(2));
        String writes = (readsRows ? SET_BALANCE : ADD_TO_BALANCE).repeat(2) + INSERT;
        PreparedStatement plainStatement = branchConnection.prepareStatement(writes);
        PreparedStatement slotStatement = branchConnection.prepareStatement(writes + TAKE_SLOT);
        slotStatement.setBytes(8, BranchWork.SAILING_KEY);
        return new Session() {
            @Override
            public XAResource getXAResource() throws SQLException {
                return xaConnection.getXAResource();
            }

            @Override
            public boolean runBranch(BranchWork work) throws SQLException {
                PreparedStatement statement = work.takesSlot() ? slotStatement : plainStatement;
                statement.setBytes(2, BranchWork.createAccountKey(work.firstAccount()));
                statement.setBytes(4, BranchWork.createAccountKey(work.secondAccount()));
                setRow(statement, 5, work.createBookingKey(), work.createBookingValue());
                try {
                    long[] balances = readsRows ? readBalances(query, work) : new long[2];
                    statement.setLong(1, balances[0] - work.amount());
                    statement.setLong(3, balances[1] + work.amount());
                    statement.execute();
                    return true;
                } catch (SQLException exception) {
                    if (!LOCK_NOT_AVAILABLE.equals(exception.getSQLState())) {
                        throw exception;
                    }
                    return false;
                }
            }
        };
    }

    private void executeSql(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    @Override
    public void createSchema() throws SQLException {
        // The free space lets an update stay in its page, which leaves the index unchanged.
        executeSql("CREATE TABLE kv (key bytea, balance bigint, payload bytea) WITH (fillfactor = 90)");
    }

    /** Replaces all rows. FREEZE needs the TRUNCATE, and spares VACUUM a second write of every page. */
    @Override
    public void insertRows(Iterable<KeyValueReader.Row> rows) throws SQLException, IOException {
        executeSql("BEGIN; TRUNCATE kv");
        try (DataOutputStream output = new DataOutputStream(new PGCopyOutputStream(
                connection.unwrap(PGConnection.class), "COPY kv FROM STDIN (FORMAT binary, FREEZE)"))) {
            output.write(COPY_HEADER);
            for (KeyValueReader.Row row : rows) {
                output.writeShort(3);
                writeField(output, row.key(), 0, row.key().length);
                writeField(output, row.value(), 0, Long.BYTES);
                writeField(output, row.value(), Long.BYTES, row.value().length - Long.BYTES);
            }
            output.writeShort(-1);
        }
        executeSql("COMMIT");
    }

    private static void writeField(DataOutputStream output, byte[] bytes, int offset, int length) throws IOException {
        output.writeInt(length);
        output.write(bytes, offset, length);
    }

    /** The checkpoint also recycles the preload's WAL segments, as in steady state. */
    @Override
    public void finishPreload() throws SQLException {
        executeSql("ALTER TABLE kv ADD PRIMARY KEY (key)");
        executeSql("VACUUM ANALYZE kv");
        executeSql("CHECKPOINT");
    }

    @Override
    public void scanRows(BiConsumer<byte[], byte[]> visitor) throws SQLException {
        connection.setAutoCommit(false);
        try (PreparedStatement statement =
                connection.prepareStatement("SELECT key, int8send(balance) || payload FROM kv")) {
            statement.setFetchSize(10_000);
            ResultSet result = statement.executeQuery();
            while (result.next()) {
                visitor.accept(result.getBytes(1), result.getBytes(2));
            }
        }
        connection.setAutoCommit(true);
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
