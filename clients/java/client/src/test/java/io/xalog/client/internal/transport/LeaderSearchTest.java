package io.xalog.client.internal.transport;

import static io.xalog.testing.Polling.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.xalog.client.FaultProxy;
import io.xalog.client.NodeFixture;
import io.xalog.client.Retries;
import io.xalog.client.XalogClient;
import io.xalog.client.log.DecisionLog;
import io.xalog.testing.XalogGroup;
import io.xalog.v1.Error;
import io.xalog.v1.ErrorCode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Searches of a group whose members have been replaced. */
class LeaderSearchTest extends NodeFixture {
    private static final String RESOURCE_NAME = "inventory";

    private String createRefusingAddress() throws Exception {
        FaultProxy proxy = closeAfterTest(new FaultProxy(node.getEndpoint()));
        proxy.setRefusesConnections(true);
        return proxy.getEndpoint();
    }

    /** Of its three addresses, only the node's answers. */
    private String createGroupEndpoint() throws Exception {
        return String.join("+", createRefusingAddress(), createRefusingAddress(), node.getEndpoint());
    }

    /** The node has taken the address of a former leader, and the members are down. */
    @Test
    void hintOfAnEarlierSearchDoesNotEndTheSearch() throws Exception {
        client.getStoreId();
        ByteString storeId = ByteString.copyFrom(new byte[16]);
        MemberSet members = new MemberSet(createGroupEndpoint());
        members.recordLeaderHint(Error.newBuilder().setCode(ErrorCode.ERROR_CODE_NOT_LEADER)
                .setStoreId(storeId)
                .setLeaderAddress(node.getEndpoint())
                .build());
        LeaderSearch search =
                closeAfterTest(new LeaderSearch(members, new ChannelFactory(null), storeId, Duration.ZERO));
        assertError(ErrorCode.ERROR_CODE_UNAVAILABLE, () -> search.findLeader(point -> true, () -> true));
    }

    @Test
    void storeIsFoundAtTheReportedAddressAfterItsSoleVoterHasReportedNoMember() throws Exception {
        ByteString storeId = ByteString.fromHex(client.getStoreId());
        MemberSet members = new MemberSet(createRefusingAddress());
        members.recordMembers(List.of(node.getEndpoint()));
        for (int searchIndex = 0; searchIndex < 2; searchIndex++) {
            closeAfterTest(new LeaderSearch(members, new ChannelFactory(null), storeId, Duration.ofMinutes(1)))
                    .findLeader(point -> true, () -> true).close();
        }
        assertTrue(members.isGroup());
    }

    @Test
    void formerMembersAreForgottenOnceAConfiguredAddressServesAlone() throws Exception {
        ByteString storeId = ByteString.fromHex(client.getStoreId());
        MemberSet members = new MemberSet(node.getEndpoint());
        members.recordMembers(List.of(node.getEndpoint(), createRefusingAddress()));
        closeAfterTest(new LeaderSearch(members, new ChannelFactory(null), storeId, Duration.ofMinutes(1)))
                .findLeader(point -> true, () -> true).close();
        assertEquals(List.of(node.getEndpoint()), List.copyOf(members.listAddresses(storeId)));
    }

    private DecisionLog rememberFirstStore() throws Exception {
        DecisionLog log = closeAfterTest(DecisionLog.openLog(directory.resolve("decisions")));
        getStub(client).rememberStore(log, RESOURCE_NAME);
        client.getStoreId();
        waitUntil("the log has the store's ID", () -> {
            log.flushUpdates().get();
            return log.findRecord("resource/" + RESOURCE_NAME) != null;
        });
        return log;
    }

    private String fetchStoreId(String endpoint, DecisionLog log) throws Exception {
        XalogClient restartedClient = closeAfterTest(configureClient(endpoint).build());
        getStub(restartedClient).rememberStore(log, RESOURCE_NAME);
        return Retries.callTransaction(Duration.ofMinutes(1), restartedClient::getStoreId);
    }

    @Test
    void rememberedStoreIsFoundAtAMinorityOfTheAddresses() throws Exception {
        assertEquals(client.getStoreId(), fetchStoreId(createGroupEndpoint(), rememberFirstStore()));
    }

    @Test
    void groupOfAnotherStoreThanTheRememberedOneIsRefusedWithTheRemedy() throws Exception {
        DecisionLog log = rememberFirstStore();
        String endpoint = closeAfterTest(new XalogGroup(directory)).getEndpoint();
        String message = assertError(ErrorCode.ERROR_CODE_STALE_STORE, () -> fetchStoreId(endpoint, log)).getMessage();
        assertTrue(message.contains("pin the new store's ID"), message);
    }
}
