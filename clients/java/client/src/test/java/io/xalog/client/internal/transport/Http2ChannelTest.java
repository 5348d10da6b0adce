package io.xalog.client.internal.transport;

import static io.xalog.testing.Polling.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.grpc.BindableService;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.xalog.client.internal.feed.Subscription;
import io.xalog.v1.ChangeFeedGrpc;
import io.xalog.v1.GetStoreInfoRequest;
import io.xalog.v1.MultiplexRequest;
import io.xalog.v1.MultiplexResponse;
import io.xalog.v1.ResourceManagerGrpc;
import io.xalog.v1.SubscribeRequest;
import io.xalog.v1.SubscribeResponse;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The peer is grpc-java, which shares no code with a node, and enforces flow control. */
class Http2ChannelTest {
    private static final String FAILURE_MESSAGE = "100% + caf\u00e9";

    /** The server has only the second address. */
    private final ChannelFactory factory = new ChannelFactory(null,
            name -> new InetAddress[] {InetAddress.getByName("127.0.0.2"), InetAddress.getByName("127.0.0.1")});
    private Server server;

    /** Returns each expected_store_id, and fails the stream at any other request. */
    private static final class EchoService extends ResourceManagerGrpc.ResourceManagerImplBase {
        @Override
        public StreamObserver<MultiplexRequest> multiplex(StreamObserver<MultiplexResponse> responses) {
            return new StreamObserver<>() {
                @Override
                public void onNext(MultiplexRequest request) {
                    MultiplexResponse.Builder response = MultiplexResponse.newBuilder();
                    response.getGetStoreInfoBuilder().getPointBuilder()
                            .setStoreId(request.getGetStoreInfo().getExpectedStoreId());
                    if (request.hasGetStoreInfo()) {
                        responses.onNext(response.setRequestId(request.getRequestId()).build());
                    } else {
                        responses.onError(Status.ABORTED.withDescription(FAILURE_MESSAGE).asException());
                    }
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

    private void startServer(BindableService service, int windowSize) throws IOException {
        server = NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", 0)).addService(service)
                .flowControlWindow(windowSize).maxInboundMessageSize(Integer.MAX_VALUE).build().start();
    }

    private Http2Channel connectToService(BindableService service, int windowSize) throws IOException {
        startServer(service, windowSize);
        return factory.createChannel("node:" + server.getPort());
    }

    @AfterEach
    void stopServer() {
        server.shutdownNow();
        factory.close();
    }

    private static boolean isEchoed(MultiplexStream stream, int size) {
        byte[] bytes = new byte[size];
        new Random(size).nextBytes(bytes);
        ByteString value = ByteString.copyFrom(bytes);
        return stream.sendRequest(MultiplexRequest.newBuilder()
                        .setGetStoreInfo(GetStoreInfoRequest.newBuilder().setExpectedStoreId(value)))
                .orTimeout(2, TimeUnit.MINUTES).join().getGetStoreInfo().getPoint().getStoreId().equals(value);
    }

    @ParameterizedTest
    @ValueSource(ints = {10_000, 4 << 20})
    void concurrentMessagesOfAnySizeCrossFramesAndWindows(int windowSize) throws Exception {
        MultiplexStream stream = new MultiplexStream(connectToService(new EchoService(), windowSize));
        // Like a client's handshake, this lets the server's SETTINGS arrive. If those shrink the window below the
        // bytes that are already sent, Netty's server may never send a WINDOW_UPDATE.
        assertTrue(isEchoed(stream, 2));
        IntStream sizes = IntStream.concat(IntStream.of(0, 1, 12 << 20), IntStream.range(16_350, 16_400));
        assertTrue(sizes.parallel().allMatch(size -> isEchoed(stream, size)));
    }

    /** The kernel drops a SYN while the listener's backlog is full. Netty alone would wait for 30 s. */
    @Test
    void silentFirstAddressIsLeftBeforeTheHandshakeTimesOut() throws Exception {
        startServer(new EchoService(), 1 << 20);
        try (ServerSocket listener = new ServerSocket(server.getPort(), 1, InetAddress.getByName("127.0.0.2"));
                Socket first = new Socket(listener.getInetAddress(), server.getPort());
                Socket second = new Socket(listener.getInetAddress(), server.getPort())) {
            assertTrue(first.isConnected() && second.isConnected());
            MultiplexStream stream = new MultiplexStream(factory.createChannel("node:" + server.getPort()));
            assertTrue(CompletableFuture.supplyAsync(() -> isEchoed(stream, 1)).get(25, TimeUnit.SECONDS));
        }
    }

    /** Unlike a node, this server sends its SETTINGS before the client's preface, as a proxy does. */
    @Test
    void settingsThatArriveBeforeTheEventLoopsNextTaskAreKept() throws Exception {
        startServer(new EchoService(), 4 << 20);
        EventLoop eventLoop = factory.getEventLoops().next();
        // A busy event loop also reads its sockets between two tasks.
        InvocationHandler delayTasks = (proxy, method, arguments) -> method.getName().equals("execute")
                ? eventLoop.schedule((Runnable) arguments[0], 200, TimeUnit.MILLISECONDS)
                : method.invoke(eventLoop, arguments);
        Http2Channel channel = new Http2Channel(HostAndPort.fromParts("node", server.getPort()), null, new Metadata(),
                (EventLoop) Proxy.newProxyInstance(
                        EventLoop.class.getClassLoader(), new Class<?>[] {EventLoop.class}, delayTasks));
        channel.startConnection(CompletableFuture.completedFuture(List.of(InetAddress.getByName("127.0.0.1"))));
        assertTrue(isEchoed(new MultiplexStream(channel), 1 << 20));
    }

    @Test
    void callContinuesAfterGoawayAndFailsWhenTheServerCloses() throws Exception {
        MultiplexStream stream = new MultiplexStream(connectToService(new EchoService(), 1 << 20));
        assertTrue(isEchoed(stream, 1));
        server.shutdown();
        assertTrue(IntStream.range(0, 20).allMatch(index -> isEchoed(stream, 100_000)));
        server.shutdownNow();
        waitUntil("the stream is closed", stream::isClosed);
        assertThrows(CompletionException.class, () -> isEchoed(stream, 1));
    }

    @Test
    void closeEndsEveryConcurrentRequest() throws Exception {
        startServer(new EchoService(), 10_000);
        for (int closeIndex = 0; closeIndex < 100; closeIndex++) {
            Http2Channel channel = factory.createChannel("node:" + server.getPort());
            MultiplexStream stream = new MultiplexStream(channel);
            int finalCloseIndex = closeIndex;
            CompletableFuture<?>[] responses = IntStream.range(0, 100).parallel().mapToObj(index -> {
                if (index == finalCloseIndex) {
                    channel.close();
                }
                return stream.sendRequest(MultiplexRequest.newBuilder()
                        .setGetStoreInfo(GetStoreInfoRequest.getDefaultInstance())).exceptionally(failure -> null);
            }).toArray(CompletableFuture[]::new);
            CompletableFuture.allOf(responses).get(1, TimeUnit.MINUTES);
            waitUntil("the stream is closed", stream::isClosed);
        }
    }

    @Test
    void statusOfTheServerFailsTheRequest() throws Exception {
        MultiplexStream stream = new MultiplexStream(connectToService(new EchoService(), 1 << 20));
        CompletableFuture<?> response = stream.sendRequest(MultiplexRequest.newBuilder());
        Status status = Status.fromThrowable(assertThrows(ExecutionException.class, response::get));
        assertEquals(List.of(Status.Code.ABORTED, FAILURE_MESSAGE), List.of(status.getCode(), status.getDescription()));
    }

    @Test
    void subscriberThatDoesNotReadStopsTheServerUntilItReads() throws Exception {
        int responseCount = 400;
        AtomicInteger sentCount = new AtomicInteger();
        SubscribeResponse response = SubscribeResponse.newBuilder().setUnknownFields(UnknownFieldSet.newBuilder()
                .mergeLengthDelimitedField(1000, ByteString.copyFrom(new byte[100_000])).build()).build();
        Http2Channel channel = connectToService(new ChangeFeedGrpc.ChangeFeedImplBase() {
            @Override
            public void subscribe(SubscribeRequest request, StreamObserver<SubscribeResponse> observer) {
                ServerCallStreamObserver<?> call = (ServerCallStreamObserver<?>) observer;
                call.setOnReadyHandler(() -> {
                    while (call.isReady() && sentCount.get() < responseCount) {
                        sentCount.incrementAndGet();
                        observer.onNext(response);
                    }
                });
            }
        }, 1 << 20);
        Subscription subscription = new Subscription(channel, null, SubscribeRequest.getDefaultInstance());
        waitUntil("the window is full", () -> sentCount.get() >= 80);
        TimeUnit.MILLISECONDS.sleep(500);
        // The window of 8 MiB holds 84 responses, and the subscription's buffer of 4 MiB holds 42.
        assertTrue(sentCount.get() <= 100 + 42, sentCount + " responses were sent");
        // One read merges the responses that have arrived.
        SubscribeResponse.Builder received = SubscribeResponse.newBuilder();
        while (received.getUnknownFields().getField(1000).getLengthDelimitedList().size() < responseCount) {
            received.mergeFrom(subscription.readResponse(Duration.ofMinutes(1)));
        }
        List<ByteString> payloads = received.getUnknownFields().getField(1000).getLengthDelimitedList();
        assertEquals(responseCount, payloads.size());
        assertTrue(payloads.stream().allMatch(ByteString.copyFrom(new byte[100_000])::equals));
    }
}
