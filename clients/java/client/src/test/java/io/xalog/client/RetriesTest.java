package io.xalog.client;

import static io.xalog.client.InternalAccess.getStore;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.client.internal.branch.Branch;
import io.xalog.client.internal.retry.TransactionAttempt;
import io.xalog.v1.Error;
import io.xalog.v1.ErrorCode;
import io.xalog.v1.ExecuteRequest;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import org.junit.jupiter.api.Test;

class RetriesTest extends NodeFixture {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private int attemptCount;

    private void runCounted(Duration timeout, Retries.VoidWork<Exception> work) throws Exception {
        Retries.runTransaction(timeout, () -> {
            attemptCount++;
            work.run();
        });
    }

    private static XalogException createRefusal(Duration advice) {
        Error.Builder error = Error.newBuilder().setCode(ErrorCode.ERROR_CODE_OVERLOADED).setRetryable(true);
        return new XalogException(error.setRetryAfterUs((int) (advice.toNanos() / 1000)).build(), true, null);
    }

    @Test
    void conflictIsRetriedUntilTheLockIsFree() throws Exception {
        preparePut();
        runCounted(TIMEOUT, () -> {
            if (attemptCount == 3) {
                resource.commit(xid, false);
            }
            commitPut(KEY, OTHER_KEY);
        });
        assertEquals(3, attemptCount);
        assertArrayEquals(OTHER_KEY, client.get(KEY));
    }

    @Test
    void deadlineEndsTheRetries() throws Exception {
        preparePut();
        assertTrue(assertThrows(XalogException.class,
                () -> runCounted(Duration.ofMillis(300), () -> commitPut(KEY, VALUE))).isRetryable());
    }

    @Test
    void nextAttemptFollowsTheAdviceAndKeepsTheAge() throws Exception {
        ExecuteRequest.Builder request = ExecuteRequest.newBuilder();
        runCounted(TIMEOUT, () -> {
            if (attemptCount == 1) {
                throw createRefusal(Duration.ofMillis(400));
            }
            TransactionAttempt.findCurrent().setTimes(request);
        });
        assertTrue(request.getTransactionAgeMs() >= 400, request.toString());
        assertEquals(TIMEOUT.toMillis(), request.getTransactionAgeMs() + request.getRemainingTimeMs(), 1.0);
    }

    @Test
    void adviceBeyondTheDeadlineEndsTheRetriesAtOnce() {
        XalogException refusal = createRefusal(Duration.ofHours(1));
        assertSame(refusal, assertThrows(XalogException.class, () -> runCounted(TIMEOUT, () -> {
            throw refusal;
        })));
        assertEquals(1, attemptCount);
    }

    @Test
    void failedConditionAndApplicationExceptionAreNotRetried() {
        assertThrows(ConditionFailedException.class,
                () -> runCounted(TIMEOUT, () -> commitLocally(transaction -> transaction.check(KEY, VALUE))));
        assertThrows(ArithmeticException.class, () -> runCounted(TIMEOUT, () -> commitLocally(transaction -> {
            transaction.get(KEY);
            throw new ArithmeticException();
        })));
        assertEquals(2, attemptCount);
    }

    @Test
    void conflictIsRetriedAfterAnotherTransactionsFailedCondition() throws Exception {
        preparePut();
        runCounted(TIMEOUT, () -> {
            if (attemptCount == 2) {
                resource.commit(xid, false);
            }
            assertThrows(ConditionFailedException.class,
                    () -> commitLocally(transaction -> transaction.check(OTHER_KEY, VALUE)));
            commitPut(KEY, OTHER_KEY);
        });
        assertArrayEquals(OTHER_KEY, client.get(KEY));
    }

    @Test
    void failedConditionIsNotRetriedAfterAnotherTransactionsConflict() throws Exception {
        preparePut();
        assertThrows(ConditionFailedException.class, () -> runCounted(TIMEOUT, () -> {
            assertError(ErrorCode.ERROR_CODE_LOCK_CONFLICT, () -> commitPut(KEY, VALUE));
            commitLocally(transaction -> transaction.check(OTHER_KEY, VALUE));
        }));
        assertEquals(1, attemptCount);
    }

    @Test
    void branchAnnouncesNoRetriesAfterAnotherTransactionsCommit() throws Exception {
        runCounted(TIMEOUT, () -> {
            Branch branch = new Branch(getStore(client), createXid(), TIMEOUT, true);
            assertTrue(branch.usesRetries());
            commitPut(OTHER_KEY, VALUE);
            assertFalse(branch.usesRetries());
        });
    }

    @Test
    void workThatHasCommittedIsNotRepeated() throws Exception {
        preparePut();
        assertError(ErrorCode.ERROR_CODE_LOCK_CONFLICT, () -> runCounted(TIMEOUT, () -> {
            commitPut(OTHER_KEY, VALUE);
            commitPut(KEY, VALUE);
        }));
        assertEquals(1, attemptCount);
    }

    /** On a loaded machine the write may time out too. That is retried, so each attempt has its own branch and key. */
    @Test
    void unknownOutcomeIsNotRetried() throws Exception {
        useClient(configureClient(node.getEndpoint()).setRequestTimeout(Duration.ofSeconds(4)));
        List<XalogXid> committingXids = new ArrayList<>();
        assertXaError(XAException.XAER_RMFAIL, () -> Retries.runTransaction(TIMEOUT, () -> {
            assertEquals(List.of(), committingXids);
            XalogXid branchXid = createXid();
            session = client.createSession();
            resource = session.getXAResource();
            runBranch(branchXid, branch -> branch.put(branchXid.getGlobalTransactionId(), VALUE));
            node.getProcess().sendSignal("STOP");
            committingXids.add(branchXid);
            resource.commit(branchXid, true);
        }));
    }

    /** An unknown manager may have committed another resource. */
    @Test
    void workIsNotRepeatedAfterAReadOnlyVote() {
        assertThrows(XalogException.class, () -> runCounted(TIMEOUT, () -> {
            assertEquals(1, attemptCount);
            runBranch(xid, branch -> branch.get(KEY));
            assertEquals(XAResource.XA_RDONLY, resource.prepare(xid));
            throw createRefusal(Duration.ZERO);
        }));
    }

    @Test
    void workThatCommitsTheBranchOfAnotherThreadIsNotRepeated() {
        assertThrows(XalogException.class, () -> runCounted(TIMEOUT, () -> {
            assertEquals(1, attemptCount);
            runInBackground(() -> {
                runBranch(xid, branch -> branch.put(KEY, VALUE));
                return null;
            }).get();
            resource.commit(xid, true);
            throw createRefusal(Duration.ZERO);
        }));
    }

    private ExecutorService createPool() {
        ExecutorService pool = Executors.newSingleThreadExecutor();
        closeAfterTest(pool::shutdownNow);
        return pool;
    }

    private void addOnPool(ExecutorService pool) throws Exception {
        pool.submit(() -> commitLocally(transaction -> transaction.add(KEY, 1))).get();
    }

    @Test
    void workIsNotRepeatedAfterACommitOnAThreadThatItCreated() {
        assertThrows(XalogException.class, () -> runCounted(TIMEOUT, () -> {
            assertEquals(1, attemptCount);
            addOnPool(createPool());
            throw createRefusal(Duration.ZERO);
        }));
    }

    @Test
    void workIsNotRepeatedWhileAThreadThatItCreatedHasBegunATransaction() {
        assertThrows(XalogException.class, () -> runCounted(TIMEOUT, () -> {
            assertEquals(1, attemptCount);
            closeAfterTest(createPool().submit(client::beginTransaction).get());
            throw createRefusal(Duration.ZERO);
        }));
    }

    /** The manual forbids this work, because the client cannot tell that commit from another request's. */
    @Test
    void knownBugWorkIsRepeatedAfterACommitOnAnExistingThread() throws Exception {
        ExecutorService pool = createPool();
        pool.submit(client::getStoreId).get();
        assertError(ErrorCode.ERROR_CODE_CONDITION_FAILED, () -> runCounted(TIMEOUT, () -> {
            addOnPool(pool);
            if (attemptCount == 1) {
                throw createRefusal(Duration.ZERO);
            }
            commitLocally(transaction -> transaction.check(OTHER_KEY, VALUE));
        }));
        long commitCount = ByteBuffer.wrap(client.get(KEY)).getLong();
        assertThrows(AssertionError.class, () -> assertEquals(1, commitCount),
                "journal/bugs/retry-repeats-commit-of-pool-thread.md appears to be fixed");
    }

    @Test
    void nestedCallRetriesByItselfOnlyAfterTheOuterCommit() throws Exception {
        List<String> steps = new ArrayList<>();
        runCounted(TIMEOUT, () -> {
            for (String step : List.of("before", "after")) {
                Retries.runTransaction(TIMEOUT, () -> {
                    boolean isFirstCall = !steps.contains(step);
                    steps.add(step);
                    if (isFirstCall) {
                        throw createRefusal(Duration.ZERO);
                    }
                });
                commitPut(KEY, VALUE);
            }
        });
        assertEquals(List.of("before", "before", "after", "after"), steps);
        assertEquals(2, attemptCount);
    }
}
