package io.xalog.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.xalog.v1.ErrorCode;
import io.xalog.v1.MultiplexRequest;
import io.xalog.v1.MultiplexResponse;
import io.xalog.v1.ResourceManagerGrpc;
import io.xalog.v1.RollbackCondition;
import java.net.InetSocketAddress;
import java.time.Duration;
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
    private Server server;
    private XalogClient client;

    private final class FullNode extends ResourceManagerGrpc.ResourceManagerImplBase {
        @Override
        public StreamObserver<MultiplexRequest> multiplex(StreamObserver<MultiplexResponse> responses) {
            return new StreamObserver<>() {
                @Override
                public void onNext(MultiplexRequest request) {
                    responses.onNext(buildResponse(request));
                }

                @Override
                public void onError(Throwable failure) {
                }

                @Override
                public void onCompleted() {
                }
            };
        }
    }

    private MultiplexResponse buildResponse(MultiplexRequest request) {
        MultiplexResponse.Builder response = MultiplexResponse.newBuilder().setRequestId(request.getRequestId());
        if (request.getRollback().getCondition() != RollbackCondition.ROLLBACK_CONDITION_UNSPECIFIED) {
            response.getRollbackBuilder().setWasUnknown(true);
        } else if (request.hasRollback() || request.hasExecute()) {
            rollbackCount.addAndGet(request.hasRollback() ? 1 : 0);
            response.getErrorBuilder().setCode(ErrorCode.ERROR_CODE_STORAGE_FULL).setRetryable(true);
        } else {
            response.getGetStoreInfoBuilder().setHasRollbackConditions(true);
        }
        return response.build();
    }

    @BeforeEach
    void startNode() throws Exception {
        InetSocketAddress address = new InetSocketAddress("127.0.0.1", 0);
        server = NettyServerBuilder.forAddress(address).addService(new FullNode()).build().start();
        client = XalogClient.newBuilder("127.0.0.1:" + server.getPort())
                .setRequestTimeout(Duration.ofSeconds(30))
                .build();
    }

    @AfterEach
    void stopNode() {
        client.close();
        server.shutdownNow();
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
        XAResource resource = new XalogXaResource(client, (xid, context) -> true);
        assertEquals(XAException.XAER_RMFAIL, assertThrows(XAException.class, () -> resource.rollback(XID)).errorCode);
        resource.commit(XID, false);
        assertEquals(1, rollbackCount.get());
    }

    @Test
    void outcomeOfAnUnknownXidIsResolved() {
        assertFalse(OutcomeResolver.resolveOutcome(client.getNode(), XID));
    }
}
