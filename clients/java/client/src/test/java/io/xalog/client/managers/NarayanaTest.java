package io.xalog.client.managers;

import static io.xalog.testing.Polling.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.arjuna.ats.arjuna.recovery.RecoveryManager;
import io.xalog.client.ConditionFailedException;
import io.xalog.client.LocalTransaction;
import io.xalog.client.Retries;
import io.xalog.client.XalogClient;
import io.xalog.client.XalogException;
import io.xalog.client.XalogSession;
import io.xalog.testing.HookResource;
import io.xalog.testing.XalogGroup;
import io.xalog.testing.XalogNode;
import io.xalog.v1.ErrorCode;
import jakarta.transaction.RollbackException;
import jakarta.transaction.Transaction;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import javax.transaction.xa.XAResource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Adds the tests of overlapped requests. A paused node stops the manager, so later nodes show what was sent early. */
class NarayanaTest extends TransactionManagerTest {
    private XalogNode thirdNode;
    /** Never waits for a lock. */
    private XalogClient thirdClient;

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
    }

    @AfterAll
    void stopThirdNode() {
        thirdClient.close();
        thirdNode.close();
    }

    @AfterEach
    void resumeNodes() throws Exception {
        for (XalogNode node : nodes) {
            node.getProcess().sendSignal("CONT");
        }
    }

    private XalogSession enlistThirdSession() throws Exception {
        XalogSession session = thirdClient.createSession();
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
        nodes.get(1).getProcess().sendSignal("STOP");
        Future<Void> commit = commitInBackground();
        waitUntil("the reader is prepared", () -> countThirdInDoubt() == 1);
        try (LocalTransaction writer = thirdClient.beginTransaction()) {
            XalogException conflict = assertThrows(XalogException.class, () -> writer.add(key, 1));
            assertEquals(ErrorCode.ERROR_CODE_LOCK_CONFLICT, conflict.getCode());
        }
        resumeNodes();
        commit.get();
        assertEquals(List.of(0L, 1L), readCounters(key));
    }

    private boolean isLockedOnFirstNode() {
        try (XalogClient reader =
                XalogClient.newBuilder(nodes.get(0).getEndpoint()).setLockTimeout(Duration.ZERO).build()) {
            reader.get(key);
            return false;
        } catch (XalogException exception) {
            assertEquals(ErrorCode.ERROR_CODE_LOCK_CONFLICT, exception.getCode());
            return true;
        }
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
}
