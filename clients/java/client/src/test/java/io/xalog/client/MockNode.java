package io.xalog.client;

import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.xalog.v1.MultiplexRequest;
import io.xalog.v1.MultiplexResponse;
import io.xalog.v1.ResourceManagerGrpc;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.function.BiConsumer;

/** A server that answers each request with a function, for states that a real node cannot be put in, and its client. */
public final class MockNode extends ResourceManagerGrpc.ResourceManagerImplBase implements AutoCloseable {
    private final BiConsumer<MultiplexRequest, MultiplexResponse.Builder> responder;
    private final Server server;
    private final XalogClient client;

    public MockNode(BiConsumer<MultiplexRequest, MultiplexResponse.Builder> responder) throws IOException {
        this.responder = responder;
        server = NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", 0)).addService(this).build().start();
        client = XalogClient.newBuilder("127.0.0.1:" + server.getPort())
                .setRequestTimeout(Duration.ofSeconds(30))
                .build();
    }

    public XalogClient getClient() {
        return client;
    }

    @Override
    public StreamObserver<MultiplexRequest> multiplex(StreamObserver<MultiplexResponse> responses) {
        return new StreamObserver<>() {
            @Override
            public void onNext(MultiplexRequest request) {
                MultiplexResponse.Builder response = MultiplexResponse.newBuilder();
                responder.accept(request, response);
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

    @Override
    public void close() {
        client.close();
        server.shutdownNow();
    }
}
