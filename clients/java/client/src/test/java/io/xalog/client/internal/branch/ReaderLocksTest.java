package io.xalog.client.internal.branch;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.xalog.client.FleetFixture;
import io.xalog.client.RequestProxy.Fault;
import io.xalog.client.XalogSession;
import io.xalog.client.XalogXid;
import io.xalog.v1.BranchState;
import io.xalog.v1.MultiplexRequest;
import java.time.Duration;
import java.util.List;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;
import org.junit.jupiter.api.Test;

/** A transaction reads on the first store and writes on the second. No later writer may overtake it on the first. */
class ReaderLocksTest extends FleetFixture {
    @Test
    void readerOfAOnePhaseCommitKeepsItsLocksUntilTheDecision() throws Exception {
        useFleet(Duration.ofSeconds(30));
        runWork(xid, (first, second) -> {
            assertNull(first.get(KEY));
            second.put(KEY, VALUE);
        });
        proxies.get(0).setFault(MultiplexRequest::hasCommit, Fault.DELAY_REQUEST);
        resource.commit(xid, true);
        MultiplexRequest read = proxies.get(0).listRequests(MultiplexRequest::hasExecute).get(0);
        BranchState state = getStub(observers.get(0)).getBranch(new XalogXid(read.getExecute().getXid())).getState();
        assertEquals(BranchState.BRANCH_STATE_PREPARED, state);
    }

    /** After XA_RDONLY, a manager would commit the fleet in one phase, under an ID that the reader's store lacks. */
    @Test
    void readerIsPreparedBesideAnotherResourceThatWrites() throws Exception {
        useFleet(Duration.ofSeconds(30));
        Xid readerXid = new XalogXid(xid.getFormatId(), xid.getGlobalTransactionId(), encode("reader"));
        XalogSession reader = observers.get(0).createSession();
        reader.getXAResource().start(readerXid, XAResource.TMNOFLAGS);
        assertNull(reader.get(KEY));
        reader.getXAResource().end(readerXid, XAResource.TMSUCCESS);
        runWork(xid, (first, second) -> second.put(KEY, VALUE));

        assertEquals(XAResource.XA_OK, reader.getXAResource().prepare(readerXid));
        assertEquals(List.of(readerXid), listInDoubtXids(0));
        assertEquals(XAResource.XA_OK, resource.prepare(xid));
        reader.getXAResource().commit(readerXid, false);
        resource.commit(xid, false);
        assertArrayEquals(VALUE, observers.get(1).get(KEY));
    }
}
