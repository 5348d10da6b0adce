package io.xalog.client.narayana;

import com.arjuna.ats.arjuna.common.Uid;
import com.arjuna.ats.arjuna.coordinator.TxControl;
import com.arjuna.ats.internal.jta.utils.XAUtils;
import com.arjuna.ats.jta.recovery.XAResourceOrphanFilter;
import com.arjuna.ats.jta.xa.XATxConverter;
import com.arjuna.ats.jta.xa.XidImple;
import io.xalog.client.log.DecisionLog;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Map;
import javax.transaction.xa.Xid;

/**
 * Keeps Narayana from rolling back a branch whose process never wrote to this log, because its decision is in a log
 * that is lost, newer or another JVM's. A database's branch has no coordinator context, but its XID names the process.
 */
record ProcessHistory(DecisionLog log) implements XAResourceOrphanFilter {
    private static final System.Logger LOGGER = System.getLogger(ProcessHistory.class.getName());
    private static final String KEY_PREFIX = "process/";
    private static final String IMPORT_KEY = "import-time";

    /** An imported store does not list its processes, so it stands for all that started before the import. */
    static void addImportRecord(Map<String, byte[]> records) {
        records.put(IMPORT_KEY, ByteBuffer.allocate(Long.BYTES).putLong(Instant.now().getEpochSecond()).array());
    }

    void recordCurrentProcess() throws IOException {
        log.writeRecords(Map.of(buildKey(splitUid(new Uid())), new byte[0]));
        // The time in a process's Uids advances whenever their counter wraps.
        log.addChangeSource(changes -> {
            String key = buildKey(splitUid(new Uid()));
            if (log.findRecord(key) == null) {
                changes.put(key, new byte[0]);
            }
        });
    }

    @Override
    public Vote checkXid(Xid xid) {
        if (xid.getFormatId() != XATxConverter.FORMAT_ID
                || !TxControl.getXANodeName().equals(XAUtils.getXANodeName(xid))) {
            return Vote.ABSTAIN;
        }
        String[] fields = splitUid(new XidImple(xid).getTransactionUid());
        byte[] importTime = log.findRecord(IMPORT_KEY);
        if (log.findRecord(buildKey(fields)) != null
                || importTime != null && Long.parseLong(fields[3], 16) <= ByteBuffer.wrap(importTime).getLong()) {
            return Vote.ABSTAIN;
        }
        LOGGER.log(Level.WARNING, "XID " + new XidImple(xid) + " stays in doubt for an operator: its process did not"
                + " use the decision log " + log.getPath());
        return Vote.LEAVE_ALONE;
    }

    /** Two fields of the host's address, the process ID, a time in seconds and a counter, all in hexadecimal. */
    private static String[] splitUid(Uid uid) {
        return uid.stringForm().split(":");
    }

    /** Includes the time, because the process ID is a port, which a later process can have too. */
    private static String buildKey(String[] uidFields) {
        return KEY_PREFIX + String.join(":", uidFields[0], uidFields[1], uidFields[2], uidFields[3]);
    }
}
