package io.xalog.client;

import static io.xalog.testing.Polling.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.xalog.client.RequestProxy.Fault;
import io.xalog.v1.ErrorCode;
import io.xalog.v1.MultiplexRequest;
import io.xalog.v1.OperationResult;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OperationBatchTest extends FleetFixture {
    @BeforeEach
    void startFleet() throws Exception {
        useFleet(Duration.ofMinutes(1));
    }

    @Test
    void storesLockInParallelAndResultsKeepTheOrderOfAddition() throws Exception {
        resource.start(xid, XAResource.TMNOFLAGS);
        getSession(0).getForUpdate(KEY);
        getSession(0).put(KEY, encode("buffered"));
        OperationBatch batch = new OperationBatch()
                .addOperations(getSession(0), Operations.getForUpdate(OTHER_KEY))
                .addOperations(getSession(1), Operations.put(OTHER_KEY, VALUE), Operations.get(OTHER_KEY))
                .addOperations(getSession(0), Operations.get(KEY));
        proxies.forEach(proxy -> proxy.setFault(MultiplexRequest::hasExecute, Fault.DELAY_RESPONSE));
        Future<List<OperationResult>> results = runInBackground(batch::execute);
        waitUntil("both stores have their request", () -> proxies.stream()
                .mapToInt(proxy -> proxy.listRequests(MultiplexRequest::hasExecute).size()).sum() == 3);
        proxies.forEach(RequestProxy::endFaults);
        assertEquals(List.of("", "", "value", "buffered"),
                results.get().stream().map(result -> result.getValue().toStringUtf8()).toList());
        observers.forEach(observer -> assertError(ErrorCode.ERROR_CODE_LOCK_CONFLICT, () -> observer.get(OTHER_KEY)));
        assertEquals(List.of(), new OperationBatch().addOperations(getSession(0)).execute());
    }

    @Test
    void firstFailureEndsTheWaitAndEveryBranch() throws Exception {
        resource.start(xid, XAResource.TMNOFLAGS);
        session.getXAResource().start(createXid(), XAResource.TMNOFLAGS);
        proxies.get(1).setFault(MultiplexRequest::hasExecute, Fault.DELAY_RESPONSE);
        assertThrows(ConditionFailedException.class, new OperationBatch()
                .addOperations(getSession(1), Operations.put(KEY, VALUE))
                .addOperations(session, Operations.check(KEY, VALUE))::execute);
        assertThrows(XAException.class, () -> resource.end(xid, XAResource.TMSUCCESS));
        resource.rollback(xid);
        assertFinalValue(null);
    }

    /** Before JDK 24, a virtual thread that waits inside a monitor blocks its carrier. */
    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void noMonitorIsHeldDuringAWait(boolean usesFleet, boolean onePhase) throws Exception {
        XalogSession target = usesFleet ? getSession(0) : fleet.getClients().get(0).createSession();
        resource = target.getXAResource();
        resource.start(xid, XAResource.TMNOFLAGS);
        assertWaitsWithoutMonitor(() -> target.add(KEY, 1));
        assertWaitsWithoutMonitor(new OperationBatch().addOperations(target, Operations.get(KEY))::execute);
        resource.end(xid, XAResource.TMSUCCESS);
        if (!onePhase) {
            assertWaitsWithoutMonitor(() -> resource.prepare(xid));
        }
        assertWaitsWithoutMonitor(() -> {
            resource.commit(xid, onePhase);
            return null;
        });
    }

    private void assertWaitsWithoutMonitor(Callable<?> call) throws Exception {
        proxies.get(0).setFault(request -> true, Fault.DELAY_RESPONSE);
        FutureTask<?> task = new FutureTask<>(call);
        Thread thread = new Thread(task, createXid().toString());
        thread.start();
        waitUntil("the thread waits for its response", () -> thread.getState() == Thread.State.TIMED_WAITING);
        ThreadInfo info = Stream.of(ManagementFactory.getThreadMXBean().dumpAllThreads(true, false))
                .filter(candidate -> candidate.getThreadName().equals(thread.getName())).findAny().orElseThrow();
        proxies.get(0).endFaults();
        task.get();
        assertEquals(List.of(), List.of(info.getLockedMonitors()));
    }
}
