package io.xalog.jtacheck;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What a fleet snapshot showed, and what the feeds from its positions returned. */
final class SnapshotRecord {
    /** One commit of a feed. otherKeys are those of the attempts' rows. */
    record FeedCommit(Map<String, String> versions, Map<String, Long> counters, List<String> otherKeys) {
    }

    /** With isComplete, the feed was read until after the final read. */
    record Feed(int storeIndex, List<FeedCommit> commits, boolean isComplete) {
    }

    /** Its times are those of the creation. Its counters are all that the stores have. */
    final Attempt read;
    /** The stores whose reads had has_undecided_write. */
    final Set<Integer> flaggedStoreIndexes = new HashSet<>();
    final Map<Integer, String> positions = new HashMap<>();
    final List<Feed> feeds = new ArrayList<>();

    SnapshotRecord(Attempt read) {
        this.read = read;
    }
}
