package io.xalog.client.narayana;

import com.arjuna.ats.arjuna.coordinator.AbstractRecord;
import com.arjuna.ats.arjuna.coordinator.ActionStatus;
import com.arjuna.ats.arjuna.coordinator.BasicAction;
import com.arjuna.ats.arjuna.coordinator.RecordList;
import com.arjuna.ats.arjuna.coordinator.TwoPhaseOutcome;
import com.arjuna.ats.internal.jta.resources.arjunacore.XAResourceRecord;
import io.xalog.client.FleetResources;
import io.xalog.client.jdbc.PostgresDecisions;
import io.xalog.client.log.DecisionLog;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;

/**
 * The second phase of one running transaction, on the thread that completes it. The log has the transaction's record
 * only while its decision is to commit, and every branch that reports no outcome of its own gets that decision.
 */
final class SecondPhase {
    private static final System.Logger LOGGER = System.getLogger(SecondPhase.class.getName());

    private final NarayanaFields fields;
    private final DecisionLog log;
    private final BasicAction action;
    private final String recordKey;

    SecondPhase(NarayanaFields fields, DecisionLog log, BasicAction action) {
        this.fields = fields;
        this.log = log;
        this.action = action;
        recordKey = XalogObjectStore.buildKey(action.get_uid(), XalogObjectStore.TRANSACTION_TYPE);
    }

    /** Narayana writes the decision before the first commit, and the remaining branches after the last call. */
    void writeRecord(byte[] record) throws IOException {
        int status = action.status();
        if ((status == ActionStatus.ABORTING || status == ActionStatus.ABORTED) && tryFinishRollback()) {
            return;
        }
        if (status == ActionStatus.H_HAZARD && (log.isDiskless() || isOneSyncCommit())) {
            return;
        }
        if (status == ActionStatus.COMMITTING) {
            checkVotes();
        }
        log.writeRecords(Map.of(recordKey, record));
        if (status == ActionStatus.COMMITTING) {
            interceptCommits();
        }
    }

    /** After an exception, Narayana rolls the transaction back. */
    private void checkVotes() throws IOException {
        for (AbstractRecord record : listRecords(fields.getPreparedList(action))) {
            try {
                if (record instanceof XAResourceRecord) {
                    PostgresDecisions.checkReplication((XAResource) record.value());
                }
            } catch (XAException failure) {
                LOGGER.log(Level.WARNING, "transaction " + action.get_uid() + " rolls back: " + failure.getCause());
                throw new IOException(failure);
            }
        }
    }

    /** The stores settle its unknown outcome. A record would decide nothing, and Narayana would keep it for ever. */
    private boolean isOneSyncCommit() {
        List<AbstractRecord> records = listRecords(fields.getHeuristicList(action));
        return records.size() == 1 && records.get(0) instanceof XAResourceRecord branch
                && FleetResources.isUnknownOneSyncCommit(branch.getXid());
    }

    private static List<AbstractRecord> listRecords(RecordList list) {
        return list == null ? List.of() : Stream.iterate(list.peekFront(), Objects::nonNull, list::peekNext).toList();
    }

    /** Returns null if one is not an XA branch, such as a last resource, which commits in the first phase. */
    private static List<XAResourceRecord> findBranches(List<AbstractRecord> records) {
        return records.stream().allMatch(XAResourceRecord.class::isInstance)
                ? records.stream().map(XAResourceRecord.class::cast).toList() : null;
    }

    private void interceptCommits() {
        RecordList preparedList = fields.getPreparedList(action);
        List<AbstractRecord> records = listRecords(preparedList);
        List<XAResourceRecord> branches = findBranches(records);
        // Allocated first, so that an OutOfMemoryError cannot drop a branch from the list.
        List<AbstractRecord> replacements = new ArrayList<>();
        for (AbstractRecord record : records) {
            List<XAResourceRecord> reversibleBranches = replacements.isEmpty() ? branches : null;
            replacements.add(record instanceof XAResourceRecord branch
                    ? new DelegatingRecord(branch, () -> commitBranch(branch, reversibleBranches)) : record);
        }
        for (AbstractRecord replacement : replacements) {
            preparedList.getFront();
            preparedList.putRear(replacement);
        }
    }

    /** reversibleBranches has all branches if no participant can have committed yet, and is otherwise null. */
    private int commitBranch(XAResourceRecord branch, List<XAResourceRecord> reversibleBranches) {
        int outcome = sendCommit(branch);
        if (reversibleBranches != null && BranchReport.wasRolledBackBeforeCommit(branch) && tryRemoveDecision()) {
            return reverseCommit(reversibleBranches);
        }
        int correctedOutcome = ReplayedXAResourceRecord.correctOutcome(branch, outcome);
        if (correctedOutcome != outcome) {
            // Recovery may repeat the commit, but XA also lets a resource return XAER_RMERR after a rollback.
            fields.setHeuristicDecision(action, TwoPhaseOutcome.HEURISTIC_HAZARD);
        }
        return correctedOutcome;
    }

    /** The branch needs its own resource again when Narayana saves it. */
    private int sendCommit(XAResourceRecord branch) {
        XAResource resource = (XAResource) branch.value();
        fields.setResource(branch, PostgresDecisions.wrapResource(resource));
        try {
            return branch.topLevelCommit();
        } finally {
            fields.setResource(branch, resource);
        }
    }

    /** Awaits the sync, or a replay after a crash would commit the branches that missed their rollback. */
    private boolean tryRemoveDecision() {
        try {
            log.writeRecords(Collections.singletonMap(recordKey, null));
            return true;
        } catch (IOException exception) {
            LOGGER.log(Level.WARNING, "transaction " + action.get_uid() + " commits although its first branch has"
                    + " rolled back: " + exception.getMessage());
            return false;
        }
    }

    /** Narayana's own reversal reports a rollback even if one of branches has committed. The first has ended. */
    private int reverseCommit(List<XAResourceRecord> branches) {
        removeRecords(fields.getPreparedList(action));
        boolean isRolledBack = rollBackBranches(branches.subList(1, branches.size()))
                && branches.stream().noneMatch(BranchReport::isMissingInPostgres);
        // NOT_PREPARED reports a hazard and, unlike a heuristic outcome, makes Narayana write no record.
        return isRolledBack ? TwoPhaseOutcome.HEURISTIC_ROLLBACK : TwoPhaseOutcome.NOT_PREPARED;
    }

    /**
     * Narayana would record a rollback that met an error. Its recovery takes any record for a commit, and never rolls
     * back the transaction's branches while that exists. Without it, they are orphans.
     */
    private boolean tryFinishRollback() {
        RecordList heuristicList = fields.getHeuristicList(action);
        List<XAResourceRecord> branches = findBranches(listRecords(heuristicList));
        if (branches == null || log.findRecord(recordKey) != null) {
            return false;
        }
        removeRecords(heuristicList);
        // After an unexpected code from a prepare, such as XA_RBTRANSIENT, Narayana has not called rollback.
        fields.setHeuristicDecision(action,
                rollBackBranches(branches) ? TwoPhaseOutcome.FINISH_OK : TwoPhaseOutcome.HEURISTIC_MIXED);
        return true;
    }

    private static void removeRecords(RecordList list) {
        while (list.size() > 0) {
            list.getFront();
        }
    }

    /** Returns whether every branch has rolled back, or is left for recovery to roll back. */
    private boolean rollBackBranches(List<XAResourceRecord> branches) {
        boolean isAtomic = true;
        for (XAResourceRecord branch : branches) {
            branch.topLevelAbort();
            if (BranchReport.findReport(branch) == BranchReport.HEURISTIC) {
                new HeuristicFilter(log).addBranch(branch.getXid());
                isAtomic = false;
            }
        }
        return isAtomic;
    }
}
