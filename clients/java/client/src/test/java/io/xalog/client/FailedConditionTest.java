package io.xalog.client;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.client.internal.branch.Branch;
import io.xalog.client.internal.branch.ParallelRequests;
import io.xalog.v1.Operation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a failed condition names, and that no other store's lock conflict hides it. */
class FailedConditionTest extends FleetFixture {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final Operation FAILING_INCREMENT = Operations.increment(OTHER_KEY, -1, 0);

    @Test
    void exceptionNamesTheStoreTheKeyAndTheBufferedOperation() {
        for (Operation operation
                : List.of(FAILING_INCREMENT, Operations.add(OTHER_KEY, -1, 0), Operations.check(OTHER_KEY, VALUE))) {
            ConditionFailedException failure =
                    assertThrows(ConditionFailedException.class, () -> commitLocally(transaction -> {
                        transaction.submitWithVote(Operations.put(KEY, VALUE), operation);
                        transaction.get(KEY);
                    }));
            assertEquals(client.getStoreId(), failure.getStoreId());
            assertEquals(operation, failure.getOperation());
            assertArrayEquals(OTHER_KEY, failure.getKey());
            assertTrue(failure.findFieldIndex().isEmpty());
        }
    }

    @Test
    void searchFollowsSuppressedExceptionsAndSurvivesACycle() {
        Exception outer = new Exception();
        Exception inner = new Exception(outer);
        outer.initCause(inner);
        assertTrue(ConditionFailedException.findCause(outer).isEmpty());
        Exception condition = assertThrows(ConditionFailedException.class,
                () -> commitLocally(transaction -> transaction.submit(FAILING_INCREMENT)));
        inner.addSuppressed(new Exception(condition));
        assertSame(condition, ConditionFailedException.findCause(outer).orElseThrow());
    }

    /** Both responses have arrived before the wait, so the conflict is read first. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void parallelRequestsAndTheirCommitReportTheCondition(boolean isOnePhase) throws Exception {
        preparePut();
        useFleet(TIMEOUT);
        XalogXid bookingXid = createXid();
        resource.start(bookingXid, XAResource.TMNOFLAGS);
        List<Branch> branches = List.of(getSession(0).getBranch(), getSession(1).getBranch());
        List<Branch.Request> requests = Branch.callWithLocks(branches, () -> List.of(
                branches.get(0).startOperations(List.of(Operations.put(KEY, VALUE))),
                branches.get(1).startOperations(List.of(FAILING_INCREMENT))));
        requests.stream().map(request -> request.getCall().getResponseAsync()).forEach(CompletableFuture::join);
        assertThrows(ConditionFailedException.class, () -> Branch.callWithLocks(branches, () -> ParallelRequests
                .runRequests(branches, branch -> requests.get(branches.indexOf(branch))).getAnsweredRequests()));
        assertXaError(XAException.XA_RBINTEGRITY, () -> resource.end(bookingXid, XAResource.TMSUCCESS));
        assertXaError(XAException.XA_RBINTEGRITY, () -> {
            if (isOnePhase) {
                resource.commit(bookingXid, true);
            } else {
                resource.prepare(bookingXid);
            }
        });
    }

    @Test
    void retriesAddTheConditionToAnExceptionThatLacksIt() throws Exception {
        preparePut();
        Exception failure = assertThrows(IllegalStateException.class, () -> Retries.runTransaction(TIMEOUT, () -> {
            assertThrows(XalogException.class, () -> commitPut(KEY, VALUE));
            assertThrows(XalogException.class,
                    () -> commitLocally(transaction -> transaction.submit(FAILING_INCREMENT)));
            throw new IllegalStateException("the manager's exception");
        }));
        assertEquals(FAILING_INCREMENT, ConditionFailedException.findCause(failure).orElseThrow().getOperation());
    }
}
