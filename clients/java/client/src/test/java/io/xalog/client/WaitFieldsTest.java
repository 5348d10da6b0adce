package io.xalog.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.xalog.client.internal.transport.StreamOpener;
import io.xalog.v1.ExecuteRequest;
import io.xalog.v1.MultiplexRequest;
import io.xalog.v1.MultiplexResponse;
import io.xalog.v1.Operation;
import io.xalog.v1.ResourceManagerGrpc;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

/** The node selects its lock policy by which fields of a request are present. */
class WaitFieldsTest {
    private static final class RecordingNode extends ResourceManagerGrpc.ResourceManagerImplBase {
        private final List<ExecuteRequest> requests = new CopyOnWriteArrayList<>();
        private volatile int protocolVersion;

        @Override
        public StreamObserver<MultiplexRequest> multiplex(StreamObserver<MultiplexResponse> responses) {
            return new StreamObserver<>() {
                @Override
                public void onNext(MultiplexRequest request) {
                    if (request.hasExecute()) {
                        requests.add(request.getExecute());
                    }
                    MultiplexResponse.Builder response = MultiplexResponse.newBuilder();
                    response.getGetStoreInfoBuilder().setHasRollbackConditions(true).setReportsExpiredOutcomes(true)
                            .setProtocolVersion(protocolVersion);
                    responses.onNext(response.setRequestId(request.getRequestId()).build());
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

    @Test
    void defaultClientSendsNoLockTimeoutAndARemainingTimeOnlyIfItRetries() throws Exception {
        RecordingNode node = new RecordingNode();
        Server server =
                NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", 0)).addService(node).build().start();
        XalogClient.Builder builder = XalogClient.newBuilder("127.0.0.1:" + server.getPort());
        try (XalogClient client = builder.setRequestTimeout(Duration.ofMinutes(1)).build()) {
            Runnable deleteKey = () -> {
                LocalTransaction transaction = client.beginTransaction();
                transaction.delete(new byte[1]);
                transaction.commit();
            };
            // An earlier release would ignore the fields that it does not know, so it gets no request.
            String message = assertThrows(XalogException.class, deleteKey::run).getMessage();
            assertTrue(message.contains("upgrade nodes before clients"), message);
            node.protocolVersion = StreamOpener.PROTOCOL_VERSION;
            deleteKey.run();
            // Version 1 would ignore the ranges, and return the whole value.
            for (Operation operation : List.of(Operations.getRanges(new byte[1], Fields.range(0, 1)),
                    Operations.scan(new byte[1], new byte[0], 0, ScanOption.KEYS_ONLY),
                    Operations.update(new byte[1], Fields.add(0, 1)))) {
                message = assertThrows(XalogException.class, () -> client.beginTransaction().execute(operation))
                        .getMessage();
                assertTrue(message.contains("ranged gets require 2"), message);
                message = assertThrows(XalogException.class, () -> client.execute(operation)).getMessage();
                assertTrue(message.contains("ranged gets require 2"), message);
            }
            Retries.runTransaction(Duration.ofMinutes(1), deleteKey::run);
        } finally {
            server.shutdownNow();
        }
        assertEquals(List.of(false, false), node.requests.stream().map(ExecuteRequest::hasLockTimeoutMs).toList());
        assertEquals(List.of(false, true), node.requests.stream().map(ExecuteRequest::hasRemainingTimeMs).toList());
    }
}
