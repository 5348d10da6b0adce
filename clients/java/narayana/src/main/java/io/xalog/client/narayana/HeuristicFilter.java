package io.xalog.client.narayana;

import com.arjuna.ats.jta.recovery.XAResourceOrphanFilter;
import com.arjuna.ats.jta.xa.XATxConverter;
import io.xalog.client.XalogXid;
import io.xalog.client.log.DecisionLog;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.Map;
import javax.transaction.xa.Xid;

/** Keeps recovery from making a resource forget a heuristic outcome that contradicts its transaction's rollback. */
record HeuristicFilter(DecisionLog log) implements XAResourceOrphanFilter {
    private static final System.Logger LOGGER = System.getLogger(HeuristicFilter.class.getName());

    private static String buildKey(Xid xid) {
        return "heuristic/" + XalogXid.copyOf(xid);
    }

    private static void reportBranch(Xid xid, Throwable cause) {
        LOGGER.log(Level.WARNING, "XID " + XalogXid.copyOf(xid) + " has a heuristic outcome, but its transaction has"
                + " rolled back; repair its data, and then make its resource forget it", cause);
    }

    void addBranch(Xid xid) {
        try {
            log.writeRecords(Map.of(buildKey(xid), new byte[0]));
            reportBranch(xid, null);
        } catch (IOException exception) {
            reportBranch(xid, exception);
        }
    }

    @Override
    public Vote checkXid(Xid xid) {
        if (xid.getFormatId() != XATxConverter.FORMAT_ID || log.findRecord(buildKey(xid)) == null) {
            return Vote.ABSTAIN;
        }
        reportBranch(xid, null);
        return Vote.LEAVE_ALONE;
    }
}
