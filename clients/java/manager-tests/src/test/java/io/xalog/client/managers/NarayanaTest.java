package io.xalog.client.managers;

import static io.xalog.testing.Polling.waitUntil;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.arjuna.ats.arjuna.common.Uid;
import com.arjuna.ats.arjuna.recovery.RecoveryManager;
import com.arjuna.ats.arjuna.recovery.RecoveryModule;
import com.arjuna.ats.internal.jta.transaction.arjunacore.jca.SubordinationManager;
import com.arjuna.ats.jta.common.jtaPropertyManager;
import com.arjuna.ats.jta.xa.XidImple;
import io.xalog.client.ConditionFailedException;
import io.xalog.client.FleetSession;
import io.xalog.client.LocalTransaction;
import io.xalog.client.NodeFixture;
import io.xalog.client.Operations;
import io.xalog.client.RequestProxy;
import io.xalog.client.Retries;
import io.xalog.client.ScanOption;
import io.xalog.client.XalogClient;
import io.xalog.client.XalogException;
import io.xalog.client.XalogFleet;
import io.xalog.client.XalogSession;
import io.xalog.client.narayana.NarayanaRecoveryHelper;
import io.xalog.testing.HookResource;
import io.xalog.testing.XalogGroup;
import io.xalog.testing.XalogNode;
import io.xalog.v1.ErrorCode;
import io.xalog.v1.MultiplexRequest;
import jakarta.transaction.HeuristicMixedException;
import jakarta.transaction.RollbackException;
import jakarta.transaction.Synchronization;
import jakarta.transaction.Transaction;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import javax.transaction.xa.XAResource;
import org.jboss.tm.FirstResource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Adds the tests of overlapped requests. A paused node stops the manager, so later nodes show what was sent early. */
class NarayanaTest extends TransactionManagerTest {
    private XalogNode thirdNode;
    /** Never waits for a lock. */
    private XalogClient thirdClient;
    /** Like thirdClient, but without setDeferredLocking. */
    private XalogClient defaultLockingClient;

    /** Narayana prepares it before the resources that were enlisted earlier. */
    private static final class FirstHookResource extends HookResource implements FirstResource {
        private static final long serialVersionUID = 1L;

        FirstHookResource(Callable<?> prepareHook) {
            super(prepareHook, null);
        }
    }

    NarayanaTest() {
        super(Manager.NARAYANA);
    }

    @Override
    void stopManager() {
        RecoveryManager.manager().terminate();
    }

    @BeforeAll
    void startThirdNode(@TempDir Path directory) throws Exception {
        thirdNode = new XalogNode(directory);
        thirdClient = XalogClient.newBuilder(thirdNode.getEndpoint())
                .setLockTimeout(Duration.ZERO)
                .setDeferredLocking(true)
                .build();
        thirdClient.getStoreId();
        defaultLockingClient = XalogClient.newBuilder(thirdNode.getEndpoint()).setLockTimeout(Duration.ZERO).build();
        NarayanaRecoveryHelper.registerClients(thirdClient, defaultLockingClient);
    }

    @AfterAll
    void stopThirdNode() {
        thirdClient.close();
        defaultLockingClient.close();
        thirdNode.close();
    }

    @AfterEach
    void resumeNodes() throws Exception {
        for (XalogNode node : nodes) {
            node.getProcess().sendSignal("CONT");
        }
        thirdNode.getProcess().sendSignal("CONT");
    }

    private XalogSession enlistThirdSession() throws Exception {
        return enlistSession(thirdClient);
    }

    private XalogSession enlistSession(XalogClient client) throws Exception {
        XalogSession session = client.createSession();
        manager.getTransaction().enlistResource(session.getXAResource());
        return session;
    }

    private void enlistPrepareHook(Callable<?> hook) throws Exception {
        manager.getTransaction().enlistResource(new HookResource(hook, null));
    }

    private int countThirdInDoubt() throws Exception {
        return thirdClient.createSession().getXAResource().recover(XAResource.TMSTARTRSCAN).length;
    }

    private Future<Void> commitInBackground() throws Exception {
        Transaction transaction = manager.suspend();
        FutureTask<Void> commit = new FutureTask<>(() -> {
            manager.resume(transaction);
            manager.commit();
            return null;
        });
        new Thread(commit).start();
        return commit;
    }

    @Test
    void eachBookingCommitsOnceAcrossFailovers(@TempDir Path directory) throws Exception {
        Duration timeout = Duration.ofMinutes(10);
        try (XalogGroup group = new XalogGroup(directory);
                XalogClient client = XalogClient.newBuilder(group.getEndpoint()).setRequestTimeout(timeout).build()) {
            NarayanaRecoveryHelper.registerClients(client);
            long commitCount = group.runThroughFailovers(() -> Retries.callTransaction(timeout, () -> {
                manager.begin();
                try {
                    XalogSession session = client.createSession();
                    manager.getTransaction().enlistResource(session.getXAResource());
                    session.increment(key, 1);
                    enlistSession(0).increment(key, 1);
                } finally {
                    // After a failed operation this rolls back and throws.
                    manager.commit();
                }
                return null;
            }));
            assertEquals(commitCount, readCounters(key).get(0));
            assertEquals(commitCount, ByteBuffer.wrap(client.get(key)).getLong());
        }
    }

    @Test
    void operationThatItsSiblingsRollbackHasOvertakenIsRetryable(@TempDir Path directory) throws Exception {
        try (XalogNode node = new XalogNode(directory);
                RequestProxy proxy = new RequestProxy(node.getEndpoint());
                XalogClient client = XalogClient.newBuilder(proxy.getEndpoint())
                        .setRequestTimeout(Duration.ofMinutes(1)).build()) {
            NarayanaRecoveryHelper.registerClients(client);
            proxy.setFault(MultiplexRequest::hasExecute, RequestProxy.Fault.DELAY_REQUEST);
            manager.begin();
            enlistSession(0).add(key, 1);
            XalogSession session = enlistSession(client);
            Transaction transaction = manager.getTransaction();
            nodes.get(0).getProcess().sendSignal("STOP");
            FutureTask<Void> rollback = new FutureTask<>(() -> {
                waitUntil("the operation is sent", () -> !proxy.listRequests(MultiplexRequest::hasExecute).isEmpty());
                transaction.rollback();
                return null;
            });
            FutureTask<Void> delivery = new FutureTask<>(() -> {
                waitUntil("the rollback is sent", () -> !proxy.listRequests(MultiplexRequest::hasRollback).isEmpty());
                // Its response shows that the proxy has forwarded the earlier requests.
                client.getStoreId();
                proxy.endFaults();
                return null;
            });
            List.of(rollback, delivery).forEach(task -> new Thread(task).start());
            try {
                XalogException failure = assertThrows(XalogException.class, () -> session.add(key, 1));
                assertTrue(failure.isRetryable(), failure.getMessage());
            } finally {
                resumeNodes();
                manager.suspend();
                rollback.get();
                delivery.get();
                NarayanaRecoveryHelper.unregisterClient(client);
            }
        }
    }

    @Test
    void siblingIsPreparedBeforeTheFirstVoteAndRolledBackWithoutIt() throws Exception {
        manager.begin();
        enlistSession(0).add(key, 1);
        enlistThirdSession().add(key, 1);
        nodes.get(0).getProcess().sendSignal("STOP");
        Future<Void> commit = commitInBackground();
        waitUntil("the sibling is prepared", () -> countThirdInDoubt() == 1);
        nodes.get(0).restart();
        assertInstanceOf(RollbackException.class, assertThrows(ExecutionException.class, commit::get).getCause());
        assertEquals(List.of(0L, 0L), readCounters(key));
        assertNull(thirdClient.get(key));
    }

    @Test
    void thirdCommitDoesNotWaitForTheSecond() throws Exception {
        CountDownLatch votes = new CountDownLatch(1);
        manager.begin();
        enlistSession(0).add(key, 1);
        enlistSession(1).add(key, 1);
        enlistThirdSession().add(key, 1);
        enlistPrepareHook(() -> {
            nodes.get(1).getProcess().sendSignal("STOP");
            votes.countDown();
            return null;
        });
        Future<Void> commit = commitInBackground();
        waitUntil("the third branch is decided", () -> votes.getCount() == 0 && countThirdInDoubt() == 0);
        // A manager that had reached the third branch after a request timeout would finish now.
        assertThrows(TimeoutException.class, () -> commit.get(1, TimeUnit.SECONDS));
        resumeNodes();
        commit.get();
        assertEquals(List.of(1L, 1L), readCounters(key));
        assertNotNull(thirdClient.get(key));
    }

    @Test
    void secondRollbackDoesNotWaitForTheFirst() throws Exception {
        manager.begin();
        enlistSession(0).add(key, 1);
        enlistSession(1).add(key, 1);
        manager.setRollbackOnly();
        nodes.get(0).getProcess().sendSignal("STOP");
        Future<Void> commit = commitInBackground();
        assertNull(clients.get(1).get(key));
        assertThrows(TimeoutException.class, () -> commit.get(1, TimeUnit.SECONDS));
        resumeNodes();
        assertInstanceOf(RollbackException.class, assertThrows(ExecutionException.class, commit::get).getCause());
        assertEquals(List.of(0L, 0L), readCounters(key));
    }

    @Test
    void operatorRollbackOfTheFirstBranchRollsBackItsSibling() throws Exception {
        manager.begin();
        enlistSession(0).add(key, 1);
        enlistSession(1).add(key, 1);
        enlistPrepareHook(() -> {
            nodes.get(0).decideHeuristically("rollback", recoverXids(0)[0].toString());
            return null;
        });
        assertThrows(RollbackException.class, manager::commit);
        assertEquals(List.of(0L, 0L), readCounters(key));
        forgetBranches(0);
    }

    @Test
    void branchBehindAnotherResourceStaysActiveDuringThatPrepare() throws Exception {
        AtomicReference<XalogSession> session = new AtomicReference<>();
        manager.begin();
        enlistSession(0).add(key, 1);
        enlistPrepareHook(() -> session.get().add(key, 1));
        session.set(enlistSession(1));
        session.get().add(key, 1);
        manager.commit();
        assertEquals(List.of(1L, 2L), readCounters(key));
    }

    @Test
    void readerKeepsItsLocksWhileASiblingHasUnansweredOperations() throws Exception {
        manager.begin();
        enlistSession(1).increment(key, 1);
        enlistThirdSession().get(key);
        assertReaderKeepsItsLock(1);
        assertEquals(List.of(0L, 1L), readCounters(key));
    }

    /** Commits a transaction that has read the key on the third node, while the writer's node is paused. */
    private void assertReaderKeepsItsLock(int writerIndex) throws Exception {
        nodes.get(writerIndex).getProcess().sendSignal("STOP");
        Future<Void> commit = commitInBackground();
        waitUntil("the reader is prepared", () -> countThirdInDoubt() == 1);
        try (LocalTransaction writer = thirdClient.beginTransaction()) {
            XalogException conflict = assertThrows(XalogException.class, () -> writer.add(key, 1));
            assertEquals(ErrorCode.ERROR_CODE_LOCK_CONFLICT, conflict.getCode());
        }
        resumeNodes();
        commit.get();
    }

    private boolean isLockedOnFirstNode() {
        return isLocked(0);
    }

    @Test
    void retriedWorkSendsUnconditionalWritesWithParallelPrepares() throws Exception {
        Retries.runTransaction(Duration.ofMinutes(1), () -> {
            manager.begin();
            enlistSession(0).increment(key, 1);
            enlistThirdSession().increment(key, 1);
            assertFalse(isLockedOnFirstNode());
            nodes.get(0).getProcess().sendSignal("STOP");
            Future<Void> commit = commitInBackground();
            waitUntil("the sibling is prepared", () -> countThirdInDoubt() == 1);
            resumeNodes();
            commit.get();
        });
        assertEquals(List.of(1L, 0L), readCounters(key));
    }

    /** That resource may release its read locks at its vote. */
    @Test
    void retriedWorkLocksAtOnceAfterAnotherResource() throws Exception {
        Retries.runTransaction(Duration.ofMinutes(1), () -> {
            manager.begin();
            enlistPrepareHook(null);
            enlistSession(0).increment(key, 1);
            assertTrue(isLockedOnFirstNode());
            manager.commit();
        });
    }

    @Test
    void retriedWorkLocksBeforeALaterResourceVotes() throws Exception {
        AtomicBoolean wasLocked = new AtomicBoolean();
        Retries.runTransaction(Duration.ofMinutes(1), () -> {
            manager.begin();
            enlistSession(0).increment(key, 1);
            enlistPrepareHook(() -> wasLocked.getAndSet(isLockedOnFirstNode()));
            manager.commit();
        });
        assertTrue(wasLocked.get());
    }

    @Test
    void retriedWorkReportsAFailedBoundAtTheCall() throws Exception {
        Retries.runTransaction(Duration.ofMinutes(1), () -> {
            manager.begin();
            assertThrows(ConditionFailedException.class, () -> enlistSession(0).increment(key, -1, 0));
            manager.rollback();
        });
    }

    @Test
    void conditionWithTheVoteLocksBeforeALaterResourceVotes() throws Exception {
        AtomicBoolean wasLocked = new AtomicBoolean();
        manager.begin();
        enlistSession(0).submitWithVote(Operations.increment(key, 1, 0));
        assertFalse(isLockedOnFirstNode());
        enlistPrepareHook(() -> wasLocked.getAndSet(isLockedOnFirstNode()));
        manager.commit();
        assertTrue(wasLocked.get());
    }

    /** Narayana reports only the first branch's failure. */
    @Test
    void conflictOfTheFirstBranchDoesNotHideTheConditionOfTheSecond() throws Exception {
        try (XalogClient nonWaitingClient = XalogClient.newBuilder(nodes.get(0).getEndpoint())
                        .setLockTimeout(Duration.ZERO).build();
                LocalTransaction holder = clients.get(0).beginTransaction()) {
            new NarayanaRecoveryHelper(nonWaitingClient);
            holder.getForUpdate(key);
            manager.begin();
            XalogSession session = nonWaitingClient.createSession();
            manager.getTransaction().enlistResource(session.getXAResource());
            session.submitWithVote(Operations.put(key, key));
            assertThrows(ConditionFailedException.class, () -> enlistSession(1).add(key, -1, 0));
            assertTrue(ConditionFailedException.findCause(assertThrows(RollbackException.class, manager::commit))
                    .isPresent());
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void conditionWithTheVoteFailsTheCommit(boolean usesFleet) throws Exception {
        try (XalogFleet fleet = new XalogFleet(clients)) {
            manager.begin();
            FleetSession fleetSession = fleet.createSession();
            if (usesFleet) {
                manager.getTransaction().enlistResource(fleetSession.getXAResource());
            }
            (usesFleet ? fleetSession.getSession(clients.get(1)) : enlistSession(1)).add(key, 1);
            XalogSession session = usesFleet ? fleetSession.getSession(clients.get(0)) : enlistSession(0);
            session.submitWithVote(Operations.increment(key, -1, 0));
            Exception failure = assertThrows(RollbackException.class, manager::commit);
            assertEquals(clients.get(0).getStoreId(),
                    ConditionFailedException.findCause(failure).orElseThrow().getStoreId());
        }
        assertEquals(List.of(0L, 0L), readCounters(key));
    }

    private record BeforeCompletion(Runnable action) implements Synchronization {
        @Override
        public void beforeCompletion() {
            action.run();
        }

        @Override
        public void afterCompletion(int status) {
        }
    }

    /**
     * The resource is enlisted as late as possible, as by the flush of a persistence context. Each level of
     * nestingDepth is a synchronization that registers the next one during the commit.
     */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void retriedWorkLocksBeforeAFirstResourceVotes(int nestingDepth) throws Exception {
        AtomicBoolean wasLocked = new AtomicBoolean();
        FutureTask<Boolean> enlistment = new FutureTask<>(() -> manager.getTransaction()
                .enlistResource(new FirstHookResource(() -> wasLocked.getAndSet(isLockedOnFirstNode()))));
        Retries.runTransaction(Duration.ofMinutes(1), () -> {
            manager.begin();
            enlistSession(0).increment(key, 1);
            if (nestingDepth == 0) {
                registerInterposed(0, enlistment);
            } else {
                manager.getTransaction().registerSynchronization(
                        new BeforeCompletion(() -> registerInterposed(nestingDepth - 1, enlistment)));
            }
            manager.commit();
        });
        assertTrue(enlistment.get());
        assertTrue(wasLocked.get());
        assertEquals(List.of(1L, 0L), readCounters(key));
    }

    private static void registerInterposed(int nestingDepth, Runnable action) {
        jtaPropertyManager.getJTAEnvironmentBean().getTransactionSynchronizationRegistry()
                .registerInterposedSynchronization(new BeforeCompletion(
                        nestingDepth == 0 ? action : () -> registerInterposed(nestingDepth - 1, action)));
    }

    @Test
    void writeOfALateSynchronizationIsLockedBeforeAFirstResourceVotes() throws Exception {
        AtomicBoolean wasLocked = new AtomicBoolean();
        FutureTask<Boolean> lateWork = new FutureTask<>(() -> {
            enlistSession(0).increment(key, 1);
            return manager.getTransaction()
                    .enlistResource(new FirstHookResource(() -> wasLocked.getAndSet(isLockedOnFirstNode())));
        });
        Retries.runTransaction(Duration.ofMinutes(1), () -> {
            manager.begin();
            enlistThirdSession().increment(key, 1);
            registerInterposed(1, lateWork);
            manager.commit();
        });
        assertTrue(lateWork.get());
        assertTrue(wasLocked.get());
    }

    @Test
    void retriedWorkLocksAtOnceInASubordinateTransaction() throws Exception {
        Retries.runTransaction(Duration.ofMinutes(1), () -> {
            var subordinate =
                    SubordinationManager.getTransactionImporter().importTransaction(new XidImple(new Uid()));
            manager.resume(subordinate);
            try {
                enlistSession(0).increment(key, 1);
                assertTrue(isLockedOnFirstNode());
            } finally {
                manager.suspend();
                subordinate.doRollback();
            }
        });
    }

    @Test
    void xalogResourceGetsTheTimeout() throws Exception {
        manager.setTransactionTimeout(45);
        manager.begin();
        manager.setTransactionTimeout(0);
        XAResource resource = enlistSession(0).getXAResource();
        manager.rollback();
        assertEquals(45, resource.getTransactionTimeout());
    }

    /** Otherwise a transaction that reads the writer's key and writes the reader's key could commit too. */
    @Test
    void retriedWorkKeepsItsReadLocksUntilItsWritesAreLocked() throws Exception {
        Retries.runTransaction(Duration.ofMinutes(1), () -> {
            manager.begin();
            enlistSession(defaultLockingClient).get(key);
            enlistSession(0).increment(key, 1);
        });
        assertReaderKeepsItsLock(0);
        assertEquals(List.of(1L, 0L), readCounters(key));
    }

    @Test
    void retriedWorkReadsItsWritesAfterResumeAndJoin() throws Exception {
        byte[] endKey = Arrays.copyOf(key, key.length + 1);
        Retries.runTransaction(Duration.ofMinutes(1), () -> {
            manager.begin();
            XalogSession session = enlistSession(0);
            session.put(key, key);
            manager.getTransaction().delistResource(session.getXAResource(), XAResource.TMSUSPEND);
            manager.resume(manager.suspend());
            manager.getTransaction().enlistResource(session.getXAResource());
            assertFalse(isLockedOnFirstNode());
            assertArrayEquals(key, session.scan(key, endKey).get(0).value());
            session.delete(key);
            assertEquals(List.of(), session.scan(key, endKey, ScanOption.REVERSE, ScanOption.READ_COMMITTED));
            session.increment(endKey, 1);
            manager.getTransaction().delistResource(session.getXAResource(), XAResource.TMSUCCESS);
            XalogSession joinedSession = enlistSession(0);
            assertEquals(1, ByteBuffer.wrap(joinedSession.getCommitted(endKey)).getLong());
            joinedSession.increment(endKey, 1);
            manager.commit();
        });
        assertEquals(List.of(2L, 0L), readCounters(endKey));
    }

    /** Commits work in a transaction whose first attempt finds the key locked on the third node. */
    private void runWithConflict(AtomicInteger attemptCount, Retries.VoidWork<Exception> work) throws Exception {
        LocalTransaction lockHolder = thirdClient.beginTransaction();
        try {
            lockHolder.getForUpdate(key);
            Retries.runTransaction(Duration.ofMinutes(1), () -> {
                if (attemptCount.incrementAndGet() == 2) {
                    lockHolder.close();
                }
                manager.begin();
                try {
                    work.run();
                } finally {
                    manager.commit();
                }
            });
        } finally {
            lockHolder.close();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"conflict", "empty conflict", "reader conflict", "conflict reader", "writer conflict",
        "conflict writer", "writer conflict other"})
    void retriedWorkRepeatsAfterAConflictAtTheCommit(String participants) throws Exception {
        AtomicInteger commitCallCount = new AtomicInteger();
        runWithConflict(new AtomicInteger(), () -> {
            for (String participant : participants.split(" ")) {
                switch (participant) {
                    case "conflict" -> enlistSession(defaultLockingClient).increment(key, 1);
                    case "empty" -> enlistSession(0);
                    case "reader" -> enlistSession(0).get(key);
                    case "writer" -> enlistSession(0).increment(key, 1);
                    default -> enlistPrepareHook(null);
                }
            }
            commitCallCount.incrementAndGet();
        });
        assertEquals(2, commitCallCount.get());
        assertEquals(participants.contains("writer") ? 1L : 0L, readCounters(key).get(0));
        assertEquals(1, ByteBuffer.wrap(thirdClient.get(key)).getLong());
    }

    @Test
    void retriedWorkFindsItsConflictBeforeAnInnerTransactionCommits() throws Exception {
        AtomicInteger attemptCount = new AtomicInteger();
        runWithConflict(attemptCount, () -> {
            enlistSession(defaultLockingClient).increment(key, 1);
            commitInnerIncrement();
        });
        assertEquals(2, attemptCount.get());
        assertEquals(List.of(1L, 0L), readCounters(key));
        assertEquals(1, ByteBuffer.wrap(thirdClient.get(key)).getLong());
    }

    @Test
    void retriedWorkDoesNotRepeatAfterAnInnerCommit() {
        assertThrows(RollbackException.class, () -> runWithConflict(new AtomicInteger(), () -> {
            commitInnerIncrement();
            enlistSession(defaultLockingClient).increment(key, 1);
        }));
        assertEquals(List.of(1L, 0L), readCounters(key));
        assertNull(thirdClient.get(key));
    }

    /** Equivalent to REQUIRES_NEW. */
    private void commitInnerIncrement() throws Exception {
        Transaction outer = manager.suspend();
        try {
            manager.begin();
            try {
                enlistSession(0).increment(key, 1);
            } finally {
                manager.commit();
            }
        } finally {
            manager.resume(outer);
        }
    }

    @Test
    void retriedWorkDoesNotRepeatAfterAHeuristicCommit() throws Exception {
        AtomicInteger attemptCount = new AtomicInteger();
        FutureTask<Void> operator = new FutureTask<>(() -> {
            waitUntil("the first branch is prepared", () -> recoverXids(0).length == 1);
            nodes.get(0).decideHeuristically("commit", recoverXids(0)[0].toString());
            resumeNodes();
            return null;
        });
        assertThrows(HeuristicMixedException.class, () -> runWithConflict(attemptCount, () -> {
            enlistSession(0).increment(key, 1);
            enlistSession(defaultLockingClient).increment(key, 1);
            if (attemptCount.get() == 1) {
                defaultLockingClient.getStoreId();
                thirdNode.getProcess().sendSignal("STOP");
                new Thread(operator).start();
            }
        }));
        operator.get();
        forgetBranches(0);
        assertEquals(1, attemptCount.get());
        assertEquals(List.of(1L, 0L), readCounters(key));
    }

    @Test
    void retriedWorkDoesNotRepeatAfterAnUnknownOutcome() throws Exception {
        AtomicInteger attemptCount = new AtomicInteger();
        try (XalogClient client =
                XalogClient.newBuilder(nodes.get(0).getEndpoint()).setRequestTimeout(Duration.ofSeconds(4)).build()) {
            NodeFixture.waitUntilConnected(client);
            NarayanaRecoveryHelper.registerClients(client);
            assertThrows(HeuristicMixedException.class, () -> Retries.runTransaction(Duration.ofMinutes(1), () -> {
                assertEquals(1, attemptCount.incrementAndGet());
                manager.begin();
                // A deferred write would be the unanswered request, instead of the commit.
                enlistSession(client).add(key, 1);
                nodes.get(0).getProcess().sendSignal("STOP");
                manager.commit();
            }));
        }
    }

    @Test
    void deferredLocksAreAcquiredInTheOrderOfEnlistment() throws Exception {
        manager.begin();
        enlistSession(0).add(key, 1);
        enlistSession(1).increment(key, 1);
        enlistThirdSession().increment(key, 1);
        nodes.get(1).getProcess().sendSignal("STOP");
        Future<Void> commit = commitInBackground();
        waitUntil("the first branch is prepared", () -> recoverXids(0).length == 1);
        assertNull(thirdClient.get(key));
        resumeNodes();
        commit.get();
        assertNotNull(thirdClient.get(key));
    }

    @Test
    void recoveryContinuesAfterAnError() throws Exception {
        AtomicInteger scanCount = new AtomicInteger();
        RecoveryModule module = new RecoveryModule() {
            @Override
            public void periodicWorkFirstPass() {
                if (scanCount.incrementAndGet() <= 2) {
                    throw new OutOfMemoryError("injected");
                }
            }

            @Override
            public void periodicWorkSecondPass() {
            }
        };
        RecoveryManager.manager().addModule(module);
        try {
            waitUntil("a scan follows the errors", () -> scanCount.get() > 2);
        } finally {
            RecoveryManager.manager().removeModule(module, false);
        }
    }
}
