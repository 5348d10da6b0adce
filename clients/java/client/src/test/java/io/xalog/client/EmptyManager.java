package io.xalog.client;

import io.xalog.client.internal.xa.ManagedTransaction;
import io.xalog.client.internal.xa.ManagerAdapter;
import io.xalog.client.log.DecisionLog;
import javax.transaction.xa.Xid;

/** A manager that has seen every transaction begin, and has no record. */
public class EmptyManager extends ManagerAdapter {
    public EmptyManager(int formatId, DecisionLog log) {
        super(formatId, log);
    }

    @Override
    protected boolean lacksRecord(Xid xid) {
        return true;
    }

    @Override
    public boolean hasSeenTransaction(Xid xid) {
        return true;
    }

    @Override
    protected boolean acceptsUnmarkedBranch(Xid xid) {
        return false;
    }

    @Override
    public Object getCurrentTransaction() {
        return null;
    }

    @Override
    protected ManagedTransaction findManagedTransaction() {
        return null;
    }
}
