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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.transaction.xa.Xid;

/**
 * Keeps Narayana from rolling back a branch whose transaction this log has not seen begin, because its decision is in
 * a log that is lost, newer or another JVM's. A database's branch has no coordinator context, but its XID has a Uid.
 */
final class ProcessHistory implements XAResourceOrphanFilter {
    private static final System.Logger LOGGER = System.getLogger(ProcessHistory.class.getName());

    /** process includes the time, because the process ID is a port, which a later process can have too. */
    private record UidFields(String process, long counter) {
        /**
         * A Uid has two fields of the host's address, the process ID, a time and a counter, all in hexadecimal. The
         * time is that of the process's start, and advances whenever the counter wraps.
         */
        static UidFields parseUid(Uid uid) {
            String text = uid.stringForm();
            int counterIndex = text.lastIndexOf(':');
            return new UidFields(text.substring(0, counterIndex), Long.parseLong(text.substring(counterIndex + 1), 16));
        }
    }

    private final DecisionLog log;
    private final TransactionRanges ranges;

    ProcessHistory(DecisionLog log) {
        this.log = log;
        ranges = new TransactionRanges(log);
    }

    void addTransaction(Uid uid) {
        UidFields fields = UidFields.parseUid(uid);
        ranges.addTransaction(fields.process(), fields.counter());
    }

    CompletableFuture<Void> startSync(Uid uid) {
        UidFields fields = UidFields.parseUid(uid);
        return ranges.startSync(fields.process(), fields.counter());
    }

    void syncTransaction(Uid uid) throws IOException {
        UidFields fields = UidFields.parseUid(uid);
        ranges.syncTransaction(fields.process(), fields.counter());
    }

    static long parseProcessStartMillis(Xid xid) {
        String process = UidFields.parseUid(new XidImple(xid).getTransactionUid()).process();
        return TimeUnit.SECONDS.toMillis(Long.parseLong(process.substring(process.lastIndexOf(':') + 1), 16));
    }

    boolean containsTransaction(Xid xid) {
        UidFields fields = UidFields.parseUid(new XidImple(xid).getTransactionUid());
        return ranges.containsTransaction(fields.process(), fields.counter());
    }

    @Override
    public Vote checkXid(Xid xid) {
        if (xid.getFormatId() != XATxConverter.FORMAT_ID
                || !TxControl.getXANodeName().equals(XAUtils.getXANodeName(xid))
                || containsTransaction(xid)) {
            return Vote.ABSTAIN;
        }
        LOGGER.log(Level.WARNING, "XID " + new XidImple(xid) + " stays in doubt for an operator: the decision log "
                + log.getPath() + " has not seen its transaction begin");
        return Vote.LEAVE_ALONE;
    }
}
