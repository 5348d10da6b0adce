package io.xalog.client.internal.recovery;

import static io.xalog.client.InternalAccess.getStore;
import static io.xalog.testing.Polling.waitUntil;

import com.google.protobuf.ByteString;
import io.xalog.client.MockNode;
import io.xalog.client.XalogClient;
import io.xalog.client.XalogXid;
import io.xalog.client.internal.commit.MarkedTransaction;
import io.xalog.client.internal.commit.MarkedTransaction.Voter;
import io.xalog.client.internal.commit.TransactionIds;
import io.xalog.client.internal.transport.StreamOpener;
import io.xalog.v1.BranchState;
import io.xalog.v1.MultiplexRequest;
import io.xalog.v1.MultiplexResponse;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A mock node lists many transactions that wait for a silent store, and then one of its own. */
class OneSyncResolverTest {
    private static final int WAITING_COUNT = 10_000;
    private static final ByteString STORE_ID = ByteString.fromHex("01".repeat(16));
    private static final String SILENT_STORE_ID = "02".repeat(16);

    private final List<XalogXid> xids = Stream.generate(new TransactionIds(() -> 1)::createId)
            .map(TransactionIds.TransactionId::encodeXid).limit(WAITING_COUNT + 1).toList();
    private final Set<XalogXid> committedXids = ConcurrentHashMap.newKeySet();

    private void answerRequest(MultiplexRequest request, MultiplexResponse.Builder response) {
        Voter voter = new Voter(Voter.getStoreKey(STORE_ID), 0, 0);
        Voter silentVoter = new Voter(Voter.getStoreKey(ByteString.fromHex(SILENT_STORE_ID)), 0, 0);
        if (request.hasRecover()) {
            for (int index = 0; index < xids.size(); index++) {
                List<Voter> voters = index < WAITING_COUNT ? List.of(voter, silentVoter) : List.of(voter);
                response.getRecoverBuilder().addBranchesBuilder().setXid(xids.get(index).message())
                        .setCoordinatorContext(new MarkedTransaction(xids.get(index), voters).encodeContext());
            }
        } else if (request.hasGetBranch()) {
            response.getGetBranchBuilder().setState(BranchState.BRANCH_STATE_PREPARED).getInDoubtBuilder();
        } else if (request.hasRollback()) {
            response.getErrorBuilder().setState(BranchState.BRANCH_STATE_PREPARED);
        } else if (request.hasCommit()) {
            committedXids.add(new XalogXid(request.getCommit().getXid()));
            response.getCommitBuilder();
        } else {
            response.getGetStoreInfoBuilder().setProtocolVersion(StreamOpener.PROTOCOL_VERSION)
                    .getPointBuilder().setStoreId(STORE_ID);
        }
    }

    @Test
    void transactionsThatWaitForASilentStoreDelayNoOther() throws Exception {
        try (MockNode node = new MockNode(this::answerRequest);
                ServerSocket silentNode = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"));
                XalogClient silentClient = XalogClient.newBuilder("127.0.0.1:" + silentNode.getLocalPort())
                        .setStoreId(SILENT_STORE_ID).setRequestTimeout(Duration.ofHours(1)).build()) {
            node.getClient().getStoreId();
            new OneSyncResolver(List.of(getStore(node.getClient()), getStore(silentClient))).startScans();
            waitUntil("the last transaction is committed", () -> committedXids.contains(xids.get(WAITING_COUNT)));
        }
    }
}
