package io.xalog.client.narayana;

import com.arjuna.ats.jta.recovery.XAResourceOrphanFilter;
import com.arjuna.ats.jta.xa.XATxConverter;
import com.arjuna.ats.jta.xa.XidImple;
import io.xalog.client.log.DecisionLog;
import javax.transaction.xa.Xid;

/** Narayana moves a record that it cannot load to a type that its own filters ignore. */
record ExpiredRecordFilter(DecisionLog log) implements XAResourceOrphanFilter {
    @Override
    public Vote checkXid(Xid xid) {
        if (xid.getFormatId() != XATxConverter.FORMAT_ID) {
            return Vote.ABSTAIN;
        }
        String key = XalogObjectStore.buildKey(new XidImple(xid).getTransactionUid(), XalogObjectStore.EXPIRED_TYPE);
        return log.findRecord(key) == null ? Vote.ABSTAIN : Vote.LEAVE_ALONE;
    }
}
