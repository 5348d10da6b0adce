package io.xalog.client.internal.recovery;

import java.util.concurrent.ThreadLocalRandom;

/**
 * Selects the rounds in which a resolver scans one store. An idle store's scans only detect a silent leader, and one
 * resolver that finds its successor is enough. A skipped scan shows that another was recent, so the resolvers back off
 * until one scan in three gets a listing: about 8 a second, or 40 from 500 JVMs. Not thread-safe.
 */
final class ScanBackoff {
    private static final int LISTING_WEIGHT = 2;
    /** A few resolvers almost never exceed this score. Each further point doubles the interval. */
    private static final int BACKOFF_SCORE = 5;
    private static final int MAX_SCORE = BACKOFF_SCORE + 4;

    private int score;
    private boolean omitsNextRound;

    void recordScan(boolean isSkipped) {
        score = isSkipped ? Math.min(score + 1, MAX_SCORE) : Math.max(score - LISTING_WEIGHT, 0);
        // The resolver that got the listing keeps the short interval.
        omitsNextRound = isSkipped;
    }

    /** The choice is random, so that resolvers which started together leave no long gap. */
    boolean tryStartScan(boolean isStoreIdle) {
        if (isStoreIdle && score > BACKOFF_SCORE) {
            omitsNextRound = false;
            return ThreadLocalRandom.current().nextInt(1 << (score - BACKOFF_SCORE)) == 0;
        }
        boolean isDue = !omitsNextRound;
        omitsNextRound = false;
        return isDue;
    }
}
