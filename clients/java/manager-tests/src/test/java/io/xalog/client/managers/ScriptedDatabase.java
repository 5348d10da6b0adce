package io.xalog.client.managers;

import io.xalog.client.XalogXid;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;

/**
 * A resource manager in memory whose branches fail with given error codes. A code that reports an outcome gives the
 * branch that outcome, and any other leaves its state unchanged. Like a JDBC driver's resource, it is not serializable.
 */
final class ScriptedDatabase implements XAResource {
    /** In place of an error code. */
    static final int RUNTIME_EXCEPTION = Integer.MIN_VALUE;

    enum State { ACTIVE, PREPARED, COMMITTED, ROLLED_BACK, MIXED }

    /** One branch and its script. */
    static final class ScriptedBranch {
        private final int prepareCode;
        private final Queue<Integer> decisionCodes;
        private volatile State state = State.ACTIVE;
        private volatile boolean hasOwnOutcome;
        private volatile boolean isHeuristic;

        /** XA_OK lets a call succeed, and so does every decision after the last of decisionCodes. */
        ScriptedBranch(int prepareCode, List<Integer> decisionCodes) {
            this.prepareCode = prepareCode;
            this.decisionCodes = new ArrayDeque<>(decisionCodes);
        }

        State getState() {
            return state;
        }

        /** Whether an error code, and not the manager's decision, has set the state. */
        boolean hasOwnOutcome() {
            return hasOwnOutcome;
        }

        /** Whether it has a heuristic outcome that the manager has not told it to forget. */
        boolean isHeuristic() {
            return isHeuristic;
        }

        private void runCall(int code, State nextState) throws XAException {
            if (code == XA_OK) {
                state = nextState;
                return;
            }
            if (code == RUNTIME_EXCEPTION) {
                throw new IllegalStateException("scripted failure");
            }
            if (findOutcome(code) != null) {
                state = findOutcome(code);
                hasOwnOutcome = true;
                isHeuristic = isHeuristicCode(code);
            }
            throw new XAException(code);
        }

        private void decideBranch(State decision) throws XAException {
            if (state == State.ACTIVE || state == State.PREPARED) {
                runCall(decisionCodes.isEmpty() ? XA_OK : decisionCodes.remove(), decision);
            } else {
                throw new XAException(!isHeuristic ? XAException.XAER_NOTA : switch (state) {
                    case COMMITTED -> XAException.XA_HEURCOM;
                    case ROLLED_BACK -> XAException.XA_HEURRB;
                    default -> XAException.XA_HEURMIX;
                });
            }
        }
    }

    private final Map<XalogXid, ScriptedBranch> branches = new HashMap<>();
    private ScriptedBranch nextBranch;

    static boolean isHeuristicCode(int code) {
        return code >= XAException.XA_HEURMIX && code <= XAException.XA_HEURHAZ;
    }

    /** Returns null if code reports no outcome. */
    static State findOutcome(int code) {
        return switch (code) {
            case XAException.XA_HEURCOM -> State.COMMITTED;
            case XAException.XA_HEURRB -> State.ROLLED_BACK;
            case XAException.XA_HEURMIX, XAException.XA_HEURHAZ -> State.MIXED;
            default -> code >= XAException.XA_RBBASE && code <= XAException.XA_RBEND ? State.ROLLED_BACK : null;
        };
    }

    /** For the next call of start. */
    synchronized void setNextBranch(ScriptedBranch branch) {
        nextBranch = branch;
    }

    private ScriptedBranch getBranch(Xid xid) {
        return branches.get(XalogXid.copyOf(xid));
    }

    @Override
    public synchronized void start(Xid xid, int flags) {
        branches.put(XalogXid.copyOf(xid), nextBranch);
    }

    @Override
    public void end(Xid xid, int flags) {
    }

    @Override
    public synchronized int prepare(Xid xid) throws XAException {
        getBranch(xid).runCall(getBranch(xid).prepareCode, State.PREPARED);
        return XA_OK;
    }

    @Override
    public synchronized void commit(Xid xid, boolean onePhase) throws XAException {
        getBranch(xid).decideBranch(State.COMMITTED);
    }

    @Override
    public synchronized void rollback(Xid xid) throws XAException {
        getBranch(xid).decideBranch(State.ROLLED_BACK);
    }

    @Override
    public synchronized void forget(Xid xid) {
        getBranch(xid).isHeuristic = false;
    }

    @Override
    public synchronized Xid[] recover(int flags) {
        return branches.entrySet().stream()
                .filter(entry -> entry.getValue().state == State.PREPARED || entry.getValue().isHeuristic)
                .map(Map.Entry::getKey)
                .toArray(Xid[]::new);
    }

    @Override
    public boolean isSameRM(XAResource other) {
        return other == this;
    }

    @Override
    public int getTransactionTimeout() {
        return 0;
    }

    @Override
    public boolean setTransactionTimeout(int seconds) {
        return false;
    }
}
