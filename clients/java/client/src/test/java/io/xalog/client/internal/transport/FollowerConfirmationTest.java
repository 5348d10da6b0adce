package io.xalog.client.internal.transport;

import static io.xalog.testing.Polling.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.xalog.client.NodeFixture;
import io.xalog.testing.XalogGroup;
import io.xalog.v1.ConfirmationToken;
import io.xalog.v1.Get;
import io.xalog.v1.MultiplexRequest;
import io.xalog.v1.MultiplexResponse;
import io.xalog.v1.Operation;
import io.xalog.v1.ReadRequest;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FollowerConfirmationTest extends NodeFixture {
    /** Withholds the ordinary responses to reads, as if the leader heard no follower. */
    private static final class WithholdingStream extends MultiplexStream {
        private final List<MultiplexResponse> withheldResponses = new CopyOnWriteArrayList<>();
        private volatile UnaryOperator<ConfirmationToken.Builder> tokenChange = token -> token;

        WithholdingStream(Http2Channel channel) {
            super(channel);
        }

        @Override
        public void onMessage(MultiplexResponse message) {
            if (message.hasToken()) {
                ConfirmationToken.Builder token = tokenChange.apply(message.getToken().toBuilder());
                super.onMessage(message.toBuilder().setToken(token).build());
            } else if (message.hasRead()) {
                withheldResponses.add(message);
            } else {
                super.onMessage(message);
            }
        }

        /** Returns after the ordinary response, and the follower's answer to any token. */
        CompletableFuture<MultiplexResponse> sendRead() throws Exception {
            int expectedCount = withheldResponses.size() + 1;
            Get get = Get.newBuilder().setKey(ByteString.copyFrom(KEY)).build();
            CompletableFuture<MultiplexResponse> response = sendRequest(MultiplexRequest.newBuilder()
                    .setRead(ReadRequest.newBuilder().addOperations(Operation.newBuilder().setGet(get))));
            waitUntil("the ordinary response arrives", () -> withheldResponses.size() == expectedCount);
            findTokenStream().measureRoundTrip().get(1, TimeUnit.MINUTES);
            return response;
        }
    }

    private ChannelFactory createChannelFactory(String mode) {
        ChannelFactory factory = new ChannelFactory(null, InetAddress::getAllByName, null, mode);
        closeAfterTest(factory::close);
        return factory;
    }

    @Test
    void provisionalResponseCountsOnlyOnceConfirmedAndShowsNoProgress() throws Exception {
        XalogGroup group = closeAfterTest(new XalogGroup(directory));
        useClient(configureClient(group.getEndpoint()));
        commitPut(KEY, VALUE);
        ChannelFactory factory = createChannelFactory("on");
        WithholdingStream stream = new WithholdingStream(factory.createChannel(group.waitForLeader().getEndpoint()));
        closeAfterTest(() -> stream.close(Status.CANCELLED));
        TokenStream follower = new TokenStream(factory.createChannel(group.findFollowerAddress()));
        follower.measureRoundTrip().get(1, TimeUnit.MINUTES);
        stream.setTokenStream(follower);
        waitUntil("the node has accepted the switch", () -> !stream.hasPendingRequests());
        long position = stream.getSyncedPosition();
        commitPut(OTHER_KEY, VALUE);

        // A read whose ordinary response is ready at once gets no provisional one.
        waitUntil("a confirmation completes a read", () -> stream.sendRead().isDone());
        assertEquals(List.of(1L, position), List.of(stream.getResponseCount(), stream.getSyncedPosition()));

        stream.tokenChange = token -> token.setEpoch(token.getEpoch() - 1);
        assertFalse(stream.sendRead().isDone());
        stream.tokenChange = ConfirmationToken.Builder::clearProcessIds;
        assertFalse(stream.sendRead().isDone());
    }

    @Test
    void forcedConnectionReplacesAFailedFollower() throws Exception {
        XalogGroup group = closeAfterTest(new XalogGroup(directory));
        StoreConnection connection =
                new StoreConnection(group.getEndpoint(), createChannelFactory(" ON "), ByteString.EMPTY);
        closeAfterTest(connection::close);
        MultiplexStream stream = connection.joinAttempt(Duration.ofMinutes(1)).get();
        waitUntil("a follower is selected", () -> stream.findTokenStream() != null);
        TokenStream first = stream.findTokenStream();
        first.close();
        waitUntil("another stream replaces it", () -> stream.findTokenStream() != first);
        TokenStream second = stream.findTokenStream();
        assertTrue(second.isFollowing());
        connection.close();
        assertFalse(second.isFollowing());
    }

    @ParameterizedTest
    @CsvSource({"1100,100,true,true", "500,100,false,true", "300,100,false,false", "100,1100,false,false",
        "25000,24000,false,false"})
    void onlyAClearlyNearerFollowerIsChosenAndASmallerGainKeepsIt(
            long leaderMicros, long followerMicros, boolean isChosen, boolean isKept) {
        assertEquals(isChosen, FollowerSelector.isWorthwhile(1000 * leaderMicros, 1000 * followerMicros, false));
        assertEquals(isKept, FollowerSelector.isWorthwhile(1000 * leaderMicros, 1000 * followerMicros, true));
    }

    @Test
    void unknownModeIsRefused() {
        assertEquals("xalog.followerConfirmation is \"true\"; expected auto, on or off",
                assertThrows(IllegalArgumentException.class, () -> createChannelFactory("true")).getMessage());
    }
}
