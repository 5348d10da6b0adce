package io.xalog.client.managers;

import static io.xalog.testing.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static javax.transaction.xa.XAResource.TMSTARTRSCAN;
import static javax.transaction.xa.XAResource.TMSUCCESS;
import static javax.transaction.xa.XAResource.TMSUSPEND;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.client.ConditionFailedException;
import io.xalog.client.FleetSession;
import io.xalog.client.Operations;
import io.xalog.client.Retries;
import io.xalog.client.XalogClient;
import io.xalog.client.XalogException;
import io.xalog.client.XalogFleet;
import io.xalog.client.XalogSession;
import io.xalog.testing.HookResource;
import io.xalog.testing.XalogNode;
import io.xalog.v1.ErrorCode;
import jakarta.transaction.HeuristicMixedException;
import jakarta.transaction.RollbackException;
import jakarta.transaction.Transaction;
import jakarta.transaction.TransactionManager;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import javax.transaction.xa.XAException;
import javax.transaction.xa.Xid;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an application sees through JTA. Each subclass runs these tests with one manager, in this JVM. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Execution(ExecutionMode.SAME_THREAD)
abstract class TransactionManagerTest {
    private final Manager managerKind;
    final List<XalogNode> nodes = new ArrayList<>();
    final List<XalogClient> clients = new ArrayList<>();
    TransactionManager manager;
    byte[] key;

    TransactionManagerTest(Manager managerKind) {
        this.managerKind = managerKind;
    }

    abstract void stopManager();

    @BeforeAll
    void startManager(@TempDir Path directory) throws Exception {
        for (int index = 0; index < 2; index++) {
            nodes.add(new XalogNode(directory.resolve("node" + index)));
            clients.add(XalogClient.newBuilder(nodes.get(index).getEndpoint())
                    .setLockTimeout(Duration.ofSeconds(30))
                    .setDeferredLocking(index == 1)
                    .build());
            clients.get(index).getStoreId();
        }
        manager = managerKind.start(directory.resolve("log"), clients, List.of());
    }

    @AfterAll
    void stopProcesses() {
        stopManager();
        clients.forEach(XalogClient::close);
        nodes.forEach(XalogNode::close);
    }

    @BeforeEach
    void createKey() {
        key = UUID.randomUUID().toString().getBytes(UTF_8);
    }

    XalogSession enlistSession(int nodeIndex) throws Exception {
        XalogSession session = clients.get(nodeIndex).createSession();
        assertTrue(manager.getTransaction().enlistResource(session.getXAResource()));
        return session;
    }

    List<Long> readCounters(byte[] counterKey) {
        return clients.stream()
                .map(client -> client.get(counterKey))
                .map(value -> value == null ? 0 : ByteBuffer.wrap(value).getLong())
                .toList();
    }

    boolean isLocked(int nodeIndex) {
        try (XalogClient reader =
                XalogClient.newBuilder(nodes.get(nodeIndex).getEndpoint()).setLockTimeout(Duration.ZERO).build()) {
            reader.get(key);
            return false;
        } catch (XalogException exception) {
            assertEquals(ErrorCode.ERROR_CODE_LOCK_CONFLICT, exception.getCode());
            return true;
        }
    }

    private void completeTransaction(boolean commits) throws Exception {
        if (commits) {
            manager.commit();
        } else {
            manager.rollback();
        }
    }

    Xid[] recoverXids(int nodeIndex) throws XAException {
        return clients.get(nodeIndex).createSession().getXAResource().recover(TMSTARTRSCAN);
    }

    void forgetBranches(int nodeIndex) throws XAException {
        for (Xid xid : recoverXids(nodeIndex)) {
            clients.get(nodeIndex).createSession().getXAResource().forget(xid);
        }
    }

    @Test
    void commitAndRollbackApplyToBothNodes() throws Exception {
        for (boolean commits : new boolean[] {true, false}) {
            manager.begin();
            enlistSession(0).add(key, -3);
            enlistSession(1).submit(Operations.add(key, 3));
            completeTransaction(commits);
            assertEquals(List.of(-3L, 3L), readCounters(key));
        }
    }

    @Test
    void singleParticipantCommitsAndEndsItsSession() throws Exception {
        manager.begin();
        XalogSession session = enlistSession(0);
        session.add(key, 1);
        manager.commit();
        assertThrows(IllegalStateException.class, () -> session.add(key, 1));
        assertEquals(List.of(1L, 0L), readCounters(key));
    }

    @Test
    void readOnlyParticipantDoesNotPreventTheCommit() throws Exception {
        for (int writerIndex = 0; writerIndex < 2; writerIndex++) {
            manager.begin();
            List<XalogSession> sessions = List.of(enlistSession(0), enlistSession(1));
            sessions.get(1 - writerIndex).get(key);
            sessions.get(writerIndex).submit(Operations.add(key, 1));
            manager.commit();
        }
        assertEquals(List.of(1L, 1L), readCounters(key));
    }

    @Test
    void secondSessionJoinsTheBranchOfTheFirst() throws Exception {
        manager.begin();
        XalogSession first = enlistSession(0);
        first.add(key, 1);
        manager.getTransaction().delistResource(first.getXAResource(), TMSUCCESS);
        assertEquals(2, enlistSession(0).add(key, 1));
        enlistSession(1).add(key, 1);
        manager.commit();
        assertEquals(List.of(2L, 1L), readCounters(key));
    }

    @Test
    void suspendedSessionServesAnotherTransaction() throws Exception {
        byte[] innerKey = Arrays.copyOf(key, key.length + 1);
        manager.begin();
        XalogSession session = enlistSession(0);
        session.add(key, 1);
        manager.getTransaction().delistResource(session.getXAResource(), TMSUSPEND);
        Transaction outer = manager.suspend();
        manager.begin();
        manager.getTransaction().enlistResource(session.getXAResource());
        session.add(innerKey, 1);
        manager.rollback();
        manager.resume(outer);
        // Atomikos resumes suspended resources by itself.
        if (managerKind == Manager.NARAYANA) {
            outer.enlistResource(session.getXAResource());
        }
        session.add(key, 1);
        manager.commit();
        assertEquals(List.of(2L, 0L), readCounters(key));
        assertEquals(List.of(0L, 0L), readCounters(innerKey));
    }

    /** REQUIRES_NEW suspends the transaction without delisting its resources. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sessionReusedAfterSuspendWritesToTheCurrentTransaction(boolean commitsInner) throws Exception {
        byte[] innerKey = Arrays.copyOf(key, key.length + 1);
        manager.begin();
        XalogSession session = enlistSession(0);
        session.add(key, 1);
        Transaction outer = manager.suspend();
        assertThrows(IllegalStateException.class, () -> session.add(innerKey, 10));
        manager.begin();
        assertThrows(IllegalStateException.class, () -> session.add(innerKey, 100));
        assertTrue(manager.getTransaction().enlistResource(session.getXAResource()));
        session.add(innerKey, 1);
        completeTransaction(commitsInner);
        manager.resume(outer);
        session.add(key, 1);
        completeTransaction(!commitsInner);
        assertEquals(List.of(commitsInner ? 0L : 2L, 0L), readCounters(key));
        assertEquals(List.of(commitsInner ? 1L : 0L, 0L), readCounters(innerKey));
    }

    @Test
    void sessionRefusesTheTransactionOfAnotherThread() throws Exception {
        manager.begin();
        XalogSession session = enlistSession(0);
        session.add(key, 1);
        FutureTask<Void> otherTransaction = new FutureTask<>(() -> {
            manager.begin();
            try {
                assertThrows(IllegalStateException.class, () -> session.add(key, 10));
            } finally {
                manager.rollback();
            }
            return null;
        });
        new Thread(otherTransaction).start();
        try {
            otherTransaction.get();
        } finally {
            manager.commit();
        }
        assertEquals(List.of(1L, 0L), readCounters(key));
    }

    @Test
    void workerThreadUsesAnEnlistedSession() throws Exception {
        manager.begin();
        XalogSession session = enlistSession(0);
        Thread worker = new Thread(() -> session.add(key, 1));
        worker.start();
        worker.join();
        manager.commit();
        assertEquals(List.of(1L, 0L), readCounters(key));
    }

    private static <T> T callOnNewThread(Callable<T> work) throws Exception {
        FutureTask<T> task = new FutureTask<>(work);
        new Thread(task).start();
        return task.get();
    }

    @Test
    void workerThreadCannotUseASessionInItsSecondTransaction() throws Exception {
        manager.begin();
        XalogSession session = enlistSession(0);
        manager.rollback();
        manager.begin();
        try {
            manager.getTransaction().enlistResource(session.getXAResource());
            session.add(key, 1);
            callOnNewThread(() -> assertThrows(IllegalStateException.class, () -> session.add(key, 10)));
        } finally {
            manager.commit();
        }
        assertEquals(List.of(1L, 0L), readCounters(key));
    }

    @Test
    void sessionThatAWorkerHasEnlistedBelongsToThatTransaction() throws Exception {
        XalogSession session = clients.get(0).createSession();
        for (int index = 0; index < 2; index++) {
            manager.begin();
            Transaction transaction = manager.getTransaction();
            try {
                callOnNewThread(() -> {
                    assertTrue(transaction.enlistResource(session.getXAResource()));
                    session.add(key, 1);
                    return null;
                });
                session.add(key, 10);
                callOnNewThread(() -> {
                    manager.begin();
                    try {
                        assertThrows(IllegalStateException.class, () -> session.add(key, 100));
                    } finally {
                        manager.rollback();
                    }
                    return null;
                });
            } finally {
                manager.commit();
            }
        }
        assertEquals(List.of(22L, 0L), readCounters(key));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void noThreadCanUseTheSessionOfASuspendedTransaction(int earlierSuspensionCount) throws Exception {
        manager.begin();
        XalogSession session = enlistSession(0);
        for (int index = 0; index < earlierSuspensionCount; index++) {
            manager.resume(manager.suspend());
        }
        callOnNewThread(() -> {
            session.add(key, 1);
            return null;
        });
        Transaction transaction = manager.suspend();
        try {
            callOnNewThread(() -> assertThrows(IllegalStateException.class, () -> session.add(key, 10)));
        } finally {
            manager.resume(transaction);
            manager.commit();
        }
        assertEquals(List.of(1L, 0L), readCounters(key));
    }

    @Test
    void threadThatHasResumedATransactionRemainsAWorker() throws Exception {
        manager.begin();
        XalogSession session = enlistSession(0);
        Transaction transaction = manager.suspend();
        ExecutorService pool = Executors.newSingleThreadExecutor();
        try {
            manager.resume(pool.submit(() -> {
                manager.resume(transaction);
                return manager.suspend();
            }).get());
            pool.submit(() -> session.add(key, 1)).get();
        } finally {
            pool.shutdown();
            manager.commit();
        }
        assertEquals(List.of(1L, 0L), readCounters(key));
    }

    @Test
    void unregisteredClientIsRefused() throws Exception {
        try (XalogClient unregistered = XalogClient.newBuilder(nodes.get(1).getEndpoint()).build();
                XalogFleet fleet = new XalogFleet(clients.get(0), unregistered)) {
            FleetSession fleetSession = fleet.createSession();
            for (XalogSession session : List.of(fleetSession.getSession(unregistered), unregistered.createSession())) {
                manager.begin();
                try {
                    String message = assertThrows(IllegalStateException.class, () -> {
                        manager.getTransaction().enlistResource(session.getXAResource());
                        session.add(key, 1);
                    }).getMessage();
                    assertTrue(message.contains(unregistered.toString()), message);
                } finally {
                    manager.rollback();
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void swallowedFailureRollsBackTheTransaction(boolean hasSecondParticipant) throws Exception {
        manager.begin();
        if (hasSecondParticipant) {
            enlistSession(1).add(key, 1);
        }
        XalogSession session = enlistSession(0);
        session.add(key, 1);
        assertThrows(XalogException.class, () -> session.add(key, -2, 0));
        assertThrows(RollbackException.class, manager::commit);
        assertEquals(List.of(0L, 0L), readCounters(key));
    }

    @Test
    void deferredFailureRollsBackThePreparedParticipant() throws Exception {
        manager.begin();
        enlistSession(0).add(key, 1);
        Executable submit = () -> enlistSession(1).submit(Operations.add(key, -1, 0));
        if (managerKind == Manager.NARAYANA) {
            assertDoesNotThrow(submit);
        } else {
            assertThrows(ConditionFailedException.class, submit);
        }
        assertThrows(RollbackException.class, manager::commit);
        assertEquals(List.of(0L, 0L), readCounters(key));
    }

    /** Under Narayana the second client defers its locks, so the application gets a RollbackException. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void retriesCommitOnceAfterANodeFails(int nodeIndex) throws Exception {
        AtomicInteger attemptCount = new AtomicInteger();
        nodes.get(nodeIndex).kill();
        assertThrows(XalogException.class, clients.get(nodeIndex)::getStoreId);
        Retries.runTransaction(Duration.ofMinutes(1), () -> {
            if (attemptCount.incrementAndGet() == 2) {
                nodes.get(nodeIndex).start();
            }
            runBooking(key);
        });
        assertEquals(List.of(1L, 1L), readCounters(key));
    }

    @Test
    void timeoutRollsBackAndFailsLaterOperations() throws Exception {
        manager.setTransactionTimeout(10);
        manager.begin();
        manager.setTransactionTimeout(0);
        XalogSession session = enlistSession(0);
        session.add(key, 1);
        assertEquals(List.of(0L, 0L), readCounters(key));
        assertThrows(RuntimeException.class, () -> session.add(key, 1));
        assertThrows(RollbackException.class, manager::commit);
        assertEquals(List.of(0L, 0L), readCounters(key));
    }

    @Test
    void operatorRollbackAgainstTheDecisionIsReported() throws Exception {
        manager.begin();
        enlistSession(0).add(key, 1);
        manager.getTransaction().enlistResource(new HookResource(null, () -> {
            nodes.get(1).decideHeuristically("rollback", recoverXids(1)[0].toString());
            return null;
        }));
        enlistSession(1).add(key, 1);
        assertThrows(HeuristicMixedException.class, manager::commit);
        assertEquals(List.of(1L, 0L), readCounters(key));
        forgetBranches(1);
    }

    @Test
    void operatorCommitThatMatchesTheDecisionIsForgotten() throws Exception {
        manager.begin();
        manager.getTransaction().enlistResource(new HookResource(null, () -> {
            nodes.get(0).decideHeuristically("commit", recoverXids(0)[0].toString());
            return null;
        }));
        enlistSession(0).add(key, 1);
        manager.commit();
        assertEquals(List.of(1L, 0L), readCounters(key));
        waitUntil("the manager forgets the heuristic decision", () -> recoverXids(0).length == 0);
    }

    /** Each booking has a key of its own, so its two counters show its outcome on each node. */
    @Test
    void bookingsStayAtomicWhileNodesAreKilledUnderLoad() throws Exception {
        Map<String, Boolean> outcomes = new ConcurrentHashMap<>();
        AtomicInteger commitCount = new AtomicInteger();
        AtomicBoolean isRunning = new AtomicBoolean(true);
        Callable<Void> runBookings = () -> {
            while (isRunning.get()) {
                String bookingKey = UUID.randomUUID().toString();
                boolean isCommitted = tryBooking(bookingKey.getBytes(UTF_8));
                outcomes.put(bookingKey, isCommitted);
                commitCount.addAndGet(isCommitted ? 1 : 0);
            }
            return null;
        };
        ExecutorService executor = Executors.newCachedThreadPool();
        List<Future<Void>> threads = Stream.generate(() -> executor.submit(runBookings)).limit(8).toList();
        try {
            for (int round = 0; round <= 6; round++) {
                int expectedCount = commitCount.get() + 40;
                waitUntil("bookings commit", () -> commitCount.get() >= expectedCount);
                if (round < 6) {
                    nodes.get(round % 2).restart();
                }
            }
        } finally {
            isRunning.set(false);
            executor.shutdown();
        }
        for (Future<Void> thread : threads) {
            thread.get();
        }
        waitUntil("no branch is in doubt", () -> recoverXids(0).length + recoverXids(1).length == 0);
        assertTrue(outcomes.containsValue(false));
        outcomes.forEach((bookingKey, isCommitted) -> assertEquals(
                isCommitted ? List.of(1L, 1L) : List.of(0L, 0L), readCounters(bookingKey.getBytes(UTF_8)), bookingKey));
    }

    private boolean tryBooking(byte[] bookingKey) throws Exception {
        try {
            runBooking(bookingKey);
            return true;
        } catch (XalogException | RollbackException exception) {
            return false;
        }
    }

    private void runBooking(byte[] bookingKey) throws Exception {
        manager.begin();
        try {
            enlistSession(0).add(bookingKey, 1);
            enlistSession(1).submit(Operations.add(bookingKey, 1));
        } catch (XalogException exception) {
            manager.rollback();
            throw exception;
        }
        manager.commit();
    }

    /** Fails retryably, because the first node is down, and restarts that node. */
    void failRetryably() throws Exception {
        nodes.get(0).kill();
        try {
            clients.get(0).get(key);
        } finally {
            nodes.get(0).start();
        }
    }

    /** Another resource has the only write that the work's thread makes. */
    @ParameterizedTest
    @ValueSource(strings = {"none", "empty", "reader", "worker"})
    void retriesDoNotRepeatATransactionThatHasCommitted(String xalogParticipant) {
        AtomicInteger commitCount = new AtomicInteger();
        assertThrows(XalogException.class, () -> Retries.runTransaction(Duration.ofMinutes(1), () -> {
            assertEquals(0, commitCount.get());
            manager.begin();
            manager.getTransaction().enlistResource(new HookResource(null, commitCount::incrementAndGet));
            switch (xalogParticipant) {
                case "empty" -> enlistSession(1);
                case "reader" -> enlistSession(1).get(key);
                case "worker" -> addOnWorkerThread();
                default -> assertEquals("none", xalogParticipant);
            }
            manager.commit();
            failRetryably();
        }));
        assertEquals(1, commitCount.get());
    }

    @Test
    void retriesDoNotRepeatATransactionOfAThreadThatTheWorkCreated() {
        AtomicInteger commitCount = new AtomicInteger();
        assertThrows(XalogException.class, () -> Retries.runTransaction(Duration.ofMinutes(1), () -> {
            assertEquals(0, commitCount.get());
            FutureTask<Void> work = new FutureTask<>(() -> {
                manager.begin();
                manager.getTransaction().enlistResource(new HookResource(null, commitCount::incrementAndGet));
                manager.commit();
                return null;
            });
            new Thread(work).start();
            work.get();
            failRetryably();
        }));
        assertEquals(1, commitCount.get());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retriesRequireTheRollbackOfATransactionThatACreatedThreadHasOnlyBegun(boolean isRolledBack) throws Exception {
        AtomicInteger attemptCount = new AtomicInteger();
        ExecutorService pool = Executors.newSingleThreadExecutor();
        Callable<Void> rollback = () -> {
            manager.rollback();
            return null;
        };
        Retries.VoidWork<Exception> work = () -> {
            if (attemptCount.incrementAndGet() == 1) {
                pool.submit(() -> {
                    manager.begin();
                    return isRolledBack ? rollback.call() : null;
                }).get();
                failRetryably();
            }
        };
        try {
            if (isRolledBack) {
                Retries.runTransaction(Duration.ofMinutes(1), work);
            } else {
                assertThrows(XalogException.class, () -> Retries.runTransaction(Duration.ofMinutes(1), work));
                pool.submit(rollback).get();
            }
        } finally {
            pool.shutdown();
        }
        assertEquals(isRolledBack ? 2 : 1, attemptCount.get());
    }

    private void addOnWorkerThread() throws Exception {
        Transaction transaction = manager.suspend();
        FutureTask<Transaction> work = new FutureTask<>(() -> {
            manager.resume(transaction);
            enlistSession(1).add(key, 1);
            return manager.suspend();
        });
        new Thread(work).start();
        manager.resume(work.get());
    }

    @Test
    void retriesDoNotRepeatAWriteInTheCallersTransaction() throws Exception {
        AtomicInteger attemptCount = new AtomicInteger();
        manager.begin();
        try {
            XalogSession session = enlistSession(1);
            assertThrows(XalogException.class, () -> Retries.runTransaction(Duration.ofMinutes(1), () -> {
                assertEquals(1, attemptCount.incrementAndGet());
                session.add(key, 1);
                failRetryably();
            }));
        } finally {
            manager.commit();
        }
        assertEquals(List.of(0L, 1L), readCounters(key));
    }

    @Test
    void retriesRepeatAnIndependentTransactionInsideTheCallers() throws Exception {
        AtomicInteger attemptCount = new AtomicInteger();
        manager.begin();
        try {
            Retries.runTransaction(Duration.ofMinutes(1), () -> {
                Transaction outer = manager.suspend();
                try {
                    manager.begin();
                    manager.getTransaction().enlistResource(new HookResource(null, null));
                    manager.rollback();
                    if (attemptCount.incrementAndGet() == 1) {
                        failRetryably();
                    }
                } finally {
                    manager.resume(outer);
                }
            });
        } finally {
            manager.commit();
        }
        assertEquals(2, attemptCount.get());
    }

    /** A lone writer commits in one phase, after which Atomikos's state is COMMITTED. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retriesRepeatACommitThatRolledBack(boolean hasReader) throws Exception {
        AtomicInteger attemptCount = new AtomicInteger();
        Retries.runTransaction(Duration.ofMinutes(1), () -> {
            manager.begin();
            if (hasReader) {
                enlistSession(1).get(key);
            }
            enlistSession(0).add(key, 1);
            if (attemptCount.incrementAndGet() == 1) {
                nodes.get(0).restart();
            }
            manager.commit();
        });
        assertEquals(2, attemptCount.get());
        assertEquals(List.of(1L, 0L), readCounters(key));
    }

    @Test
    void retriesDoNotRepeatAfterAnotherResourcesHeuristicCommit() {
        AtomicInteger attemptCount = new AtomicInteger();
        assertThrows(HeuristicMixedException.class, () -> Retries.runTransaction(Duration.ofMinutes(1), () -> {
            assertEquals(1, attemptCount.incrementAndGet());
            manager.begin();
            manager.getTransaction().enlistResource(HookResource.createHeuristicallyCommitted());
            enlistSession(0).add(key, 1);
            nodes.get(0).restart();
            manager.commit();
        }));
    }

    /** That resource may release its read locks at its vote. The second client has setDeferredLocking. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deferredWriteIsLockedBeforeAnotherResourceVotes(boolean isWriterFirst) throws Exception {
        AtomicBoolean wasLocked = new AtomicBoolean();
        manager.begin();
        XalogSession session = isWriterFirst ? enlistSession(1) : null;
        manager.getTransaction().enlistResource(new HookResource(() -> wasLocked.getAndSet(isLocked(1)), null));
        (isWriterFirst ? session : enlistSession(1)).increment(key, 1, 0);
        manager.commit();
        assertTrue(wasLocked.get());
        assertEquals(List.of(0L, 1L), readCounters(key));
    }
}
