package io.xalog.client.internal.commit;

import io.xalog.client.InternalAccess;
import io.xalog.client.XalogClient;
import io.xalog.client.XalogException;
import io.xalog.client.XalogXid;
import io.xalog.client.internal.Failures;
import io.xalog.client.internal.transport.StoreStub;
import io.xalog.v1.BranchState;
import io.xalog.v1.RollbackResponse;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Settles a one-phase commit that got no response, by a rollback. On a store whose outcomes expire, the rollback of
 * an unknown XID is proof only if the commit is too recent to have expired.
 */
public final class OutcomeResolver {
    /** When the commits started that were reported as unknown. Any client of this JVM may ask again, and repeatedly. */
    private static final Map<XalogXid, CommitTime> COMMIT_TIMES = new ConcurrentHashMap<>();

    private OutcomeResolver() {
    }

    /** The monotonic clock stops while the machine is suspended, and the wall clock may step back. */
    public record CommitTime(long monotonicNanos, long unixMillis) {
        public static CommitTime now() {
            return new CommitTime(System.nanoTime(), System.currentTimeMillis());
        }

        public long getAgeMillis() {
            return Math.max(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - monotonicNanos),
                    System.currentTimeMillis() - unixMillis);
        }

        /** If both of this machine's clocks have stopped, only the node's has that time. */
        boolean mayHaveExpired(RollbackResponse response) {
            long ageMillis = Math.max(getAgeMillis(), response.getTimeUnixMs() - unixMillis);
            return Long.compareUnsigned(ageMillis, response.getRetainedAgeMs()) >= 0;
        }
    }

    /** For the commit itself, which was sent after commitTime. */
    public static boolean resolveCommit(StoreStub stub, XalogXid xid, CommitTime commitTime) {
        COMMIT_TIMES.putIfAbsent(xid, commitTime);
        boolean isCommitted = resolveOutcome(stub, xid);
        COMMIT_TIMES.remove(xid);
        return isCommitted;
    }

    /** See {@link XalogClient#resolveOutcome}. */
    public static boolean resolveOutcome(StoreStub stub, XalogXid xid) {
        RollbackResponse response;
        try {
            response = stub.rollBackToResolve(xid);
        } catch (XalogException exception) {
            if (Failures.isDecidedAs(exception, BranchState.BRANCH_STATE_COMMITTED)) {
                return true;
            }
            throw InternalAccess.createUnknownOutcome(xid, exception.getError().getMessage(), exception);
        }
        CommitTime commitTime = COMMIT_TIMES.get(xid);
        if (response.hasRetainedAgeMs() && (commitTime == null || commitTime.mayHaveExpired(response))) {
            throw InternalAccess.createUnknownOutcome(
                    xid, "the node has no record of it, and it may have expired", null);
        }
        return false;
    }
}
