package io.xalog.benchmark;

import com.sleepycat.je.CheckpointConfig;
import com.sleepycat.je.Cursor;
import com.sleepycat.je.Database;
import com.sleepycat.je.DatabaseConfig;
import com.sleepycat.je.DatabaseEntry;
import com.sleepycat.je.EnvironmentConfig;
import com.sleepycat.je.LockConflictException;
import com.sleepycat.je.LockMode;
import com.sleepycat.je.OperationStatus;
import com.sleepycat.je.Transaction;
import com.sleepycat.je.XAEnvironment;
import io.xalog.client.KeyValueReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import javax.transaction.xa.XAResource;

/** Berkeley DB JE, embedded: no round trips. Its XA prepare and commit each sync its log, in groups. */
final class JeStore implements SessionStore, SessionStore.Session {
    private final XAEnvironment environment;
    private final Database database;

    JeStore(Path directory) throws IOException {
        EnvironmentConfig config = new EnvironmentConfig().setAllowCreate(true).setTransactional(true);
        config.setSharedCache(true).setLockTimeout(LOCK_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        // The defaults of these suit a small single-threaded application.
        config.setConfigParam(EnvironmentConfig.LOCK_N_LOCK_TABLES, "97")
                .setConfigParam(EnvironmentConfig.LOG_FILE_MAX, Integer.toString(1 << 30))
                .setConfigParam(EnvironmentConfig.CHECKPOINTER_BYTES_INTERVAL, Integer.toString(1 << 30))
                .setConfigParam(EnvironmentConfig.FREE_DISK, "0");
        environment = new XAEnvironment(Files.createDirectories(directory).toFile(), config);
        DatabaseConfig databaseConfig = new DatabaseConfig().setAllowCreate(true).setTransactional(true);
        database = environment.openDatabase(null, "kv", databaseConfig);
    }

    @Override
    public Session openSession() {
        return this;
    }

    @Override
    public XAResource getXAResource() {
        return environment;
    }

    /** A null transaction means the XA branch that is associated with this thread. */
    @Override
    public boolean runBranch(BranchWork work) {
        try (Cursor cursor = database.openCursor(null, null)) {
            addToBalance(cursor, BranchWork.createAccountKey(work.firstAccount()), -work.amount());
            addToBalance(cursor, BranchWork.createAccountKey(work.secondAccount()), work.amount());
            cursor.put(new DatabaseEntry(work.createBookingKey()), new DatabaseEntry(work.createBookingValue()));
            if (work.takesSlot()) {
                addToBalance(cursor, BranchWork.SAILING_KEY, -1);
            }
            return true;
        } catch (LockConflictException exception) {
            return false;
        }
    }

    private static void addToBalance(Cursor cursor, byte[] key, long delta) {
        DatabaseEntry value = new DatabaseEntry();
        cursor.getSearchKey(new DatabaseEntry(key), value, LockMode.RMW);
        ByteBuffer bytes = ByteBuffer.wrap(value.getData());
        bytes.putLong(0, bytes.getLong(0) + delta);
        cursor.putCurrent(value);
    }

    @Override
    public void createSchema() {
    }

    @Override
    public void insertRows(Iterable<KeyValueReader.Row> rows) {
        Transaction transaction = environment.beginTransaction(null, null);
        rows.forEach(row -> database.put(transaction, new DatabaseEntry(row.key()), new DatabaseEntry(row.value())));
        transaction.commit();
    }

    @Override
    public void finishPreload() {
        environment.checkpoint(new CheckpointConfig().setForce(true));
    }

    @Override
    public void scanRows(BiConsumer<byte[], byte[]> visitor) {
        DatabaseEntry key = new DatabaseEntry();
        DatabaseEntry value = new DatabaseEntry();
        try (Cursor cursor = database.openCursor(null, null)) {
            while (cursor.getNext(key, value, LockMode.DEFAULT) == OperationStatus.SUCCESS) {
                visitor.accept(key.getData(), value.getData());
            }
        }
    }

    @Override
    public void close() {
        database.close();
        environment.close();
    }
}
