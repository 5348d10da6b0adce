package io.xalog.client.internal.xa;

import static io.xalog.client.internal.xa.XaErrors.convertDecisionFailure;
import static io.xalog.client.internal.xa.XaErrors.createException;

import io.xalog.client.XalogException;
import io.xalog.client.XalogXid;
import io.xalog.client.internal.Failures;
import io.xalog.client.internal.transport.StoreCall;
import io.xalog.client.internal.transport.StoreStub;
import io.xalog.v1.BranchState;
import io.xalog.v1.MultiplexResponse;
import java.util.List;
import javax.transaction.xa.XAException;

/** Combines the responses of one or more stores to a manager's commit or rollback into the result of its XA call. */
public final class XaDecisions {
    private final XalogXid xid;
    private final boolean isCommit;
    /**
     * This JVM has started the branch, so an application waits for the result, and every store is a participant.
     * Otherwise a store without a record of it need not be one.
     */
    private final boolean isLiveBranch;
    private boolean hasAgreeingStore;
    // The latest result of each kind.
    private XAException agreeingHeuristic;
    private XAException contraryOutcome;
    private XAException unknownXid;
    private XAException otherFailure;

    public XaDecisions(XalogXid xid, boolean isCommit, boolean isLiveBranch) {
        this.xid = xid;
        this.isCommit = isCommit;
        this.isLiveBranch = isLiveBranch;
    }

    public static XAException createMixedOutcome(XalogXid xid) {
        return createException(XAException.XA_HEURMIX, "XID " + xid + " commits on some stores and not on others");
    }

    /** Throws unless every store has followed the manager's decision. */
    public void waitForResults(List<StoreStub.Decision> decisions) throws XAException {
        if (decisions.size() > 1) {
            StoreCall.waitForFirstFailure(decisions.stream().map(StoreStub.Decision::firstCall).toList());
        }
        for (StoreStub.Decision decision : decisions) {
            try {
                addResponse(decision.response().get());
            } catch (XalogException failure) {
                // Either decision is correct for a branch that voted read-only.
                if (!Failures.isDecidedAs(failure, BranchState.BRANCH_STATE_READ_ONLY)) {
                    addFailure(convertDecisionFailure(failure));
                }
            }
        }
        XAException failure = chooseFailure();
        if (failure != null) {
            throw failure;
        }
    }

    private void addResponse(MultiplexResponse response) {
        if (response.getCommit().getHeuristic()) {
            addFailure(createException(XAException.XA_HEURCOM, "an operator committed XID " + xid));
        } else if (response.getRollback().getHeuristic()) {
            addFailure(createException(XAException.XA_HEURRB, "an operator rolled back XID " + xid));
        } else if (response.getRollback().getWasUnknown() && !isLiveBranch) {
            addFailure(createException(XAException.XAER_NOTA, "XID " + xid + " is unknown"));
        } else {
            hasAgreeingStore = true;
        }
    }

    public void addFailure(XAException failure) {
        if (failure.errorCode == (isCommit ? XAException.XA_HEURCOM : XAException.XA_HEURRB)) {
            hasAgreeingStore = true;
            agreeingHeuristic = failure;
        } else if (failure.errorCode == (isCommit ? XAException.XA_HEURRB : XAException.XA_HEURCOM)) {
            contraryOutcome = failure;
        } else if (failure.errorCode == XAException.XAER_NOTA) {
            unknownXid = failure;
        } else if (otherFailure == null || otherFailure.errorCode == XAException.XAER_RMFAIL) {
            // A timeout, which Narayana reports as success, must not hide another store's refusal.
            otherFailure = failure;
        }
    }

    /**
     * A manager's recovery repeats its decision only after XAER_RMFAIL, so that comes first. An application, however,
     * would be told of success after it.
     */
    private XAException chooseFailure() {
        if (otherFailure != null && (contraryOutcome == null || !isLiveBranch)) {
            return otherFailure;
        }
        if (contraryOutcome != null) {
            return !hasAgreeingStore && otherFailure == null ? contraryOutcome
                    : (XAException) createMixedOutcome(xid).initCause(contraryOutcome);
        }
        return agreeingHeuristic != null ? agreeingHeuristic : isLiveBranch || !hasAgreeingStore ? unknownXid : null;
    }
}
