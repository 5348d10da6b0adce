package io.xalog.client;

import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.xalog.client.internal.transport.ChannelFactory;
import io.xalog.client.internal.transport.MultiplexStream;
import io.xalog.v1.Completion;
import io.xalog.v1.Error;
import io.xalog.v1.ErrorCode;
import io.xalog.v1.MultiplexRequest;
import io.xalog.v1.MultiplexResponse;
import io.xalog.v1.ResourceManagerGrpc;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.function.Predicate;

/** A gRPC proxy in front of a real node. It records each request, and can apply a fault to it alone. */
public final class RequestProxy extends ResourceManagerGrpc.ResourceManagerImplBase implements AutoCloseable {
    private static final MultiplexResponse UNAVAILABLE = MultiplexResponse.newBuilder()
            .setError(Error.newBuilder().setCode(ErrorCode.ERROR_CODE_UNAVAILABLE).setRetryable(true))
            .build();

    public enum Fault {
        NONE,
        /** The client gets UNAVAILABLE for a loss, which saves the test a timeout. */
        LOSE_REQUEST,
        LOSE_RESPONSE,
        /** Until {@link #endFaults}. */
        DELAY_REQUEST,
        DELAY_RESPONSE,
    }

    private final String nodeEndpoint;
    private final Server server;
    private final Queue<MultiplexRequest> requests = new ConcurrentLinkedQueue<>();
    private volatile Function<MultiplexRequest, Fault> faultSelector = request -> Fault.NONE;
    private volatile CompletableFuture<Void> delayEnd = new CompletableFuture<>();

    public RequestProxy(String nodeEndpoint) throws IOException {
        this.nodeEndpoint = nodeEndpoint;
        server = NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", 0)).addService(this).build().start();
    }

    public static boolean isVote(MultiplexRequest request) {
        return request.hasPrepare() || request.getExecute().getCompletion() != Completion.COMPLETION_UNSPECIFIED;
    }

    public String getEndpoint() {
        return "127.0.0.1:" + server.getPort();
    }

    public List<MultiplexRequest> listRequests(Predicate<MultiplexRequest> filter) {
        return requests.stream().filter(filter).toList();
    }

    public void setFault(Predicate<MultiplexRequest> filter, Fault fault) {
        faultSelector = request -> filter.test(request) ? fault : Fault.NONE;
    }

    /** Applies voteFault to each vote, and loses every request that could reveal or change its result. */
    public void disconnectAtVote(Fault voteFault) {
        faultSelector = request -> isVote(request) ? voteFault
                : request.hasExecute() || request.hasGetStoreInfo() ? Fault.NONE : Fault.LOSE_REQUEST;
    }

    public void endFaults() {
        faultSelector = request -> Fault.NONE;
        CompletableFuture<Void> end = delayEnd;
        delayEnd = new CompletableFuture<>();
        end.complete(null);
    }

    @Override
    public StreamObserver<MultiplexRequest> multiplex(StreamObserver<MultiplexResponse> responses) {
        MultiplexStream upstream = new MultiplexStream(new ChannelFactory(null).createChannel(nodeEndpoint));
        return new StreamObserver<>() {
            @Override
            public void onNext(MultiplexRequest request) {
                forwardRequest(upstream, request).whenComplete((response, failure) -> {
                    synchronized (responses) {
                        if (failure == null) {
                            responses.onNext(response.toBuilder().setRequestId(request.getRequestId()).build());
                        } else {
                            responses.onError(Status.UNAVAILABLE.asException());
                        }
                    }
                });
            }

            @Override
            public void onError(Throwable failure) {
                upstream.close(Status.CANCELLED);
            }

            @Override
            public void onCompleted() {
                upstream.close(Status.CANCELLED);
            }
        };
    }

    private CompletableFuture<MultiplexResponse> forwardRequest(MultiplexStream upstream, MultiplexRequest request) {
        CompletableFuture<Void> end = delayEnd;
        Fault fault = faultSelector.apply(request);
        requests.add(request);
        return switch (fault) {
            case NONE -> upstream.sendRequest(request.toBuilder());
            case LOSE_REQUEST -> CompletableFuture.completedFuture(UNAVAILABLE);
            case LOSE_RESPONSE -> upstream.sendRequest(request.toBuilder()).thenApply(response -> UNAVAILABLE);
            case DELAY_REQUEST -> end.thenCompose(ignored -> upstream.sendRequest(request.toBuilder()));
            case DELAY_RESPONSE ->
                    upstream.sendRequest(request.toBuilder()).thenCombine(end, (response, ignored) -> response);
        };
    }

    @Override
    public void close() {
        server.shutdownNow();
    }
}
