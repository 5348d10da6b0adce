package io.xalog.client;

import static io.xalog.client.XaErrors.convertBranchFailure;
import static io.xalog.client.XaErrors.convertDecisionFailure;
import static io.xalog.client.XaErrors.createException;

import com.google.protobuf.ByteString;
import io.xalog.v1.BranchState;
import io.xalog.v1.CommitResponse;
import io.xalog.v1.RollbackResponse;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.time.Duration;
import java.util.Map;
import java.util.function.BiPredicate;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;

/**
 * The XA state machine of one session. start and end are local; the other calls take one round trip.
 *
 * <p>Narayana stores a serializable resource in its log and repeats the commit on it after a crash. Otherwise
 * it could never finish a transaction whose branch had already committed, since recover no longer lists that
 * branch. The serialized form is the store ID alone. Logs outlive upgrades: keep the class and field names.
 */
final class XalogXaResource implements XAResource, Serializable {
    private static final long serialVersionUID = 1L;

    /** Set on serialization. */
    private String storeId;
    /** Null after deserialization. */
    private final transient XalogClient client;
    /** Selects the branches that recover lists, by XID and coordinator context. Null selects all. */
    private final transient BiPredicate<XalogXid, ByteString> recoveryFilter;
    private transient SessionBranches sessionBranches = new SessionBranches();
    /** 0 selects the client's default. */
    private transient volatile int timeoutSeconds;
    /**
     * The latest XID whose prepare reported XA_RB*. Atomikos still calls rollback, which must neither wait for a node
     * that is down nor reach another branch with a duplicate XID.
     */
    private transient volatile XalogXid rolledBackXid;

    XalogXaResource(XalogClient client, BiPredicate<XalogXid, ByteString> recoveryFilter) {
        this.client = client;
        this.recoveryFilter = recoveryFilter;
    }

    Branch findCurrentBranch() {
        return sessionBranches.findCurrentBranch();
    }

    @Override
    public synchronized void start(Xid managerXid, int flags) throws XAException {
        XalogXid xid = convertXid(managerXid);
        checkFlags(flags, flags == TMNOFLAGS || flags == TMJOIN || flags == TMRESUME);
        Branch previous = sessionBranches.checkEnlistment(xid);
        if (previous != null) {
            throw createException(
                    XAException.XAER_PROTO, "the session is still associated with XID " + previous.getXid());
        }
        sessionBranches.addBranch(switch (flags) {
            case TMJOIN -> joinBranch(xid);
            case TMRESUME -> endSuspension(xid, true);
            default -> startBranch(xid);
        });
    }

    private Branch startBranch(XalogXid xid) throws XAException {
        ManagerAdapter adapter = ManagerAdapter.findAdapter(xid);
        int managerTimeoutSeconds = adapter == null ? 0 : adapter.findTimeoutSeconds(xid);
        if (managerTimeoutSeconds > 0) {
            timeoutSeconds = managerTimeoutSeconds;
        }
        Branch branch = new Branch(getClient(), xid, getTimeout(), false);
        branch.getAssociations().addActive();
        if (!BranchTable.addBranch(branch)) {
            throw createException(XAException.XAER_DUPID, "XID " + xid + " is already started");
        }
        return branch;
    }

    private Branch joinBranch(XalogXid xid) throws XAException {
        Branch branch = getStartedBranch(xid);
        if (branch.getFailure() != null) {
            throw convertBranchFailure(branch);
        }
        if (branch.isCompleting()) {
            throw createException(XAException.XAER_PROTO, "XID " + xid + " is already prepared");
        }
        branch.getAssociations().addActive();
        return branch;
    }

    private Branch endSuspension(XalogXid xid, boolean resumes) throws XAException {
        Branch branch = getStartedBranch(xid);
        if (!branch.getAssociations().removeSuspended(resumes)) {
            throw createException(XAException.XAER_PROTO,
                    "XID " + xid + " is neither associated with this session nor suspended");
        }
        return branch;
    }

    @Override
    public synchronized void end(Xid managerXid, int flags) throws XAException {
        XalogXid xid = convertXid(managerXid);
        checkFlags(flags, flags == TMSUCCESS || flags == TMFAIL || flags == TMSUSPEND);
        Branch branch = sessionBranches.removeBranch(xid);
        if (branch != null) {
            branch.getAssociations().removeActive(flags == TMSUSPEND);
        } else if (flags == TMSUSPEND) {
            throw createException(XAException.XAER_PROTO,
                    "XID " + getStartedBranch(xid).getXid() + " is not associated with this session");
        } else {
            branch = endSuspension(xid, false);
        }
        if (flags == TMFAIL) {
            branch.markRollbackOnly(XalogException.createRolledBack("XID " + xid + " ended with TMFAIL", true));
        } else if (flags == TMSUCCESS && branch.getFailure() != null) {
            throw convertBranchFailure(branch);
        }
    }

    @Override
    public int prepare(Xid managerXid) throws XAException {
        XalogXid xid = convertXid(managerXid);
        Branch branch = findIdleBranch(xid);
        if (branch == null) {
            return repeatVote(xid);
        }
        SiblingRequests.startPrepares(branch);
        try {
            if (branch.prepare(!BranchTable.hasDeferredLocks(xid)) == BranchState.BRANCH_STATE_PREPARED) {
                return XA_OK;
            }
        } catch (XalogException failure) {
            // Managers need not call rollback after XA_RB*, so that code requires a certain rollback.
            if (!branch.abort()) {
                throw createException(XAException.XAER_RMFAIL, failure);
            }
            BranchTable.removeBranch(branch);
            rolledBackXid = xid;
            throw convertBranchFailure(branch);
        }
        BranchTable.removeBranch(branch);
        return XA_RDONLY;
    }

    private int repeatVote(XalogXid xid) throws XAException {
        BranchState state = getRecordedState(xid);
        return switch (state) {
            case BRANCH_STATE_PREPARED -> XA_OK;
            case BRANCH_STATE_READ_ONLY -> XA_RDONLY;
            default -> throw createStateException(xid, state);
        };
    }

    @Override
    public void commit(Xid managerXid, boolean onePhase) throws XAException {
        XalogXid xid = convertXid(managerXid);
        Branch branch = findIdleBranch(xid);
        if (branch != null && branch.isCompleting() == onePhase) {
            throw createException(XAException.XAER_PROTO,
                    "onePhase is " + onePhase + ", but XID " + xid + (onePhase ? " is" : " is not") + " prepared");
        }
        try {
            if (!onePhase) {
                commitPrepared(xid, branch);
            } else if (branch != null) {
                commitOnePhase(branch);
            } else {
                repeatOnePhaseOutcome(xid);
            }
        } finally {
            if (branch != null) {
                BranchTable.removeBranch(branch);
            }
        }
    }

    private void commitPrepared(XalogXid xid, Branch branch) throws XAException {
        try {
            if ((branch == null ? commitWithoutBranch(xid) : branch.commit()).getHeuristic()) {
                throw createException(XAException.XA_HEURCOM, "an operator committed XID " + xid);
            }
            if (branch != null) {
                SiblingRequests.startCommits(branch);
            }
        } catch (XalogException failure) {
            checkIsReadOnly(failure);
        }
    }

    private CommitResponse commitWithoutBranch(XalogXid xid) throws XAException {
        NodeApi node = getClient().getNode();
        boolean isRecovery = client == null || recoveryFilter != null;
        return isRecovery ? node.replayCommit(xid) : node.startCommit(xid).get();
    }

    private static void commitOnePhase(Branch branch) throws XAException {
        try {
            branch.commitOnePhase();
        } catch (OutcomeUnknownException failure) {
            throw createException(XAException.XAER_RMFAIL, failure);
        } catch (XalogException failure) {
            throw convertBranchFailure(branch);
        }
    }

    private void repeatOnePhaseOutcome(XalogXid xid) throws XAException {
        BranchState state = getRecordedState(xid);
        if (state != BranchState.BRANCH_STATE_COMMITTED) {
            throw createStateException(xid, state);
        }
    }

    @Override
    public void rollback(Xid managerXid) throws XAException {
        XalogXid xid = convertXid(managerXid);
        Branch branch = BranchTable.findBranch(getClient(), xid);
        if (branch != null) {
            BranchTable.removeBranch(branch);
            SiblingRequests.startRollbacks(branch);
            branch.recordRollbackDecision();
            if (!branch.isCompleting() && branch.abort()) {
                return;
            }
        } else if (xid.equals(rolledBackXid)) {
            rolledBackXid = null;
            return;
        }
        try {
            RollbackResponse response = getClient().getNode().rollback(xid);
            if (response.getHeuristic()) {
                throw createException(XAException.XA_HEURRB, "an operator rolled back XID " + xid);
            }
            if (response.getWasUnknown() && branch == null) {
                throw createStateException(xid, BranchState.BRANCH_STATE_UNSPECIFIED);
            }
        } catch (XalogException failure) {
            if (branch != null) {
                branch.recordRollbackFailure(failure);
            }
            checkIsReadOnly(failure);
        }
    }

    /** Either decision is correct for a branch that voted read-only. */
    private static void checkIsReadOnly(XalogException failure) throws XAException {
        if (!failure.isDecidedAs(BranchState.BRANCH_STATE_READ_ONLY)) {
            throw convertDecisionFailure(failure);
        }
    }

    /** Returns the whole list on TMSTARTRSCAN, because Narayana reads only that result. */
    @Override
    public Xid[] recover(int flags) throws XAException {
        checkFlags(flags, (flags & ~(TMSTARTRSCAN | TMENDRSCAN)) == 0);
        if ((flags & TMSTARTRSCAN) == 0) {
            return new Xid[0];
        }
        NodeApi node = getClient().getNode();
        try {
            return (recoveryFilter == null ? node.recover() : node.recoverUnlessSilent()).entrySet().stream()
                    .filter(branch -> recoveryFilter == null || recoveryFilter.test(branch.getKey(), branch.getValue()))
                    .map(Map.Entry::getKey)
                    .toArray(Xid[]::new);
        } catch (XalogException failure) {
            throw createException(XAException.XAER_RMFAIL, failure);
        }
    }

    @Override
    public void forget(Xid managerXid) throws XAException {
        try {
            getClient().getNode().forget(convertXid(managerXid));
        } catch (XalogException failure) {
            throw convertDecisionFailure(failure);
        }
    }

    /** Makes no request: Narayana treats an exception as fatal, and Atomikos calls it under a global lock. */
    @Override
    public boolean isSameRM(XAResource other) {
        return other == this || other instanceof XalogXaResource resource
                && client != null && resource.client != null && client.isSameNode(resource.client);
    }

    @Override
    public int getTransactionTimeout() throws XAException {
        return (int) Math.min(getTimeout().plusMillis(999).toSeconds(), Integer.MAX_VALUE);
    }

    @Override
    public boolean setTransactionTimeout(int seconds) throws XAException {
        if (seconds < 0) {
            throw createException(XAException.XAER_INVAL, "seconds is " + seconds + "; expected 0 or more");
        }
        timeoutSeconds = seconds;
        return true;
    }

    @Override
    public String toString() {
        return "XalogXaResource[" + (client == null ? "storeId=" + storeId : client) + "]";
    }

    private Duration getTimeout() throws XAException {
        int seconds = timeoutSeconds;
        return seconds == 0 ? getClient().getBranchTimeout() : Duration.ofSeconds(seconds);
    }

    private XalogClient getClient() throws XAException {
        XalogClient result = client == null ? OpenClients.findClient(storeId) : client;
        if (result == null) {
            throw createException(XAException.XAER_RMFAIL, "no single registered client reaches store " + storeId);
        }
        return result;
    }

    private Branch getStartedBranch(XalogXid xid) throws XAException {
        Branch branch = BranchTable.findBranch(getClient(), xid);
        if (branch == null) {
            throw createException(XAException.XAER_NOTA, "XID " + xid + " is not active in this JVM");
        }
        return branch;
    }

    private Branch findIdleBranch(XalogXid xid) throws XAException {
        Branch branch = BranchTable.findBranch(getClient(), xid);
        if (branch != null && !branch.getAssociations().isEmpty()) {
            throw createException(XAException.XAER_PROTO, "XID " + xid + " has associations that are not ended");
        }
        return branch;
    }

    private BranchState getRecordedState(XalogXid xid) throws XAException {
        try {
            return getClient().getNode().getBranch(xid).getState();
        } catch (XalogException failure) {
            throw convertDecisionFailure(failure);
        }
    }

    private static XAException createStateException(XalogXid xid, BranchState state) {
        return switch (state) {
            case BRANCH_STATE_UNSPECIFIED -> createException(XAException.XAER_NOTA, "XID " + xid + " is unknown");
            case BRANCH_STATE_ROLLED_BACK ->
                    createException(XAException.XA_RBROLLBACK, "XID " + xid + " is rolled back");
            default -> createException(XAException.XAER_PROTO, "XID " + xid + " is in state " + state);
        };
    }

    private static XalogXid convertXid(Xid xid) throws XAException {
        try {
            return XalogXid.copyOf(xid);
        } catch (IllegalArgumentException exception) {
            throw createException(XAException.XAER_INVAL, exception);
        }
    }

    private static void checkFlags(int flags, boolean isValid) throws XAException {
        if (!isValid) {
            throw createException(XAException.XAER_INVAL, "invalid flags 0x" + Integer.toHexString(flags));
        }
    }

    private void writeObject(ObjectOutputStream output) throws IOException {
        if (client != null) {
            storeId = client.getKnownStoreId();
        }
        output.defaultWriteObject();
    }

    private void readObject(ObjectInputStream input) throws IOException, ClassNotFoundException {
        input.defaultReadObject();
        sessionBranches = new SessionBranches();
    }
}
