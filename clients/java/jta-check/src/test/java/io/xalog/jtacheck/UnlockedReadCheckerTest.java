package io.xalog.jtacheck;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.xalog.jtacheck.Attempt.Outcome;
import io.xalog.jtacheck.SnapshotRecord.Feed;
import io.xalog.jtacheck.SnapshotRecord.FeedCommit;
import io.xalog.jtacheck.Violation.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Attempt N writes a register and a counter on two stores, from 100 * N to 100 * N + 10 ns, for N from 1 to 3. */
class UnlockedReadCheckerTest {
    private final List<Attempt> history = new ArrayList<>();
    private final FinalState state = new FinalState(new HashMap<>(), null, new HashMap<>(), List.of());
    private SnapshotRecord snapshot;

    @BeforeEach
    void createValidHistory() {
        for (int number = 1; number <= 3; number++) {
            Attempt attempt = new Attempt(getVersion(number), null, "test", 100 * number);
            attempt.setOutcome(Outcome.COMMITTED, 100 * number + 10);
            for (String store : List.of("0", "1")) {
                attempt.readVersions.put(store + "/key", getVersion(number - 1));
                attempt.writtenKeys.add(store + "/key");
                attempt.incrementedKeys.add(store + "/counter");
                state.counters().put(store + "/counter", (long) number);
            }
            state.rowLocations().put(attempt.id, Set.of("0", "1"));
            history.add(attempt);
        }
        createSnapshot(150, 1);
        assertViolations();
    }

    private static String getVersion(int attemptNumber) {
        return attemptNumber == 0 ? Attempt.INITIAL_VERSION : "attempt-" + attemptNumber;
    }

    private void createSnapshot(long startNanos, int lastAttemptNumber) {
        snapshot = new SnapshotRecord(new Attempt("snapshot", null, "test", startNanos));
        snapshot.read.setOutcome(Outcome.COMMITTED, startNanos + 1);
        for (String store : List.of("0", "1")) {
            snapshot.read.readVersions.put(store + "/key", getVersion(lastAttemptNumber));
            snapshot.read.readCounters.put(store + "/counter", (long) lastAttemptNumber);
        }
    }

    private List<FeedCommit> setFeed(boolean isComplete, int... attemptNumbers) {
        List<FeedCommit> commits = new ArrayList<>();
        for (int number : attemptNumbers) {
            commits.add(new FeedCommit(Map.of("0/key", getVersion(number)),
                    new HashMap<>(Map.of("0/counter", (long) number)),
                    new ArrayList<>(List.of(Keys.getRowPrefix(0) + getVersion(number)))));
        }
        snapshot.feeds.clear();
        snapshot.feeds.add(new Feed(0, commits, isComplete));
        return commits;
    }

    private void assertViolations(Kind... expectedKinds) {
        List<Violation> violations = UnlockedReadChecker.findViolations(history, List.of(snapshot), state);
        assertEquals(Set.of(expectedKinds), violations.stream().map(Violation::kind).collect(Collectors.toSet()),
                violations::toString);
    }

    @Test
    void snapshotShowsAnAttemptOnAllOfItsStoresOrNone() {
        createSnapshot(205, 1);
        snapshot.read.readVersions.put("1/key", getVersion(2));
        assertViolations(Kind.SPLIT_SNAPSHOT);
        createSnapshot(205, 1);
        snapshot.read.readCounters.put("1/counter", 2L);
        assertViolations(Kind.SPLIT_SNAPSHOT);
    }

    @Test
    void snapshotShowsEachAttemptThatHasReadAVersionWhichItShowsAsOverwritten() {
        Attempt reader = new Attempt("reader", null, "test", 150);
        reader.setOutcome(Outcome.COMMITTED, 300);
        reader.readVersions.putAll(Map.of("0/key", getVersion(1), "1/other", Attempt.INITIAL_VERSION));
        reader.writtenKeys.add("1/other");
        state.rowLocations().put(reader.id, Set.of("1"));
        history.add(reader);
        createSnapshot(250, 2);
        snapshot.read.readVersions.put("1/other", reader.id);
        assertViolations();
        snapshot.read.readVersions.put("1/other", Attempt.INITIAL_VERSION);
        assertViolations(Kind.NOT_SERIALIZABLE);
    }

    @Test
    void flagExcusesOneMissingVersion() {
        createSnapshot(250, 1);
        assertViolations(Kind.STALE_READ, Kind.WRONG_COUNTER);
        snapshot.flaggedStoreIndexes.addAll(Set.of(0, 1));
        assertViolations();
        Attempt read = new Attempt("read", null, "test", 350);
        history.add(read);
        read.flaggedVersions.put("0/key", getVersion(2));
        assertViolations();
        read.flaggedVersions.put("0/key", getVersion(1));
        assertViolations(Kind.STALE_READ);
    }

    @Test
    void snapshotLacksLaterAndRolledBackAttempts() {
        createSnapshot(150, 2);
        assertViolations(Kind.UNCOMMITTED_READ, Kind.WRONG_COUNTER);
        createSnapshot(350, 3);
        state.rowLocations().remove(getVersion(3));
        assertViolations(Kind.UNCOMMITTED_READ, Kind.WRONG_COUNTER);
    }

    @Test
    void feedHasExactlyTheCommitsThatItsSnapshotLacks() {
        setFeed(true, 2, 3);
        assertViolations();
        setFeed(false, 2);
        assertViolations();
        for (int[] attemptNumbers : new int[][] {{2}, {3}, {1, 2, 3}, {2, 2, 3}, {3, 2}, {2, 3, 4}}) {
            setFeed(true, attemptNumbers);
            assertViolations(Kind.WRONG_FEED);
        }
    }

    @Test
    void commitOfAFeedIsWholeAndHasItsCounter() {
        setFeed(false, 2).get(0).otherKeys().clear();
        assertViolations(Kind.WRONG_FEED);
        setFeed(false, 2).get(0).counters().put("0/counter", 1L);
        assertViolations(Kind.WRONG_FEED);
    }
}
