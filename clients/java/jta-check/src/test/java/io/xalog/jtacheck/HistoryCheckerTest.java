package io.xalog.jtacheck;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.xalog.jtacheck.Attempt.Outcome;
import io.xalog.jtacheck.Violation.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each test changes a valid history, in which two bookings have written a register and a counter on two stores. */
class HistoryCheckerTest {
    private final List<Attempt> history = new ArrayList<>();
    private final Attempt finalRead = new Attempt("final", null, "test", 100);
    private final FinalState state = new FinalState(new HashMap<>(), finalRead, new HashMap<>(), new ArrayList<>());
    private Attempt second;

    @BeforeEach
    void createValidHistory() {
        finalRead.setOutcome(Outcome.COMMITTED, 101);
        addCommit("first", 10, Map.of("0/key", "", "1/key", ""), "0", "1");
        second = addCommit("second", 30, Map.of("0/key", "first", "1/key", "first"), "0", "1");
        assertViolations();
    }

    /** The attempt takes 10 ns. A booking's ID is that of its attempts without their digits. */
    private Attempt addCommit(String id, long startNanos, Map<String, String> reads, String... writtenStores) {
        Attempt attempt = new Attempt(id, id.replaceAll("\\d", ""), "test", startNanos);
        attempt.readVersions.putAll(reads);
        for (String store : writtenStores) {
            attempt.participants.add(store);
            attempt.writtenKeys.add(store + "/key");
            attempt.incrementedKeys.add(store + "/counter");
            state.rowLocations().computeIfAbsent(id, key -> new HashSet<>()).add(store);
            state.counters().merge(store + "/counter", 1L, Long::sum);
            finalRead.readVersions.put(store + "/key", id);
        }
        attempt.setOutcome(Outcome.COMMITTED, startNanos + 10);
        history.add(attempt);
        return attempt;
    }

    private void assertViolations(Kind... expectedKinds) {
        List<Violation> violations = HistoryChecker.findViolations(history, state);
        assertEquals(Set.of(expectedKinds), violations.stream().map(Violation::kind).collect(Collectors.toSet()),
                violations::toString);
    }

    @Test
    void reportedCommitWithoutRowsIsLost() {
        state.rowLocations().remove("second");
        assertViolations(Kind.LOST);
    }

    @Test
    void rowsOnSomeParticipantsAreASplitEvenWithoutAReport() {
        second.setOutcome(Outcome.UNREPORTED, Long.MAX_VALUE);
        assertViolations();
        second.participants.add(Attempt.POSTGRES_PARTICIPANT);
        assertViolations(Kind.SPLIT);
    }

    @Test
    void retryAfterAnUnknownOutcomeRepeatsTheBooking() {
        second.outcome = Outcome.UNKNOWN;
        addCommit("second2", 50, Map.of("0/key", "second"), "0");
        assertViolations(Kind.REPEATED);
    }

    @Test
    void rowsAfterAReportedRollbackAreAFalseReport() {
        second.outcome = Outcome.ROLLED_BACK;
        assertViolations(Kind.FALSE_ROLLBACK);
    }

    @Test
    void rowsOfAnAttemptThatNeverCalledCommitAreAFalseReport() {
        state.rowLocations().put("unrecorded", Set.of("0"));
        assertViolations(Kind.FALSE_ROLLBACK);
    }

    @Test
    void evenAnAttemptThatRollsBackMustNotReadAnUncommittedVersion() {
        addCommit("writer", 50, Map.of("0/key", "second")).writtenKeys.add("0/key");
        addCommit("reader", 50, Map.of("0/key", "writer"));
        history.subList(2, 4).forEach(attempt -> attempt.outcome = Outcome.ROLLED_BACK);
        assertViolations(Kind.UNCOMMITTED_READ);
    }

    @Test
    void readMustSeeACommitOnlyAfterItsAcknowledgement() {
        addCommit("concurrent", 35, Map.of("0/key", "first"));
        assertViolations();
        addCommit("later", 50, Map.of("0/key", "first"));
        assertViolations(Kind.NOT_SERIALIZABLE);
        second.outcome = Outcome.UNKNOWN;
        assertViolations();
    }

    @Test
    void readOfHalfABookingIsNotSerializable() {
        addCommit("reader", 30, Map.of("0/key", "first", "1/key", "second"));
        assertViolations(Kind.NOT_SERIALIZABLE);
    }

    @Test
    void writeSkewIsNotSerializable() {
        addCommit("left", 50, Map.of("0/key", "second", "1/key", "second"), "0");
        addCommit("right", 50, Map.of("0/key", "second", "1/key", "second"), "1");
        assertViolations(Kind.NOT_SERIALIZABLE);
    }

    @Test
    void finalReadMustSeeAnUnreportedCommit() {
        second.setOutcome(Outcome.UNREPORTED, Long.MAX_VALUE);
        finalRead.readVersions.put("1/key", "first");
        assertViolations(Kind.NOT_SERIALIZABLE);
    }

    @Test
    void finalCounterIsTheNumberOfCommittedIncrements() {
        state.counters().put("1/counter", 3L);
        assertViolations(Kind.WRONG_COUNTER);
    }

    @Test
    void copiesOfACounterAreEqualAndWithinTheBoundsOfTheirTime() {
        Map<String, Long> counters = addCommit("reader", 30, Map.of()).readCounters;
        counters.putAll(Map.of("0/counter", 1L, "1/counter", 1L));
        assertViolations();
        for (List<Long> values : List.of(List.of(1L, 2L), List.of(0L, 0L), List.of(3L, 3L))) {
            counters.putAll(Map.of("0/counter", values.get(0), "1/counter", values.get(1)));
            assertViolations(Kind.WRONG_COUNTER);
        }
    }

    @Test
    void branchMustNotStayInDoubt() {
        state.inDoubtBranches().add("a branch");
        assertViolations(Kind.IN_DOUBT);
    }

    @Test
    void fileKeepsTheLastCompleteLineOfEachAttempt(@TempDir Path directory) throws IOException {
        HistoryFile file = new HistoryFile(directory.resolve("history"));
        history.forEach(file::appendAttempt);
        second.outcome = Outcome.ROLLED_BACK;
        file.appendAttempt(second);
        Files.writeString(directory.resolve("history"), "{\"id\":\"second\"", StandardOpenOption.APPEND);
        history.clear();
        history.addAll(HistoryFile.readAttempts(directory));
        assertViolations(Kind.FALSE_ROLLBACK);
    }
}
