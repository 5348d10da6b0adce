package io.xalog.client;

import static io.xalog.testing.Polling.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.xalog.testing.XalogGroup;
import io.xalog.testing.XalogNode;
import io.xalog.v1.ErrorCode;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class FailoverTest extends NodeFixture {
    /** Longer than any wait of the test, so that only the failure detector can leave a paused leader. */
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(10);

    @Test
    void eachOnePhaseCommitTakesEffectOnceWithOnlyAFollowersAddress() throws Exception {
        XalogGroup group = closeAfterTest(new XalogGroup(directory));
        useClient(configureClient(group.findFollowerAddress()).setRequestTimeout(LONG_TIMEOUT));
        long commitCount = group.runThroughFailovers(() -> Retries.callTransaction(LONG_TIMEOUT, () -> {
            commitLocally(transaction -> {
                transaction.get(OTHER_KEY);
                transaction.increment(KEY, 1);
            });
            return null;
        }));
        assertEquals(commitCount, ByteBuffer.wrap(client.get(KEY)).getLong());
    }

    @Test
    void idleStreamLearnsAReplacedMember() throws Exception {
        XalogGroup group = closeAfterTest(new XalogGroup(directory));
        MemberSet members = new MemberSet(group.getEndpoint());
        StreamOpener opener = new StreamOpener(members, new ChannelFactory(null), ByteString.EMPTY);
        closeAfterTest(opener::close);
        FailureDetector detector = new FailureDetector(opener.openStream(LONG_TIMEOUT), members, opener);
        runInBackground(() -> {
            detector.monitorStream();
            return null;
        });
        String newAddress = group.replaceFollower();
        waitUntil("the client knows the new member", () -> members.listAddresses().contains(newAddress));
    }

    @Test
    void twoStoresInOneEndpointAreRefusedUnlessOneIsPinned() throws Exception {
        XalogNode second = startNode("second");
        String endpoint = node.getEndpoint() + " + " + second.getEndpoint();
        client.getStoreId();
        String storeId = createClient(second).getStoreId();
        useClient(configureClient(endpoint));
        String message = assertError(ErrorCode.ERROR_CODE_INVALID_ARGUMENT, client::getStoreId).getMessage();
        assertTrue(message.contains("different stores"), message);

        useClient(configureClient(endpoint).setStoreId(storeId));
        assertEquals(storeId, client.getStoreId());
    }
}
