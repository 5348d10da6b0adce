package io.xalog.client.narayana;

import com.arjuna.ats.arjuna.coordinator.AbstractRecord;
import com.arjuna.ats.arjuna.coordinator.RecordType;
import com.arjuna.ats.arjuna.coordinator.TwoPhaseOutcome;
import com.arjuna.ats.arjuna.coordinator.abstractrecord.RecordTypeMap;
import com.arjuna.ats.internal.jta.resources.arjunacore.XAResourceRecord;
import com.arjuna.ats.jta.utils.XAHelper;
import java.util.stream.Stream;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;

/** A branch that Narayana has loaded from the log. It is not for applications; Narayana requires a public class. */
public final class ReplayedXAResourceRecord extends XAResourceRecord {
    /** Makes Narayana load each XA branch as this class. The stored form is unchanged. */
    static final RecordTypeMap TYPE = new RecordTypeMap() {
        @Override
        public Class<? extends AbstractRecord> getRecordClass() {
            return ReplayedXAResourceRecord.class;
        }

        @Override
        public int getType() {
            return RecordType.JTA_RECORD;
        }
    };

    public ReplayedXAResourceRecord() {
    }

    @Override
    public int topLevelCommit() {
        return correctOutcome(this, super.topLevelCommit());
    }

    /**
     * Returns the TwoPhaseOutcome of a commit that must not be reversed. After FINISH_ERROR, recovery repeats it. After
     * HEURISTIC_ROLLBACK, Narayana would roll back the other branches, or report a rollback if none of them answers.
     */
    static int correctOutcome(XAResourceRecord record, int outcome) {
        BranchReport report = BranchReport.findReport(record);
        if (report == BranchReport.UNKNOWN || report == BranchReport.NOT_FOUND && mayReappear(record)) {
            record.clearHeuristicDecision();
            return TwoPhaseOutcome.FINISH_ERROR;
        }
        return outcome == TwoPhaseOutcome.HEURISTIC_ROLLBACK ? TwoPhaseOutcome.HEURISTIC_MIXED : outcome;
    }

    /** A PostgreSQL primary may have committed the branch without its standby, which lists it after a failover. */
    private static boolean mayReappear(XAResourceRecord record) {
        return BranchReport.isMissingInPostgres(record) || mayBeListed(record);
    }

    /** A replay takes XAER_NOTA for success, and would then roll back a branch that is still listed, as an orphan. */
    private static boolean mayBeListed(XAResourceRecord record) {
        try {
            Xid[] xids = ((XAResource) record.value()).recover(XAResource.TMSTARTRSCAN | XAResource.TMENDRSCAN);
            return xids != null && Stream.of(xids).anyMatch(xid -> XAHelper.sameXID(record.getXid(), xid));
        } catch (XAException | RuntimeException exception) {
            return true;
        }
    }
}
