package io.xalog.client.internal.xa;

import static io.xalog.testing.Polling.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.xalog.client.DeferringManager;
import io.xalog.client.FleetFixture;
import io.xalog.client.Operations;
import io.xalog.client.RequestProxy;
import io.xalog.client.RequestProxy.Fault;
import io.xalog.client.XalogClient;
import io.xalog.client.XalogSession;
import io.xalog.client.XalogXid;
import io.xalog.client.internal.branch.OperatorDelay;
import io.xalog.v1.MultiplexRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When the second store's commit precedes the response to the first one's, with one resource for each store. */
class SimultaneousCommitTest extends FleetFixture {
    private DeferringManager manager;
    private List<XAResource> resources;
    private XalogXid bookingXid;
    private Future<Void> firstCommit;

    @BeforeEach
    void startManager() throws Exception {
        useFleet(Duration.ofMinutes(1));
        manager = closeAfterTest(DeferringManager.startManager(directory, fleet.getClients()));
    }

    private void prepareBranches() throws XAException {
        bookingXid = manager.createXid();
        List<XalogSession> sessions = fleet.getClients().stream().map(XalogClient::createSession).toList();
        resources = sessions.stream().map(XalogSession::getXAResource).toList();
        for (XalogSession target : sessions) {
            target.getXAResource().start(bookingXid, XAResource.TMNOFLAGS);
            target.submitWithVote(Operations.put(KEY, VALUE));
            target.getXAResource().end(bookingXid, XAResource.TMSUCCESS);
        }
        for (XAResource target : resources) {
            target.prepare(bookingXid);
        }
    }

    private boolean isBookingCommit(MultiplexRequest request) {
        return request.getCommit().getXid().equals(bookingXid.message());
    }

    /** Returns once the first proxy holds the request. */
    private void startFirstCommit() throws Exception {
        proxies.get(0).setFault(this::isBookingCommit, Fault.DELAY_REQUEST);
        FutureTask<Void> task = new FutureTask<>(() -> {
            resources.get(0).commit(bookingXid, false);
            return null;
        });
        new Thread(task).start();
        firstCommit = task;
        waitUntil("the first commit is sent", () -> !proxies.get(0).listRequests(this::isBookingCommit).isEmpty());
    }

    /** A loaded machine can make the votes old, so this commits bookings until it has not. */
    private void startFirstCommitOfYoungVotes() throws Exception {
        while (true) {
            long startNanos = System.nanoTime();
            prepareBranches();
            startFirstCommit();
            if (System.nanoTime() - startNanos < OperatorDelay.YOUNG_VOTE_NANOS) {
                return;
            }
            finishCommits();
        }
    }

    private void finishCommits() throws Exception {
        proxies.forEach(RequestProxy::endFaults);
        firstCommit.get();
        resources.get(1).commit(bookingXid, false);
        assertFinalValue(VALUE);
    }

    private void assertFirstCommitFails(int expectedCode) {
        proxies.get(0).endFaults();
        Throwable failure = assertThrows(ExecutionException.class, firstCommit::get).getCause();
        assertEquals(expectedCode, assertInstanceOf(XAException.class, failure).errorCode);
    }

    @Test
    void youngVotesAreCommittedAtOnce() throws Exception {
        startFirstCommitOfYoungVotes();
        waitUntil("the second store has committed", () -> listInDoubtXids(1).isEmpty());
        finishCommits();
        assertEquals(1, proxies.get(1).listRequests(this::isBookingCommit).size());
    }

    @Test
    void operatorsRollbackDuringAPauseIsAMixedOutcome() throws Exception {
        startFirstCommitOfYoungVotes();
        decideAsOperator(0, bookingXid, false);
        assertFirstCommitFails(XAException.XA_HEURMIX);
    }

    @Test
    void rollbackOfBothBranchesDuringAPauseIsNoMixedOutcome() throws Exception {
        proxies.get(1).setFault(MultiplexRequest::hasCommit, Fault.DELAY_REQUEST);
        prepareBranches();
        startFirstCommit();
        decideAsOperator(0, bookingXid, false);
        decideAsOperator(1, bookingXid, false);
        proxies.get(1).endFaults();
        assertFirstCommitFails(XAException.XA_HEURRB);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void secondCommitWaitsIfAnOperatorCanPrecedeTheFirst(boolean isOlderNode) throws Exception {
        prepareBranches();
        if (isOlderNode) {
            getStub(fleet.getClients().get(0)).findOpenStream().setProtocolVersion(1);
        } else {
            TimeUnit.NANOSECONDS.sleep(OperatorDelay.YOUNG_VOTE_NANOS);
        }
        startFirstCommit();
        decideAsOperator(0, bookingXid, false);
        assertFirstCommitFails(XAException.XA_HEURRB);
        assertEquals(List.of(), proxies.get(1).listRequests(this::isBookingCommit));
    }
}
