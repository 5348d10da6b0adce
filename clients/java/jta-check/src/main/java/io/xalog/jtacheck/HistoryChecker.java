package io.xalog.jtacheck;

import io.xalog.jtacheck.Attempt.Outcome;
import io.xalog.jtacheck.DependencyGraph.Edge;
import io.xalog.jtacheck.Violation.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Checks the applications' history against the final state. The rows, not the reports, say what has committed. */
final class HistoryChecker {
    private final List<Attempt> attempts;
    private final FinalState state;
    private final Map<String, Attempt> committedAttempts = new HashMap<>();
    private final List<Violation> violations = new ArrayList<>();

    private HistoryChecker(List<Attempt> history, FinalState state) {
        attempts = new ArrayList<>(history);
        attempts.add(state.finalRead());
        this.state = state;
    }

    static List<Violation> findViolations(List<Attempt> history, FinalState state) {
        if (!state.inDoubtBranches().isEmpty()) {
            // Their locks have prevented the final read.
            return state.inDoubtBranches().stream().map(branch -> new Violation(Kind.IN_DOUBT, branch)).toList();
        }
        HistoryChecker checker = new HistoryChecker(history, state);
        checker.attempts.forEach(checker::checkOutcome);
        checker.checkBookings();
        checker.attempts.forEach(checker::checkReadVersions);
        checker.checkSerialOrder();
        checker.checkCounters();
        return checker.violations;
    }

    private void addViolation(Kind kind, String format, Object... arguments) {
        violations.add(new Violation(kind, format.formatted(arguments)));
    }

    private void checkOutcome(Attempt attempt) {
        Set<String> locations = state.rowLocations().getOrDefault(attempt.id, Set.of());
        if (locations.isEmpty() && attempt.outcome != Outcome.COMMITTED) {
            return;
        }
        committedAttempts.put(attempt.id, attempt);
        if (!locations.equals(attempt.participants)) {
            addViolation(locations.isEmpty() ? Kind.LOST : Kind.SPLIT, "%s (%s) is %s, and has rows on %s of %s",
                    attempt.id, attempt.label, attempt.outcome, locations, attempt.participants);
        } else if (attempt.outcome == Outcome.ROLLED_BACK) {
            addViolation(Kind.FALSE_ROLLBACK, "%s (%s) has committed after the failure %s", attempt.id, attempt.label,
                    attempt.failure);
        }
    }

    private void checkBookings() {
        Set<String> bookingIds = new HashSet<>();
        state.rowLocations().forEach((id, locations) -> {
            Attempt attempt = committedAttempts.get(id);
            if (attempt == null) {
                addViolation(Kind.FALSE_ROLLBACK, "%s has rows on %s, but never called commit", id, locations);
            } else if (!bookingIds.add(attempt.bookingId)) {
                addViolation(Kind.REPEATED, "%s is a second commit of booking %s", id, attempt.bookingId);
            }
        });
    }

    private void checkReadVersions(Attempt reader) {
        reader.readVersions.forEach((key, version) -> {
            Attempt writer = committedAttempts.get(version);
            if (!version.equals(Attempt.INITIAL_VERSION) && (writer == null || !writer.writtenKeys.contains(key))) {
                addViolation(Kind.UNCOMMITTED_READ, "%s read version %s of %s", reader.id, version, key);
            }
        });
    }

    /** Every attempt that starts later must see the commit. Without a report, only the final read must. */
    private long getVisibilityNanos(Attempt attempt) {
        return attempt.outcome == Outcome.COMMITTED ? attempt.endNanos : state.finalRead().startNanos - 1;
    }

    private void checkSerialOrder() {
        DependencyGraph graph = new DependencyGraph();
        addVersionEdges(graph);
        addTimeEdges(graph);
        List<Edge> cycle = graph.findCycle();
        if (!cycle.isEmpty()) {
            addViolation(Kind.NOT_SERIALIZABLE, "%s", cycle.stream().filter(edge -> edge.reason() != null)
                    .map(edge -> edge.source() + " < " + edge.target() + " (" + edge.reason() + ")")
                    .collect(Collectors.joining(", ")));
        }
    }

    private void addVersionEdges(DependencyGraph graph) {
        Map<Map.Entry<String, String>, List<String>> overwriterIds = new HashMap<>();
        for (Attempt writer : committedAttempts.values()) {
            for (String key : writer.writtenKeys) {
                overwriterIds.computeIfAbsent(Map.entry(key, writer.readVersions.get(key)), read -> new ArrayList<>())
                        .add(writer.id);
            }
        }
        for (Attempt reader : committedAttempts.values()) {
            reader.readVersions.forEach((key, version) -> {
                graph.addEdge(version, reader.id, "the second read the first's " + key);
                overwriterIds.getOrDefault(Map.entry(key, version), List.of()).stream()
                        .filter(id -> !id.equals(reader.id))
                        .forEach(id -> graph.addEdge(reader.id, id, "the first did not see the second's " + key));
            });
        }
    }

    /** A chain with one node for each acknowledgement replaces a quadratic number of edges. */
    private void addTimeEdges(DependencyGraph graph) {
        TreeSet<Long> times = new TreeSet<>();
        committedAttempts.values().forEach(attempt -> times.add(getVisibilityNanos(attempt)));
        times.headSet(times.last()).forEach(time -> graph.addEdge(time + " ns", times.higher(time) + " ns", null));
        for (Attempt attempt : committedAttempts.values()) {
            graph.addEdge(attempt.id, getVisibilityNanos(attempt) + " ns", "acknowledgement");
            Long earlierTime = times.lower(attempt.startNanos);
            if (earlierTime != null) {
                graph.addEdge(earlierTime + " ns", attempt.id, "start");
            }
        }
    }

    private void checkCounters() {
        Map<String, List<Attempt>> increments = new HashMap<>();
        state.counters().keySet().forEach(key -> increments.put(key, new ArrayList<>()));
        committedAttempts.values().forEach(attempt -> attempt.incrementedKeys.forEach(
                key -> increments.computeIfAbsent(key, absentKey -> new ArrayList<>()).add(attempt)));
        increments.forEach((key, writers) -> {
            long value = state.counters().getOrDefault(key, 0L);
            if (value != writers.size()) {
                addViolation(Kind.WRONG_COUNTER, "%s is %d after %d committed increments", key, value, writers.size());
            }
        });
        for (Attempt reader : committedAttempts.values()) {
            if (Set.copyOf(reader.readCounters.values()).size() > 1) {
                addViolation(Kind.WRONG_COUNTER, "%s read unequal copies: %s", reader.id, reader.readCounters);
            }
            reader.readCounters.forEach((key, value) -> {
                List<Attempt> writers = increments.getOrDefault(key, List.of());
                long minimum = writers.stream().filter(other -> getVisibilityNanos(other) < reader.startNanos).count();
                long maximum = writers.stream().filter(other -> other.startNanos < reader.endNanos).count();
                if (value < minimum || value > maximum) {
                    addViolation(Kind.WRONG_COUNTER, "%s read %d from %s; expected %d to %d", reader.id, value, key,
                            minimum, maximum);
                }
            });
        }
    }
}
