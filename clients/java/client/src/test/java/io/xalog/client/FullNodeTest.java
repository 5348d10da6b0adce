package io.xalog.client;

import static io.xalog.client.InternalAccess.getStore;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.xalog.client.internal.commit.OutcomeResolver;
import io.xalog.client.internal.transport.StreamOpener;
import io.xalog.v1.ErrorCode;
import io.xalog.v1.MultiplexRequest;
import io.xalog.v1.MultiplexResponse;
import io.xalog.v1.RollbackCondition;
import java.util.concurrent.atomic.AtomicInteger;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A mock of a node that refuses new branches, and rollbacks of unknown XIDs that have no condition. */
class FullNodeTest {
    private static final XalogXid XID = new XalogXid(1, new byte[1], new byte[1]);

    private final AtomicInteger rollbackCount = new AtomicInteger();
    private MockNode node;
    private XalogClient client;

    private void buildResponse(MultiplexRequest request, MultiplexResponse.Builder response) {
        if (request.getRollback().getCondition() != RollbackCondition.ROLLBACK_CONDITION_UNSPECIFIED) {
            response.getRollbackBuilder().setWasUnknown(true);
        } else if (request.hasRollback() || request.hasExecute()) {
            rollbackCount.addAndGet(request.hasRollback() ? 1 : 0);
            response.getErrorBuilder().setCode(ErrorCode.ERROR_CODE_STORAGE_FULL).setRetryable(true);
        } else {
            response.getGetStoreInfoBuilder().setProtocolVersion(StreamOpener.PROTOCOL_VERSION);
        }
    }

    @BeforeEach
    void startNode() throws Exception {
        node = new MockNode(this::buildResponse);
        client = node.getClient();
    }

    @AfterEach
    void stopNode() {
        node.close();
    }

    @Test
    void branchThatWasRefusedAtItsStartNeedsNoRollback() {
        LocalTransaction transaction = client.beginTransaction();
        transaction.delete(new byte[1]);
        assertEquals(ErrorCode.ERROR_CODE_STORAGE_FULL,
                assertThrows(XalogException.class, transaction::commit).getCode());
        assertEquals(0, rollbackCount.get());
    }

    @Test
    void refusedRollbackDelaysNoLaterDecision() throws Exception {
        XAResource resource = new XalogXaResource(getStore(client), (xid, context) -> true);
        assertEquals(XAException.XAER_RMFAIL, assertThrows(XAException.class, () -> resource.rollback(XID)).errorCode);
        resource.commit(XID, false);
        assertEquals(1, rollbackCount.get());
    }

    @Test
    void outcomeOfAnUnknownXidIsResolved() {
        assertFalse(OutcomeResolver.resolveOutcome(getStore(client).getStub(), XID));
    }
}
