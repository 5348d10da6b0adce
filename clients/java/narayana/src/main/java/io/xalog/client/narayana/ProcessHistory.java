package io.xalog.client.narayana;

import com.arjuna.ats.arjuna.common.Uid;
import com.arjuna.ats.arjuna.coordinator.TxControl;
import com.arjuna.ats.internal.jta.utils.XAUtils;
import com.arjuna.ats.jta.recovery.XAResourceOrphanFilter;
import com.arjuna.ats.jta.xa.XATxConverter;
import com.arjuna.ats.jta.xa.XidImple;
import io.xalog.client.log.DecisionLog;
import io.xalog.client.log.TransactionRanges;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Map;
import javax.transaction.xa.Xid;

/**
 * Keeps Narayana from rolling back a branch whose transaction this log has not seen begin, because its decision is in
 * a log that is lost, newer or another JVM's. A database's branch has no coordinator context, but its XID has a Uid.
 */
final class ProcessHistory implements XAResourceOrphanFilter {
    private static final System.Logger LOGGER = System.getLogger(ProcessHistory.class.getName());
    private static final String IMPORT_KEY = "import-time";
    private static final String LAST_WRITE_KEY = "imported-write-time";
    /**
     * Marks the Uids of processes that use this log, so that no import claims them, whatever its times. Narayana's
     * counter starts at 0 and wraps at 2^30. An earlier release's process reaches the mark only after a long run.
     */
    private static final int FIRST_MARKED_COUNTER = 1 << 29;

    /** process includes the time, because the process ID is a port, which a later process can have too. */
    private record UidFields(String process, long unixSeconds, long counter) {
        /**
         * A Uid has two fields of the host's address, the process ID, a time and a counter, all in hexadecimal. The
         * time is that of the process's start, and advances whenever the counter wraps.
         */
        static UidFields parseUid(Uid uid) {
            String text = uid.stringForm();
            String[] fields = text.split(":");
            return new UidFields(text.substring(0, text.lastIndexOf(':')),
                    Long.parseLong(fields[3], 16), Long.parseLong(fields[4], 16));
        }
    }

    private final DecisionLog log;
    private final NarayanaFields narayanaFields;
    private final TransactionRanges ranges;

    /** Records the current process, so that no import stands for it. */
    ProcessHistory(DecisionLog log, NarayanaFields narayanaFields) throws IOException {
        this.log = log;
        this.narayanaFields = narayanaFields;
        narayanaFields.raiseUidCounter(FIRST_MARKED_COUNTER);
        ranges = new TransactionRanges(log);
        syncTransaction(new Uid());
    }

    /** An imported store does not list its processes, so it stands for those that started early enough. */
    static void addImportRecords(Map<String, byte[]> records, long lastWriteSeconds) {
        long nowSeconds = Instant.now().getEpochSecond();
        records.put(IMPORT_KEY, ByteBuffer.allocate(Long.BYTES).putLong(nowSeconds).array());
        records.put(LAST_WRITE_KEY,
                ByteBuffer.allocate(Long.BYTES).putLong(Math.min(lastWriteSeconds, nowSeconds)).array());
    }

    void addTransaction(Uid uid) {
        UidFields fields = UidFields.parseUid(uid);
        ranges.addTransaction(fields.process(), fields.counter());
        if (fields.counter() < FIRST_MARKED_COUNTER) {
            // The counter has wrapped.
            narayanaFields.raiseUidCounter(FIRST_MARKED_COUNTER);
        }
    }

    void syncTransaction(Uid uid) throws IOException {
        UidFields fields = UidFields.parseUid(uid);
        ranges.syncTransaction(fields.process(), fields.counter());
    }

    /** For a branch whose context names a run of this log, which shows that its process used the imported store. */
    boolean containsTransaction(Xid xid) {
        return containsTransaction(xid, IMPORT_KEY, Long.MAX_VALUE);
    }

    /** An import claims the processes that started by the time under timeKey, and the counters below counterLimit. */
    private boolean containsTransaction(Xid xid, String timeKey, long counterLimit) {
        UidFields fields = UidFields.parseUid(new XidImple(xid).getTransactionUid());
        if (ranges.containsSeries(fields.process())) {
            return ranges.containsTransaction(fields.process(), fields.counter());
        }
        byte[] latestStart = log.findRecord(timeKey);
        return latestStart != null && fields.counter() < counterLimit
                && fields.unixSeconds() <= ByteBuffer.wrap(latestStart).getLong();
    }

    /** Without a context, nothing shows that a process which started after its last write used the imported store. */
    @Override
    public Vote checkXid(Xid xid) {
        if (xid.getFormatId() != XATxConverter.FORMAT_ID
                || !TxControl.getXANodeName().equals(XAUtils.getXANodeName(xid))
                || containsTransaction(xid, LAST_WRITE_KEY, FIRST_MARKED_COUNTER)) {
            return Vote.ABSTAIN;
        }
        LOGGER.log(Level.WARNING, "XID " + new XidImple(xid) + " stays in doubt for an operator: the decision log "
                + log.getPath() + " has not seen its transaction begin");
        return Vote.LEAVE_ALONE;
    }
}
