package io.xalog.client.internal.branch;

import io.xalog.client.internal.transport.MultiplexStream;
import io.xalog.client.internal.transport.StoreCall;
import java.util.concurrent.TimeUnit;

/**
 * A node delays an operator's decision until the vote is 1 s old. A commit that is sent in the first half of that time
 * therefore precedes the decision, unless a process pauses. model/jta_commits.pml checks the rule.
 */
public final class OperatorDelay {
    public static final long YOUNG_VOTE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int FIRST_PROTOCOL_VERSION = 2;

    private OperatorDelay() {
    }

    /** voteStartNanos precedes the request. Once the vote's stream has ended, the next leader may be an older node. */
    static boolean protectsVote(StoreCall vote, long voteStartNanos) {
        MultiplexStream stream = vote.findStream();
        return System.nanoTime() - voteStartNanos < YOUNG_VOTE_NANOS && stream != null && stream.acceptsRequests()
                && stream.getProtocolVersion() >= FIRST_PROTOCOL_VERSION;
    }
}
