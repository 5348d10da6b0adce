package io.xalog.client.internal.commit;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.client.internal.commit.OutcomeResolver.CommitTime;
import io.xalog.v1.RollbackResponse;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CommitTimeTest {
    private static final long HOUR_MILLIS = TimeUnit.HOURS.toMillis(1);

    @Test
    void ageIncludesSuspensionOfMachine() {
        CommitTime now = CommitTime.now();
        long startMillis = now.unixMillis() - 2 * HOUR_MILLIS;
        assertTrue(new CommitTime(now.monotonicNanos(), startMillis).getAgeMillis() > HOUR_MILLIS);
    }

    @Test
    void commitThatIsOldByTheNodesClockMayHaveExpired() {
        CommitTime now = CommitTime.now();
        RollbackResponse.Builder response = RollbackResponse.newBuilder().setRetainedAgeMs(HOUR_MILLIS);
        assertFalse(now.mayHaveExpired(response.build()));
        assertFalse(now.mayHaveExpired(response.setTimeUnixMs(now.unixMillis() - HOUR_MILLIS).build()));
        assertTrue(now.mayHaveExpired(response.setTimeUnixMs(now.unixMillis() + HOUR_MILLIS).build()));
    }

    @Test
    void ageIgnoresBackwardStepOfWallClock() {
        CommitTime now = CommitTime.now();
        long startNanos = now.monotonicNanos() - TimeUnit.HOURS.toNanos(1);
        assertTrue(new CommitTime(startNanos, now.unixMillis() + HOUR_MILLIS).getAgeMillis() >= HOUR_MILLIS);
    }
}
