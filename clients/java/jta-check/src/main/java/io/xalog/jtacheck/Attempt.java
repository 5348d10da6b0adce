package io.xalog.jtacheck;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * One transaction, or one read outside a transaction, as its application saw it. Every key starts with the index of
 * its store. Times are from System.nanoTime, which on Linux is one clock for all processes.
 */
final class Attempt {
    /** The version of a register that no attempt has written. Any other version is its writer's ID. */
    static final String INITIAL_VERSION = "";
    static final String POSTGRES_PARTICIPANT = "postgres";

    enum Outcome {
        COMMITTED,
        ROLLED_BACK,
        UNKNOWN,
        /** The JVM ended during the commit. */
        UNREPORTED,
    }

    final String id;
    /** The same for all retries of one booking. */
    final String bookingId;
    /** The JVM's configuration and the transaction's resources. */
    final String label;
    final long startNanos;
    /** The store indexes and POSTGRES_PARTICIPANT. The attempt inserts a row with its ID in each. */
    final Set<String> participants = new TreeSet<>();
    final Map<String, String> readVersions = new TreeMap<>();
    /** The results of last-committed reads that had has_undecided_write. */
    final Map<String, String> flaggedVersions = new TreeMap<>();
    /** Each is also in readVersions, which therefore gives the order of a register's versions. */
    final Set<String> writtenKeys = new TreeSet<>();
    /** The copies of one counter, which every attempt increments either on all of its stores or on none. */
    final Map<String, Long> readCounters = new TreeMap<>();
    final Set<String> incrementedKeys = new TreeSet<>();
    Outcome outcome = Outcome.UNREPORTED;
    long endNanos = Long.MAX_VALUE;
    /** Null unless the application got an exception. */
    String failure;

    Attempt(String id, String bookingId, String label, long startNanos) {
        this.id = id;
        this.bookingId = bookingId;
        this.label = label;
        this.startNanos = startNanos;
    }

    void setOutcome(Outcome reportedOutcome, long reportNanos) {
        outcome = reportedOutcome;
        endNanos = reportNanos;
    }
}
