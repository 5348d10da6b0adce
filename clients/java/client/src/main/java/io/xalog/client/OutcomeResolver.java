package io.xalog.client;

import io.xalog.v1.BranchState;
import io.xalog.v1.RollbackResponse;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Settles a one-phase commit that got no response, by a rollback. On a store whose outcomes expire, the rollback of
 * an unknown XID is proof only if the commit is too recent to have expired.
 */
final class OutcomeResolver {
    /** When the commits started that were reported as unknown. Any client of this JVM may ask again, and repeatedly. */
    private static final Map<XalogXid, Long> START_NANOS = new ConcurrentHashMap<>();

    private OutcomeResolver() {
    }

    /** For the commit itself, which was sent after startNanos. */
    static boolean resolveCommit(NodeApi node, XalogXid xid, long startNanos) {
        START_NANOS.putIfAbsent(xid, startNanos);
        boolean isCommitted = resolveOutcome(node, xid);
        START_NANOS.remove(xid);
        return isCommitted;
    }

    /** See {@link XalogClient#resolveOutcome}. */
    static boolean resolveOutcome(NodeApi node, XalogXid xid) {
        RollbackResponse response;
        try {
            response = node.rollback(xid);
        } catch (XalogException exception) {
            if (exception.isDecidedAs(BranchState.BRANCH_STATE_COMMITTED)) {
                return true;
            }
            throw new OutcomeUnknownException(xid, exception);
        }
        Long startNanos = START_NANOS.get(xid);
        if (response.hasRetainedAgeMs() && (startNanos == null || Long.compareUnsigned(
                TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos), response.getRetainedAgeMs()) >= 0)) {
            throw new OutcomeUnknownException(xid, "the node has no record of it, and it may have expired", null);
        }
        return false;
    }
}
