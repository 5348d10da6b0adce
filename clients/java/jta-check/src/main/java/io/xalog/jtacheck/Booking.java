package io.xalog.jtacheck;

import static io.xalog.jtacheck.Keys.encodeText;

import io.xalog.client.FleetSession;
import io.xalog.client.LastCommitted;
import io.xalog.client.OutcomeUnknownException;
import io.xalog.client.Retries;
import io.xalog.client.XalogClient;
import io.xalog.client.XalogException;
import io.xalog.client.XalogSession;
import io.xalog.jtacheck.Attempt.Outcome;
import jakarta.transaction.HeuristicRollbackException;
import jakarta.transaction.RollbackException;
import jakarta.transaction.Status;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import javax.transaction.xa.XAResource;

/** Runs the attempts of one booking under the manager, and records each before its commit and after its end. */
final class Booking {
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(8);
    private static final Duration FAILURE_BACKOFF = Duration.ofMillis(20);
    /** Shorter than a JVM's pause, so that the manager's timeout races with the resumed commit. */
    private static final int TRANSACTION_TIMEOUT_SECONDS = 3;

    enum Resources {
        FLEET,
        PER_STORE,
        /** The first store has a resource of its own. */
        FLEET_AND_STORE,
    }

    private final BookingProcess process;
    private final Random random;
    private final String id;
    private final Resources resources;
    private final boolean usesPostgres;
    private Attempt attempt;

    Booking(BookingProcess process, Random random) {
        this.process = process;
        this.random = random;
        id = process.createId();
        boolean mayPrepare = process.settings.mode() == JvmSettings.Mode.PERSISTENT;
        resources = mayPrepare ? Resources.values()[random.nextInt(Resources.values().length)] : Resources.FLEET;
        usesPostgres = mayPrepare && random.nextBoolean();
    }

    void runBooking() {
        try {
            if (random.nextBoolean()) {
                Retries.runTransaction(RETRY_TIMEOUT, this::runAttempt);
            } else {
                runAttempt();
            }
            attempt.readVersions.keySet().stream().filter(key -> random.nextInt(8) == 0)
                    .forEach(this::readLastCommittedVersion);
            attempt.writtenKeys.stream().filter(key -> random.nextInt(4) == 0).forEach(this::readCommittedVersion);
        } catch (Exception failure) {
            Thread.interrupted();
            resolveOutcome(failure);
            LockSupport.parkNanos(FAILURE_BACKOFF.toNanos());
        }
    }

    private void runAttempt() throws Exception {
        String label = process.settings.manager() + " " + process.settings.mode() + " " + resources
                + (usesPostgres ? "+POSTGRES" : "");
        attempt = new Attempt(process.createId(), id, label, System.nanoTime());
        try {
            process.manager.setTransactionTimeout(TRANSACTION_TIMEOUT_SECONDS);
            process.manager.begin();
            runOperations();
        } catch (Exception failure) {
            recordFailure(Outcome.ROLLED_BACK, failure);
            if (process.manager.getStatus() != Status.STATUS_NO_TRANSACTION) {
                process.manager.rollback();
            }
            throw failure;
        }
        process.history.appendAttempt(attempt);
        process.waitForCommitPermission();
        try {
            process.manager.commit();
        } catch (Exception failure) {
            boolean isRollback = failure instanceof RollbackException || failure instanceof HeuristicRollbackException;
            recordFailure(isRollback ? Outcome.ROLLED_BACK : Outcome.UNKNOWN, failure);
            throw failure;
        }
        recordOutcome(attempt, Outcome.COMMITTED);
        process.presentCounterKeys.addAll(attempt.incrementedKeys);
        if (!attempt.writtenKeys.isEmpty()) {
            process.commitCount.incrementAndGet();
        }
    }

    private void runOperations() throws Exception {
        // The order of enlistment is that of the votes, and the last resource may be committed in one phase.
        boolean isPostgresFirst = random.nextBoolean();
        if (usesPostgres && isPostgresFirst) {
            insertPostgresRow();
        }
        new Workload(attempt, enlistSessions(), process.settings.coldRegisterCount(), process.presentCounterKeys,
                random).runOperations();
        if (usesPostgres && !isPostgresFirst) {
            insertPostgresRow();
        }
    }

    /** Returns the sessions of two or more stores, by store index. */
    private Map<Integer, XalogSession> enlistSessions() throws Exception {
        int storeCount = process.clients.size();
        int sessionCount = random.nextInt(2, storeCount + 1);
        FleetSession fleetSession = null;
        Map<Integer, XalogSession> sessions = new LinkedHashMap<>();
        for (int storeIndex : random.ints(0, storeCount).distinct().limit(sessionCount).toArray()) {
            XalogClient client = process.clients.get(storeIndex);
            if (resources == Resources.PER_STORE || resources == Resources.FLEET_AND_STORE && sessions.isEmpty()) {
                sessions.put(storeIndex, client.createSession());
                enlistResource(sessions.get(storeIndex).getXAResource());
                continue;
            }
            if (fleetSession == null) {
                fleetSession = process.fleet.createSession();
                enlistResource(fleetSession.getXAResource());
            }
            sessions.put(storeIndex, fleetSession.getSession(client));
        }
        return sessions;
    }

    private void enlistResource(XAResource resource) throws Exception {
        if (!process.manager.getTransaction().enlistResource(resource)) {
            throw new IllegalStateException("the manager refused " + resource);
        }
    }

    private void insertPostgresRow() throws SQLException {
        attempt.participants.add(Attempt.POSTGRES_PARTICIPANT);
        try (Connection connection = process.postgres.getConnection();
                PreparedStatement insert = connection.prepareStatement("INSERT INTO attempts VALUES (?)")) {
            insert.setString(1, attempt.id);
            insert.executeUpdate();
        }
    }

    /** A one-sync commit is acknowledged before the stores have it, so this read races with its delivery. */
    private void readCommittedVersion(String key) {
        Attempt read = new Attempt(process.createId(), null, "read outside a transaction", System.nanoTime());
        XalogClient client = process.clients.get(Keys.getStoreIndex(key));
        read.readVersions.put(key, Keys.decodeVersion(key, client.get(encodeText(key))));
        recordOutcome(read, Outcome.COMMITTED);
    }

    /** Without the flag, the result is held to the standard of any other read. */
    private void readLastCommittedVersion(String key) {
        Attempt read = new Attempt(process.createId(), null, "last-committed read", System.nanoTime());
        LastCommitted<byte[]> result = process.clients.get(Keys.getStoreIndex(key)).getLastCommitted(encodeText(key));
        (result.hasUndecidedWrite() ? read.flaggedVersions : read.readVersions)
                .put(key, Keys.decodeVersion(key, result.value()));
        recordOutcome(read, Outcome.COMMITTED);
    }

    /** The checker holds the answer to the same standard as a manager's report. */
    private void resolveOutcome(Exception failure) {
        listCauses(failure).filter(OutcomeUnknownException.class::isInstance).findFirst().ifPresent(cause -> {
            try {
                boolean isCommitted = process.fleet.resolveOutcome(((OutcomeUnknownException) cause).getXid());
                attempt.failure += ", then resolveOutcome";
                recordOutcome(attempt, isCommitted ? Outcome.COMMITTED : Outcome.ROLLED_BACK);
            } catch (OutcomeUnknownException expected) {
                // The stores are still unreachable, and the recorded outcome stays UNKNOWN.
            }
        });
    }

    private static Stream<Throwable> listCauses(Throwable failure) {
        return Stream.concat(Stream.of(failure), Stream.concat(Stream.of(failure.getCause()),
                Stream.of(failure.getSuppressed())).filter(Objects::nonNull).flatMap(Booking::listCauses));
    }

    private void recordFailure(Outcome outcome, Exception failure) {
        attempt.failure = failure instanceof XalogException refusal ? refusal.getCode().name()
                : failure.getClass().getSimpleName();
        if (!(failure instanceof XalogException || failure instanceof RollbackException)) {
            new Exception("attempt " + attempt.id + " is " + outcome, failure).printStackTrace();
        }
        recordOutcome(attempt, outcome);
    }

    private void recordOutcome(Attempt finishedAttempt, Outcome outcome) {
        finishedAttempt.setOutcome(outcome, System.nanoTime());
        process.history.appendAttempt(finishedAttempt);
    }
}
