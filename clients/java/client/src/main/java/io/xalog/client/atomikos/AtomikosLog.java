package io.xalog.client.atomikos;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.atomikos.icatch.config.Configuration;
import com.atomikos.icatch.provider.ConfigProperties;
import com.atomikos.recovery.LogReadException;
import com.atomikos.recovery.LogWriteException;
import com.atomikos.recovery.OltpLog;
import com.atomikos.recovery.PendingTransactionRecord;
import com.atomikos.recovery.TxState;
import com.atomikos.recovery.fs.InMemoryRepository;
import com.atomikos.recovery.fs.OltpLogImp;
import com.atomikos.recovery.fs.RecoveryLogImp;
import com.atomikos.recovery.fs.Repository;
import io.xalog.client.log.DecisionLog;
import io.xalog.client.log.RunHistory;
import io.xalog.client.log.TransactionRanges;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Atomikos's log, kept in a {@link DecisionLog}. Unlike Atomikos's own, it never drops a record because of its age. */
final class AtomikosLog extends RecoveryLogImp implements OltpLog {
    private static final String KEY_PREFIX = "transaction/";
    /** A transaction's ID ends with its sequence number: 13 digits of the time of its creation, and 5 of a counter. */
    private static final int NUMBER_DIGIT_COUNT = 18;
    private static final long NUMBERS_PER_MILLISECOND = 100_000;
    /** An ID does not name its run, so all runs share one series. */
    private static final String SERIES = "time";

    private final DecisionLog log;
    private final TransactionRanges ranges;
    /** The length tells booking-1 from booking-10. */
    private final Pattern transactionIdPattern = Pattern.compile(
            Pattern.quote(Configuration.getConfigProperties().getTmUniqueName()) + "\\d{" + NUMBER_DIGIT_COUNT + "}");
    private final OltpLogImp writer = new OltpLogImp();
    private final long maxTimeoutMillis = Configuration.getConfigProperties().getMaxTimeout();
    /** Writes share it. Recovery takes it exclusively, to see every decision that has passed its deadline's check. */
    private final ReadWriteLock scanLock = new ReentrantReadWriteLock();
    private volatile Consumer<String> refusalListener = transactionId -> { };

    private AtomikosLog(DecisionLog log) {
        this.log = log;
        ranges = new TransactionRanges(log);
        Repository repository = new LogRepository();
        setRepository(repository);
        writer.setRepository(repository);
    }

    static Path resolveLogFile() {
        ConfigProperties settings = Configuration.getConfigProperties();
        return DecisionLog.resolveFile(Path.of(settings.getLogBaseDir()), settings.getTmUniqueName());
    }

    static AtomikosLog openLog() {
        DecisionLog log = DecisionLog.openLog(resolveLogFile());
        try {
            RunHistory.importPreviousLog(log, AtomikosSettings.resolveFile(".id"), false, () -> readPreviousLog(log));
            return new AtomikosLog(log);
        } catch (IOException exception) {
            log.close();
            throw new UncheckedIOException(
                    "cannot import Atomikos's log into " + log.getPath() + ": " + exception, exception);
        }
    }

    /** It has the decisions of all earlier transactions only if it exists, and no later log has been lost. */
    private static Map<String, byte[]> readPreviousLog(DecisionLog log) throws IOException {
        Map<String, byte[]> records = new HashMap<>(encodeRecords(PreviousAtomikosLog.readRecords()));
        if (!PreviousAtomikosLog.listVersions().isEmpty() && !RunHistory.mayReplaceLostLog(log)) {
            TransactionRanges.addImportedRange(records, SERIES, System.currentTimeMillis() * NUMBERS_PER_MILLISECOND);
        }
        return records;
    }

    boolean hasOwnName(String transactionId) {
        return transactionIdPattern.matcher(transactionId).matches();
    }

    void addTransaction(String transactionId) {
        ranges.addTransaction(SERIES, parseSequenceNumber(transactionId));
    }

    void syncTransaction(String transactionId) throws IOException {
        ranges.syncTransaction(SERIES, parseSequenceNumber(transactionId));
    }

    boolean containsTransaction(String transactionId) {
        return hasOwnName(transactionId) && ranges.containsTransaction(SERIES, parseSequenceNumber(transactionId));
    }

    private static long parseSequenceNumber(String transactionId) {
        return Long.parseLong(transactionId.substring(transactionId.length() - NUMBER_DIGIT_COUNT));
    }

    /** Each of Atomikos's scans calls this before it visits the resources. */
    @Override
    public Collection<PendingTransactionRecord> getIndoubtTransactionRecords() throws LogReadException {
        GuardedRecoveryManager.installManager(this);
        return super.getIndoubtTransactionRecords();
    }

    DecisionLog getDecisionLog() {
        return log;
    }

    Set<String> listTransactionIds() {
        return log.listRecords(KEY_PREFIX).keySet();
    }

    /**
     * listener gets the ID of each transaction whose decision to commit was not written. Atomikos reports that as a
     * rollback, but sends none, and its recovery waits for max_timeout.
     */
    void setRefusalListener(Consumer<String> listener) {
        refusalListener = listener;
    }

    @Override
    public void write(PendingTransactionRecord record) throws LogWriteException {
        boolean isRootDecision = record.state == TxState.COMMITTING && record.superiorId == null;
        try {
            writeRecord(isRootDecision ? limitExpiry(record) : record);
        } catch (LogWriteException | IllegalArgumentException exception) {
            if (isRootDecision && log.findRecord(KEY_PREFIX + record.id) == null) {
                refusalListener.accept(record.id);
            }
            throw exception;
        }
    }

    private void writeRecord(PendingTransactionRecord record) throws LogWriteException {
        scanLock.readLock().lock();
        try {
            writer.write(record);
        } finally {
            scanLock.readLock().unlock();
        }
    }

    /**
     * Recovery rolls back a branch of any resource that it has listed for max_timeout, unless an expired record commits
     * it. Atomikos refuses to write an expired decision, but counts its expiry from the write, so that never happens.
     * No branch is older than its transaction, so an expiry that counts from the transaction's creation is safe.
     */
    private PendingTransactionRecord limitExpiry(PendingTransactionRecord record) {
        long creationMillis = parseSequenceNumber(record.id) / NUMBERS_PER_MILLISECOND;
        long expiryMillis = creationMillis + Math.min(record.expires - creationMillis, maxTimeoutMillis);
        return new PendingTransactionRecord(record.id, record.state, expiryMillis, record.recoveryDomainName);
    }

    @Override
    public void close() {
        log.close();
    }

    private static Map<String, byte[]> encodeRecords(Collection<PendingTransactionRecord> records) {
        return records.stream().collect(Collectors.toMap(
                record -> KEY_PREFIX + record.id, record -> record.toRecord().strip().getBytes(UTF_8)));
    }

    private static PendingTransactionRecord decodeRecord(byte[] value) {
        return PendingTransactionRecord.fromRecord(new String(value, UTF_8));
    }

    private final class LogRepository implements Repository {
        @Override
        public void put(String id, PendingTransactionRecord record) throws LogWriteException {
            try {
                if (record.state.isFinalState()) {
                    log.removeRecord(KEY_PREFIX + id);
                } else {
                    log.writeRecords(encodeRecords(List.of(record)));
                }
            } catch (IOException exception) {
                throw new LogWriteException(exception);
            }
        }

        @Override
        public PendingTransactionRecord get(String id) {
            byte[] value = log.findRecord(KEY_PREFIX + id);
            return value == null ? null : decodeRecord(value);
        }

        /** Includes the subtransactions of a committing transaction, by Atomikos's own rule. */
        @Override
        public Collection<PendingTransactionRecord> findAllCommittingCoordinatorLogEntries() {
            InMemoryRepository snapshot = new InMemoryRepository();
            snapshot.writeCheckpoint(getAllCoordinatorLogEntries());
            return snapshot.findAllCommittingCoordinatorLogEntries();
        }

        @Override
        public Collection<PendingTransactionRecord> getAllCoordinatorLogEntries() {
            scanLock.writeLock().lock();
            try {
                return log.listRecords(KEY_PREFIX).values().stream().map(AtomikosLog::decodeRecord).toList();
            } finally {
                scanLock.writeLock().unlock();
            }
        }

        @Override
        public void writeCheckpoint(Collection<PendingTransactionRecord> records) {
            throw new UnsupportedOperationException("the decision log writes its own checkpoints");
        }

        @Override
        public void init() {
        }

        @Override
        public void close() {
        }
    }
}
