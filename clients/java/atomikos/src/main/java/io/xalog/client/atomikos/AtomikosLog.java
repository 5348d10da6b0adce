package io.xalog.client.atomikos;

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
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Atomikos's log, kept in a {@link DecisionLog}. Unlike Atomikos's own, it never drops a record because of its age. */
final class AtomikosLog extends RecoveryLogImp implements OltpLog {
    private static final String KEY_PREFIX = "transaction/";
    /** Outlasts the delivery of an imported decision, so that the next start does not import it again. */
    private static final String IMPORTED_KEY_PREFIX = "imported-transaction/";
    /** The series of Atomikos's own IDs, and that of the generated ones. */
    private static final String TIME_SERIES = "time";
    private static final String GENERATED_SERIES = "generated";

    private final DecisionLog log;
    private final TransactionRanges ranges;
    private final String managerName = Configuration.getConfigProperties().getTmUniqueName();
    private final Predicate<String> ownIdFilter = createOwnIdFilter();
    private final OltpLogImp writer = new OltpLogImp();
    private final CoordinatorObserver observer = new CoordinatorObserver(this);
    private final GuardedRecoveryManager otherResourcesManager = new GuardedRecoveryManager(this);
    private final Set<String> earlierTransactionIds;
    /** By transaction ID. */
    private final Map<String, Set<String>> deliveredResourceNames = new ConcurrentHashMap<>();
    /** Writes share it. Recovery takes it exclusively before a rollback, so that no commit is being written. */
    private final ReadWriteLock decisionLock = new ReentrantReadWriteLock();
    /** The transactions of which recovery has rolled back a branch. Guarded by decisionLock. */
    private final Set<String> excludedTransactionIds = new HashSet<>();
    private volatile boolean isClosed;

    private AtomikosLog(DecisionLog log) {
        this.log = log;
        ranges = new TransactionRanges(log);
        earlierTransactionIds = log.listRecords(KEY_PREFIX).keySet();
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
        if (log.isDiskless()) {
            return new AtomikosLog(log);
        }
        try {
            boolean hasDecision = hasDecisionToImport(log);
            if (hasDecision) {
                AtomikosSettings.checkPreviousResourceNames();
            }
            RunHistory.importPreviousLog(
                    log, AtomikosSettings.resolveFile(".id"), hasDecision, AtomikosLog::readPreviousLog);
            return new AtomikosLog(log);
        } catch (IOException exception) {
            log.close();
            throw new UncheckedIOException(
                    "cannot import Atomikos's log into " + log.getPath() + ": " + exception, exception);
        } catch (IllegalStateException refusal) {
            log.close();
            throw refusal;
        }
    }

    /**
     * A downgrade can add decisions to the previous log without leaving an ID file. This takes no lock, because an
     * application with another name may be using those files.
     */
    private static boolean hasDecisionToImport(DecisionLog log) throws IOException {
        Predicate<String> isOwnId = createOwnIdFilter();
        return PreviousAtomikosLog.selectDecisions(PreviousAtomikosLog.readRecords()).stream()
                .filter(record -> isOwnId.test(record.id))
                .anyMatch(record -> !Arrays.equals(log.findRecord(IMPORTED_KEY_PREFIX + record.id),
                        new AtomikosRecord(record, null).encodeRecord()));
    }

    private static Map<String, byte[]> readPreviousLog() throws IOException {
        Map<String, byte[]> records = new HashMap<>();
        for (PendingTransactionRecord record
                : PreviousAtomikosLog.selectDecisions(PreviousAtomikosLog.readRecordsExclusively())) {
            byte[] value = new AtomikosRecord(record, null).encodeRecord();
            records.put(KEY_PREFIX + record.id, value);
            records.put(IMPORTED_KEY_PREFIX + record.id, value);
        }
        return records;
    }

    /** The length tells booking-1 from booking-10. */
    private static Predicate<String> createOwnIdFilter() {
        String quotedName = Pattern.quote(Configuration.getConfigProperties().getTmUniqueName());
        return Pattern.compile(quotedName + "\\d{" + TransactionIdGenerator.DIGIT_COUNT + "}").asMatchPredicate();
    }

    boolean hasOwnName(String transactionId) {
        return ownIdFilter.test(transactionId);
    }

    void addTransaction(String transactionId) {
        long number = TransactionIdGenerator.parseNumber(transactionId);
        ranges.addTransaction(getSeries(number), number);
    }

    void syncTransaction(String transactionId) throws IOException {
        long number = TransactionIdGenerator.parseNumber(transactionId);
        ranges.syncTransaction(getSeries(number), number);
    }

    boolean containsTransaction(String transactionId) {
        if (!hasOwnName(transactionId)) {
            return false;
        }
        long number = TransactionIdGenerator.parseNumber(transactionId);
        return ranges.containsTransaction(getSeries(number), number);
    }

    private static String getSeries(long number) {
        return number < TransactionIdGenerator.MIN_NUMBER ? TIME_SERIES : GENERATED_SERIES;
    }

    /** Each of Atomikos's scans calls this before it visits the resources. */
    @Override
    public Collection<PendingTransactionRecord> getIndoubtTransactionRecords() throws LogReadException {
        otherResourcesManager.installManager();
        return super.getIndoubtTransactionRecords();
    }

    DecisionLog getDecisionLog() {
        return log;
    }

    CoordinatorObserver getObserver() {
        return observer;
    }

    boolean wasLoggedEarlier(String transactionId) {
        return earlierTransactionIds.contains(transactionId);
    }

    /** An earlier run's records have no thread to wait for, whatever the clock says. */
    @Override
    public Collection<PendingTransactionRecord> getExpiredPendingCommittingTransactionRecordsAt(long timeMillis)
            throws LogReadException {
        return PendingTransactionRecord.collectLineages(
                record -> record.state == TxState.COMMITTING && record.isLocalRoot(managerName)
                        && (record.expires < timeMillis || wasLoggedEarlier(record.id)),
                super.getExpiredPendingCommittingTransactionRecordsAt(Long.MAX_VALUE));
    }

    /**
     * Requires that the node has no prepared branch of these committing transactions any more. Another resource's
     * listing proves nothing: a PostgreSQL standby lists its prepared branches only after its promotion.
     */
    void recordDelivery(Collection<PendingTransactionRecord> records, String nodeResourceName) {
        for (PendingTransactionRecord record : records) {
            deliveredResourceNames.computeIfAbsent(record.id, id -> ConcurrentHashMap.newKeySet())
                    .add(nodeResourceName);
        }
    }

    /**
     * Atomikos calls this once the registered resources list no branch. A commit is deleted only if all its resources
     * are nodes that have it. Any other stays for ever, unless its first commit calls succeed.
     */
    @Override
    public void forgetTransactionRecords(Collection<PendingTransactionRecord> records) {
        Collection<PendingTransactionRecord> keptRecords = PendingTransactionRecord.collectLineages(
                record -> record.state == TxState.COMMITTING && !isDelivered(record.id), records);
        super.forgetTransactionRecords(records.stream().filter(record -> !keptRecords.contains(record)).toList());
        deliveredResourceNames.keySet().removeIf(id -> log.findRecord(KEY_PREFIX + id) == null);
        // This call is the last step of each scan, also of one that has failed.
        otherResourcesManager.recoverSkippedResources();
    }

    private boolean isDelivered(String transactionId) {
        List<String> names = findResourceNames(transactionId);
        return names != null && deliveredResourceNames.getOrDefault(transactionId, Set.of()).containsAll(names);
    }

    boolean hasRecords() {
        return !log.listRecords(KEY_PREFIX).isEmpty();
    }

    private List<String> findResourceNames(String transactionId) {
        byte[] value = log.findRecord(KEY_PREFIX + transactionId);
        return value == null ? null : AtomikosRecord.decodeRecord(value).resourceNames();
    }

    /**
     * Returns false if the transaction has a logged commit. Otherwise it will never get one. Atomikos relies on the
     * wall clock for both: it rolls back a branch that it has listed for max_timeout, unless its record has expired.
     */
    boolean tryExcludeCommit(String transactionId) throws LogReadException {
        decisionLock.writeLock().lock();
        try {
            if (super.getExpiredPendingCommittingTransactionRecordsAt(Long.MAX_VALUE).stream()
                    .anyMatch(record -> record.id.equals(transactionId))) {
                return false;
            }
            excludedTransactionIds.add(transactionId);
            return true;
        } finally {
            decisionLock.writeLock().unlock();
        }
    }

    /** Atomikos reports a decision that is not written as a rollback, but sends none. */
    @Override
    public void write(PendingTransactionRecord record) throws LogWriteException {
        try {
            writeRecord(record);
        } catch (LogWriteException | IllegalArgumentException exception) {
            if (record.state == TxState.COMMITTING && record.superiorId == null
                    && log.findRecord(KEY_PREFIX + record.id) == null) {
                observer.rollBackParticipants(record.id);
            }
            throw exception;
        }
    }

    private void writeRecord(PendingTransactionRecord record) throws LogWriteException {
        decisionLock.readLock().lock();
        try {
            if (!record.state.isFinalState() && excludedTransactionIds.contains(record.id)) {
                throw new IllegalArgumentException("recovery has rolled back a branch of transaction " + record.id);
            }
            writer.write(record);
        } finally {
            decisionLock.readLock().unlock();
        }
    }

    boolean isClosed() {
        return isClosed;
    }

    @Override
    public void close() {
        isClosed = true;
        log.close();
    }

    private final class LogRepository implements Repository {
        @Override
        public void put(String id, PendingTransactionRecord record) throws LogWriteException {
            try {
                if (record.state.isFinalState()) {
                    if (!observer.hasUnconfirmedCommit(id)) {
                        log.removeRecord(KEY_PREFIX + id);
                    }
                } else if (record.superiorId != null || !observer.hasDelegatedDecision(id)) {
                    List<String> names = observer.findResourceNames(id);
                    AtomikosRecord value = new AtomikosRecord(record, names == null ? findResourceNames(id) : names);
                    log.writeRecords(Map.of(KEY_PREFIX + id, value.encodeRecord()));
                }
            } catch (IOException exception) {
                throw new LogWriteException(exception);
            }
        }

        @Override
        public PendingTransactionRecord get(String id) {
            byte[] value = log.findRecord(KEY_PREFIX + id);
            return value == null ? null : AtomikosRecord.decodeRecord(value).record();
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
            return log.listRecords(KEY_PREFIX).values().stream()
                    .map(value -> AtomikosRecord.decodeRecord(value).record())
                    .toList();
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
