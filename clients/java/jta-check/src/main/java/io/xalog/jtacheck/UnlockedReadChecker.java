package io.xalog.jtacheck;

import io.xalog.jtacheck.SnapshotRecord.Feed;
import io.xalog.jtacheck.SnapshotRecord.FeedCommit;
import io.xalog.jtacheck.Violation.Kind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Checks flagged last-committed reads, snapshots and feeds, which take no locks, against the order of
 * each register's versions. Requires a history without other violations, in which that order is unique.
 */
final class UnlockedReadChecker {
    /** A version of a register. Its index is 0 for the initial one, which has no writer. */
    private record Version(int index, Attempt writer) {
    }

    private final FinalState state;
    private final Map<String, Attempt> writers = new HashMap<>();
    /** By key and version, the attempt that replaced it. */
    private final Map<Map.Entry<String, String>, Attempt> overwriters = new HashMap<>();
    /** By key and version, the attempts that have read it and written any key. */
    private final Map<Map.Entry<String, String>, List<Attempt>> readers = new HashMap<>();
    private final Map<String, Map<String, Version>> versionsByKey = new HashMap<>();
    private final Map<String, List<Attempt>> incrementers = new HashMap<>();
    private final List<Violation> violations = new ArrayList<>();

    private UnlockedReadChecker(List<Attempt> history, FinalState state) {
        this.state = state;
        history.stream().filter(attempt -> state.rowLocations().containsKey(attempt.id)).forEach(writer -> {
            writers.put(writer.id, writer);
            writer.writtenKeys.forEach(key -> overwriters.put(Map.entry(key, writer.readVersions.get(key)), writer));
            writer.readVersions.forEach(
                    (key, id) -> readers.computeIfAbsent(Map.entry(key, id), read -> new ArrayList<>()).add(writer));
            writer.incrementedKeys.forEach(
                    key -> incrementers.computeIfAbsent(key, absentKey -> new ArrayList<>()).add(writer));
        });
    }

    static List<Violation> findViolations(List<Attempt> history, List<SnapshotRecord> snapshots, FinalState state) {
        UnlockedReadChecker checker = new UnlockedReadChecker(history, state);
        history.forEach(read -> read.flaggedVersions.forEach((key, id) -> checker.checkVersion(read, key, id, true)));
        for (SnapshotRecord snapshot : snapshots) {
            checker.checkSnapshotRegisters(snapshot);
            checker.checkSnapshotCounters(snapshot);
            snapshot.feeds.forEach(feed -> checker.checkFeed(snapshot.read, feed));
        }
        return checker.violations;
    }

    private void addViolation(Kind kind, String format, Object... arguments) {
        violations.add(new Violation(kind, format.formatted(arguments)));
    }

    /** Returns null unless id is a committed version of key. */
    private Version findVersion(String key, String id) {
        return versionsByKey.computeIfAbsent(key, absentKey -> {
            Map<String, Version> versions = new HashMap<>(Map.of(Attempt.INITIAL_VERSION, new Version(0, null)));
            for (Attempt writer = findOverwriter(key, Attempt.INITIAL_VERSION); writer != null;
                    writer = findOverwriter(key, writer.id)) {
                versions.put(writer.id, new Version(versions.size(), writer));
            }
            return versions;
        }).get(id);
    }

    private Attempt findOverwriter(String key, String id) {
        return overwriters.get(Map.entry(key, id));
    }

    private static boolean isAcknowledgedBefore(Attempt writer, Attempt read) {
        return writer.outcome == Attempt.Outcome.COMMITTED && writer.endNanos < read.startNanos;
    }

    /** A flagged read may lack one version: the next writer locks the key only once the store has that commit. */
    private void checkVersion(Attempt read, String key, String id, boolean isFlagged) {
        Version version = findVersion(key, id);
        if (version == null || version.writer != null && version.writer.startNanos > read.endNanos) {
            addViolation(Kind.UNCOMMITTED_READ, "%s read version %s of %s", read.id, id, key);
            return;
        }
        Attempt writer = findOverwriter(key, id);
        if (isFlagged && writer != null) {
            writer = findOverwriter(key, writer.id);
        }
        while (writer != null && writer.outcome != Attempt.Outcome.COMMITTED) {
            writer = findOverwriter(key, writer.id);
        }
        if (writer != null && isAcknowledgedBefore(writer, read)) {
            addViolation(Kind.STALE_READ, "%s read version %s of %s, %s the flag, after the acknowledgement of %s",
                    read.id, id, key, isFlagged ? "with" : "without", writer.id);
        }
    }

    private static boolean isFlagged(SnapshotRecord snapshot, String key) {
        return snapshot.flaggedStoreIndexes.contains(Keys.getStoreIndex(key));
    }

    private void checkSnapshotRegisters(SnapshotRecord snapshot) {
        Map<String, String> shownVersions = snapshot.read.readVersions;
        shownVersions.forEach((key, id) -> {
            checkVersion(snapshot.read, key, id, isFlagged(snapshot, key));
            Attempt writer = writers.get(id);
            if (writer == null) {
                return;
            }
            for (String otherKey : listMissingWrites(shownVersions, writer)) {
                addViolation(Kind.SPLIT_SNAPSHOT, "%s shows %s in %s, but not in %s", snapshot.read.id, id, key,
                        otherKey);
            }
            for (Attempt reader : readers.getOrDefault(Map.entry(key, writer.readVersions.get(key)), List.of())) {
                if (reader != writer && !listMissingWrites(shownVersions, reader).isEmpty()) {
                    addViolation(Kind.NOT_SERIALIZABLE, "%s shows %s in %s, but not %s, which read the version before",
                            snapshot.read.id, id, key, reader.id);
                }
            }
        });
    }

    /** The keys of which shownVersions has a version from before the writer's. */
    private List<String> listMissingWrites(Map<String, String> shownVersions, Attempt writer) {
        return writer.writtenKeys.stream().filter(key -> {
            Version shown = findVersion(key, shownVersions.get(key));
            return shown != null && shown.index < findVersion(key, writer.id).index;
        }).toList();
    }

    private void checkSnapshotCounters(SnapshotRecord snapshot) {
        Attempt read = snapshot.read;
        Map<String, Long> firstCopies = new HashMap<>();
        incrementers.forEach((key, attempts) -> {
            long value = read.readCounters.getOrDefault(key, 0L);
            if (firstCopies.computeIfAbsent(key.substring(key.indexOf('/')), name -> value) != value) {
                addViolation(Kind.SPLIT_SNAPSHOT, "%s has unequal copies of %s: %s", read.id, key, read.readCounters);
            }
            long minimum = isFlagged(snapshot, key) ? 0
                    : attempts.stream().filter(writer -> isAcknowledgedBefore(writer, read)).count();
            long maximum = attempts.stream().filter(writer -> writer.startNanos < read.endNanos).count();
            if (value < minimum || value > maximum) {
                addViolation(Kind.WRONG_COUNTER, "%s read %d from %s; expected %d to %d", read.id, value, key, minimum,
                        maximum);
            }
        });
    }

    /** Each commit raises one counter by 1, so the next commit of that counter reveals a skipped or repeated one. */
    private void checkFeed(Attempt snapshot, Feed feed) {
        Map<String, String> versions = new HashMap<>(snapshot.readVersions);
        Map<String, Long> counters = new HashMap<>(snapshot.readCounters);
        for (FeedCommit commit : feed.commits()) {
            if (!isNextCommit(commit, feed.storeIndex(), versions, counters)) {
                addViolation(Kind.WRONG_FEED, "the feed of store %d from %s has %s at index %d, after the counters %s",
                        feed.storeIndex(), snapshot.id, commit, feed.commits().indexOf(commit), counters);
                return;
            }
            versions.putAll(commit.versions());
            counters.putAll(commit.counters());
        }
        for (String key : selectKeys(feed.isComplete() ? state.counters().keySet() : Set.of(), feed.storeIndex())) {
            if (!state.counters().get(key).equals(counters.get(key))) {
                addViolation(Kind.WRONG_FEED, "the feed ended with %s = %d; expected %d", key, counters.get(key),
                        state.counters().get(key));
            }
        }
    }

    private boolean isNextCommit(
            FeedCommit commit, int storeIndex, Map<String, String> versions, Map<String, Long> counters) {
        Attempt writer = writers.get(commit.versions().values().stream().findFirst().orElse(null));
        if (writer == null) {
            return false;
        }
        Set<String> registerKeys = selectKeys(writer.writtenKeys, storeIndex);
        FeedCommit expected = new FeedCommit(
                registerKeys.stream().collect(Collectors.toMap(key -> key, key -> writer.id)),
                selectKeys(writer.incrementedKeys, storeIndex).stream()
                        .collect(Collectors.toMap(key -> key, key -> counters.getOrDefault(key, 0L) + 1)),
                List.of(Keys.getRowPrefix(storeIndex) + writer.id));
        return commit.equals(expected) && registerKeys.stream().filter(versions::containsKey)
                .allMatch(key -> versions.get(key).equals(writer.readVersions.get(key)));
    }

    private static Set<String> selectKeys(Collection<String> keys, int storeIndex) {
        return keys.stream().filter(key -> Keys.getStoreIndex(key) == storeIndex).collect(Collectors.toSet());
    }
}
