package io.xalog.client;

import io.xalog.client.log.DecisionLog;
import javax.transaction.xa.Xid;

/** A manager that has seen every transaction begin, and has no record. */
class EmptyManager extends ManagerAdapter {
    EmptyManager(int formatId, DecisionLog log) {
        super(formatId, log);
    }

    @Override
    protected boolean lacksRecord(Xid xid) {
        return true;
    }

    @Override
    protected boolean hasSeenTransaction(Xid xid) {
        return true;
    }

    @Override
    protected boolean acceptsUnmarkedBranch(Xid xid) {
        return false;
    }

    @Override
    protected Object getCurrentTransaction() {
        return null;
    }

    @Override
    protected ManagedTransaction findManagedTransaction() {
        return null;
    }
}
