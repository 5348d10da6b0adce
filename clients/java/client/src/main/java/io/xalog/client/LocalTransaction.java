package io.xalog.client;

import io.xalog.client.internal.branch.Branch;

/**
 * A transaction on one node, without a transaction manager. Writes are buffered until the next read or the
 * commit. Closing it without a commit rolls it back.
 */
public final class LocalTransaction extends KeyValueSession implements AutoCloseable {
    private final Branch branch;
    private boolean isFinished;

    LocalTransaction(Branch branch) {
        this.branch = branch;
    }

    /**
     * Returns once the commit is durable.
     *
     * @throws OutcomeUnknownException if the node stays unreachable after the request was sent
     * @throws XalogException in any other case of failure, after rolling back
     */
    public void commit() {
        Branch activeBranch = getBranch();
        isFinished = true;
        activeBranch.commitOnePhase();
    }

    /** Rolls back, unless {@link #commit} has been called. */
    @Override
    public void close() {
        if (!isFinished) {
            isFinished = true;
            branch.abort();
        }
    }

    @Override
    Branch getBranch() {
        if (isFinished) {
            throw new IllegalStateException("the transaction with XID " + branch.getXid() + " is finished");
        }
        return branch;
    }
}
