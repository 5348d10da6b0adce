package io.xalog.client;

import static io.xalog.client.internal.xa.XaErrors.convertBranchFailure;
import static io.xalog.client.internal.xa.XaErrors.createException;

import io.xalog.client.internal.Failures;
import io.xalog.client.internal.branch.SessionBranches;
import io.xalog.client.internal.branch.XaBranch;
import java.time.Duration;
import java.util.stream.Stream;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;

/** The part of XA that is the same for one store and for a fleet: associations, flags and timeouts. */
abstract sealed class AbstractXaResource<B extends XaBranch> implements XAResource
        permits FleetXaResource, XalogXaResource {
    private final SessionBranches<B> sessionBranches = new SessionBranches<>();
    /** 0 selects the default. */
    private volatile int timeoutSeconds;
    /**
     * The latest XID whose prepare reported XA_RB*. Atomikos still calls rollback, which must neither wait for a node
     * that is down nor reach another branch with a duplicate XID.
     */
    private volatile XalogXid rolledBackXid;

    /** Returns null if a branch with that XID is registered already. */
    abstract B tryRegisterBranch(XalogXid xid, Duration timeout) throws XAException;

    /** Returns null unless this JVM has started the branch and not finished it. */
    abstract B findBranch(XalogXid xid) throws XAException;

    abstract Duration getDefaultTimeout() throws XAException;

    /** The in-doubt and the heuristically decided branches. Throws XalogException unless the list is complete. */
    abstract Stream<XalogXid> listRecoverableXids() throws XAException;

    /** For a subclass whose {@link #findBranch} also finds the branches of other resource managers. */
    void checkCanJoin(B branch) throws XAException {
    }

    final B getCurrentBranch() {
        B branch = sessionBranches.findCurrentBranch();
        if (branch == null) {
            throw new IllegalStateException("the session is not associated with the current transaction: its"
                    + " XAResource is not enlisted, or the transaction is suspended, finished or timed out, or this is"
                    + " a worker thread, which needs a session that has served no other transaction");
        }
        return branch;
    }

    @Override
    public final synchronized void start(Xid managerXid, int flags) throws XAException {
        XalogXid xid = convertXid(managerXid);
        checkFlags(flags, flags == TMNOFLAGS || flags == TMJOIN || flags == TMRESUME);
        B previous = sessionBranches.checkEnlistment(xid);
        if (previous != null) {
            throw createException(
                    XAException.XAER_PROTO, "the session is still associated with XID " + previous.getXid());
        }
        sessionBranches.addBranch(switch (flags) {
            case TMJOIN -> joinBranch(xid);
            case TMRESUME -> endSuspension(xid, true);
            default -> startBranch(xid);
        }, flags == TMRESUME);
    }

    private B startBranch(XalogXid xid) throws XAException {
        B branch = tryRegisterBranch(xid, getTimeout());
        if (branch == null) {
            throw createException(XAException.XAER_DUPID, "XID " + xid + " is already started");
        }
        return branch;
    }

    private B joinBranch(XalogXid xid) throws XAException {
        B branch = getStartedBranch(xid);
        checkCanJoin(branch);
        if (branch.getFailure() != null) {
            throw convertBranchFailure(branch);
        }
        if (branch.isCompleting()) {
            throw createException(XAException.XAER_PROTO, "XID " + xid + " is already prepared");
        }
        branch.getAssociations().addActive();
        return branch;
    }

    private B endSuspension(XalogXid xid, boolean resumes) throws XAException {
        B branch = getStartedBranch(xid);
        if (!branch.getAssociations().removeSuspended(resumes)) {
            throw createException(XAException.XAER_PROTO,
                    "XID " + xid + " is neither associated with this session nor suspended");
        }
        return branch;
    }

    @Override
    public final synchronized void end(Xid managerXid, int flags) throws XAException {
        XalogXid xid = convertXid(managerXid);
        checkFlags(flags, flags == TMSUCCESS || flags == TMFAIL || flags == TMSUSPEND);
        B branch = sessionBranches.removeBranch(xid, flags == TMSUSPEND);
        if (branch != null) {
            branch.getAssociations().removeActive(flags == TMSUSPEND);
        } else if (flags == TMSUSPEND) {
            throw createException(XAException.XAER_PROTO,
                    "XID " + getStartedBranch(xid).getXid() + " is not associated with this session");
        } else {
            branch = endSuspension(xid, false);
        }
        if (flags == TMFAIL) {
            branch.markRollbackOnly(Failures.createRolledBack("XID " + xid + " ended with TMFAIL", true));
        } else if (flags == TMSUCCESS && branch.getFailure() != null) {
            branch.adoptFailedCondition();
            throw convertBranchFailure(branch);
        }
    }

    /** Returns the whole list on TMSTARTRSCAN, because Narayana reads only that result. */
    @Override
    public final Xid[] recover(int flags) throws XAException {
        checkFlags(flags, (flags & ~(TMSTARTRSCAN | TMENDRSCAN)) == 0);
        try {
            return (flags & TMSTARTRSCAN) == 0 ? new Xid[0] : listRecoverableXids().toArray(Xid[]::new);
        } catch (XalogException failure) {
            throw createException(XAException.XAER_RMFAIL, failure);
        }
    }

    @Override
    public final int getTransactionTimeout() throws XAException {
        return (int) Math.min(getTimeout().plusMillis(999).toSeconds(), Integer.MAX_VALUE);
    }

    @Override
    public final boolean setTransactionTimeout(int seconds) throws XAException {
        if (seconds < 0) {
            throw createException(XAException.XAER_INVAL, "seconds is " + seconds + "; expected 0 or more");
        }
        timeoutSeconds = seconds;
        return true;
    }

    private Duration getTimeout() throws XAException {
        int seconds = timeoutSeconds;
        return seconds == 0 ? getDefaultTimeout() : Duration.ofSeconds(seconds);
    }

    private B getStartedBranch(XalogXid xid) throws XAException {
        B branch = findBranch(xid);
        if (branch == null) {
            throw createException(XAException.XAER_NOTA, "XID " + xid + " is not active in this JVM");
        }
        return branch;
    }

    final B findIdleBranch(XalogXid xid) throws XAException {
        B branch = findBranch(xid);
        if (branch != null && !branch.getAssociations().isEmpty()) {
            throw createException(XAException.XAER_PROTO, "XID " + xid + " has associations that are not ended");
        }
        return branch;
    }

    /** branch may be null. */
    static void checkCommitPhase(XaBranch branch, boolean onePhase) throws XAException {
        if (branch != null && branch.isCompleting() == onePhase) {
            throw createException(XAException.XAER_PROTO, "onePhase is " + onePhase + ", but XID " + branch.getXid()
                    + (onePhase ? " is" : " is not") + " prepared");
        }
    }

    /** For a prepare that has rolled the branch back. */
    final XAException createNoVote(B branch) {
        rolledBackXid = branch.getXid();
        return convertBranchFailure(branch);
    }

    /** Returns true once after {@link #createNoVote}. */
    final boolean takeNoVote(XalogXid xid) {
        boolean isMatch = xid.equals(rolledBackXid);
        if (isMatch) {
            rolledBackXid = null;
        }
        return isMatch;
    }

    static XalogXid convertXid(Xid xid) throws XAException {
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
}
