package io.xalog.client;

import static io.xalog.testing.Polling.waitUntil;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.xalog.client.internal.Failures;
import io.xalog.client.internal.commit.MarkedTransaction;
import io.xalog.client.internal.commit.MarkedTransaction.Voter;
import io.xalog.client.internal.commit.TransactionIds;
import io.xalog.client.internal.recovery.RegisteredStores;
import io.xalog.client.internal.recovery.SiblingResolver;
import io.xalog.client.internal.xa.BranchContext;
import io.xalog.testing.ChildProcess;
import io.xalog.testing.XalogNode;
import io.xalog.v1.BranchState;
import io.xalog.v1.Completion;
import io.xalog.v1.Error;
import io.xalog.v1.ErrorCode;
import io.xalog.v1.ExecuteRequest;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AccessRulesTest extends NodeFixture {
    private static final String RULES = """
            [[application]]
            name = "billing"
            subjects = [{ CN = "billing" }, { CN = "survivor" }]
            write = ["key"]

            [[application]]
            name = "inventory"
            subjects = [{ CN = "inventory" }]
            write = ["other"]

            [[application]]
            name = "recovery"
            subjects = [{ CN = "recovery" }]
            decide_all = true
            """;

    private final List<XalogNode> nodes = new ArrayList<>();

    private void createCertificate(String name) throws IOException {
        String request = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=" + name
                + " -keyout " + name + ".key -out " + name + ".pem";
        String signing = " -CA ca.pem -CAkey ca.key -addext basicConstraints=CA:FALSE"
                + " -addext subjectAltName=IP:127.0.0.1";
        String command = name.equals("ca") ? request : request + signing;
        ChildProcess.runCommand(List.of(command.split(" ")), directory.resolve("openssl.log"));
    }

    @BeforeEach
    void startNodes() throws Exception {
        createCertificate("ca");
        createCertificate("node");
        Files.writeString(directory.resolve("rules.toml"), RULES);
        for (String name : List.of("a", "b")) {
            nodes.add(startNode(name, "--tls-certificate=" + directory.resolve("node.pem"),
                    "--tls-key=" + directory.resolve("node.key"), "--tls-ca=" + directory.resolve("ca.pem"),
                    "--access-rules=" + directory.resolve("rules.toml")));
        }
    }

    private List<XalogClient> connectClients(String name) throws IOException {
        createCertificate(name);
        return nodes.stream().map(target -> closeAfterTest(configureClient(target.getEndpoint()).setTls(
                directory.resolve(name + ".pem"), directory.resolve(name + ".key"), directory.resolve("ca.pem"))
                .build())).toList();
    }

    private void replaceRules(String rules, List<XalogClient> clients, boolean mayRead) throws Exception {
        Files.writeString(directory.resolve("rules.toml"), rules);
        for (XalogClient target : clients) {
            waitUntil("the rules are reloaded", () -> {
                try {
                    target.getLastCommitted(KEY);
                    return mayRead;
                } catch (PermissionDeniedException exception) {
                    return !mayRead;
                }
            });
        }
    }

    /** Sets resource, and puts VALUE under each key on the store with its index. */
    private void runBooking(List<XalogClient> clients, byte[]... keys) throws XAException {
        FleetSession fleetSession = closeAfterTest(new XalogFleet(clients)).createSession();
        resource = fleetSession.getXAResource();
        resource.start(xid, XAResource.TMNOFLAGS);
        for (int index = 0; index < keys.length; index++) {
            fleetSession.getSession(clients.get(index)).put(keys[index], VALUE);
        }
        resource.end(xid, XAResource.TMSUCCESS);
    }

    private static void assertFinalValue(List<XalogClient> clients, byte[] expectedValue) throws Exception {
        for (XalogClient target : clients) {
            assertArrayEquals(expectedValue, Retries.callTransaction(Duration.ofMinutes(1), () -> target.get(KEY)));
        }
    }

    @Test
    void refusalIsTypedIsNotRetriedAndCommitsNothing() throws Exception {
        client = connectClients("billing").get(0);
        AtomicInteger attemptCount = new AtomicInteger();
        assertThrows(PermissionDeniedException.class, () -> Retries.runTransaction(Duration.ofMinutes(1), () -> {
            attemptCount.incrementAndGet();
            commitLocally(transaction -> {
                transaction.put(KEY, VALUE);
                transaction.put(OTHER_KEY, VALUE);
            });
        }));
        assertEquals(1, attemptCount.get());
        assertNull(client.get(KEY));
        assertThrows(PermissionDeniedException.class, () -> client.get(OTHER_KEY));
        assertThrows(PermissionDeniedException.class, client::subscribe);
        try (XalogSnapshot snapshot = client.createSnapshot()) {
            assertThrows(PermissionDeniedException.class, () -> snapshot.get(OTHER_KEY));
        }
    }

    @Test
    void revocationBeforeTheVotesIsReportedAsARollback() throws Exception {
        List<XalogClient> clients = connectClients("billing");
        runBooking(clients, KEY, KEY);
        replaceRules("application = []", clients, false);
        XAException exception = assertThrows(XAException.class, () -> resource.commit(xid, true));
        assertEquals(XAException.XA_RBOTHER, exception.errorCode);
        assertInstanceOf(PermissionDeniedException.class, exception.getCause());
        replaceRules(RULES, clients, true);
        assertFinalValue(clients, null);
    }

    @Test
    void revocationAfterTheVotesLeavesTheCommit() throws Exception {
        List<XalogClient> clients = connectClients("billing");
        runBooking(clients, KEY, KEY);
        assertEquals(XAResource.XA_OK, resource.prepare(xid));
        replaceRules("application = []", clients, false);
        assertXaError(XAException.XAER_RMFAIL, () -> recoverXids(resource));
        resource.commit(xid, false);
        replaceRules(RULES, clients, true);
        assertFinalValue(clients, VALUE);
    }

    private static void sendVote(XalogClient target, XalogXid orderedXid, byte[] key, ByteString context) {
        assertTrue(getStub(target).startExecute(ExecuteRequest.newBuilder().setXid(orderedXid.message())
                .addOperations(Operations.put(key, VALUE)).setCompletion(Completion.COMPLETION_PREPARE)
                .setCoordinatorContext(context)).getResponse().hasExecute());
    }

    @Test
    void resolverAppliesAnotherApplicationsListOfParticipantsOnlyToItsBranches() throws Exception {
        List<XalogClient> clients = connectClients("billing");
        assertFinalValue(clients, null);
        XalogXid orderedXid = new TransactionIds(System::currentTimeMillis).createId().encodeXid();
        sendVote(clients.get(0), orderedXid, KEY, ByteString.EMPTY);
        List<Voter> voters = List.of(new Voter(getStub(clients.get(0)).getHistoryPoint()));
        sendVote(connectClients("inventory").get(1), orderedXid, OTHER_KEY,
                new MarkedTransaction(orderedXid, voters).encodeContext());
        closeAfterTest(new XalogFleet(clients));
        waitUntil("the resolver has acted", () -> getStub(clients.get(0)).recover().isEmpty()
                || Files.readString(directory.resolve("a/node.log")).contains("expected_vote"));
        assertEquals(1, getStub(clients.get(0)).recover().size());
    }

    @Test
    void onlyASurvivorOfTheApplicationFinishesADeadJvmsBookingAfterARestart() throws Exception {
        List<XalogClient> clients = connectClients("billing");
        assertFinalValue(clients, null);
        XalogXid orderedXid = new TransactionIds(System::currentTimeMillis).createId().encodeXid();
        List<Voter> voters = clients.stream().map(target -> new Voter(getStub(target).getHistoryPoint())).toList();
        ByteString context = new MarkedTransaction(orderedXid, voters).encodeContext();
        for (XalogClient target : clients) {
            sendVote(target, orderedXid, KEY, context);
        }
        nodes.get(0).restart();
        closeAfterTest(new XalogFleet(connectClients("inventory")));
        waitUntil("the other application's resolver is refused",
                () -> Files.readString(directory.resolve("a/node.log")).contains("permission denied"));
        assertEquals(1, getStub(clients.get(1)).recover().size());
        List<XalogClient> survivors = connectClients("survivor");
        closeAfterTest(new XalogFleet(survivors));
        assertFinalValue(survivors, VALUE);
    }

    @Test
    void orphanFollowsOnlyItsOwnApplicationsCommitUnderDecideAll() throws Exception {
        List<XalogClient> recoveryClients = connectClients("recovery");
        recoveryClients.stream().map(InternalAccess::getStore).forEach(RegisteredStores::addStore);
        XalogClient voter = connectClients("billing").get(0);
        for (String name : List.of("survivor", "inventory")) {
            byte[] globalId = ByteString.copyFromUtf8(name).toByteArray();
            XalogXid orphanXid = new XalogXid(1, globalId, new byte[] {0});
            BranchContext.Sibling sibling = new BranchContext.Sibling(
                    recoveryClients.get(1).getStoreId(), new XalogXid(1, globalId, new byte[] {1}));
            sendVote(voter, orphanXid, KEY, BranchContext.encodeContext(orphanXid, "f".repeat(32), List.of(sibling)));
            XalogClient committer = connectClients(name).get(1);
            boolean isOwn = name.equals("survivor");
            sendVote(committer, sibling.xid(), isOwn ? KEY : OTHER_KEY, ByteString.EMPTY);
            getStub(committer).commitUnconditionally(sibling.xid());
            new SiblingResolver(getStub(recoveryClients.get(0))).resolveOrphan(orphanXid, true, new HashSet<>());
            assertEquals(isOwn ? BranchState.BRANCH_STATE_COMMITTED : BranchState.BRANCH_STATE_PREPARED,
                    getStub(voter).getBranch(orphanXid).getState(), name);
        }
    }

    @Test
    void deserializedResourceCommitsWithTheCertificateOfTheBranchsApplication() throws Exception {
        List<XalogClient> clients = List.of(connectClients("billing").get(0), connectClients("inventory").get(0));
        clients.stream().map(InternalAccess::getStore).forEach(RegisteredStores::addStore);
        for (int index = 0; index < clients.size(); index++) {
            XalogClient owner = clients.get(index);
            byte[] key = index == 0 ? KEY : OTHER_KEY;
            XalogXid branchXid = new XalogXid(1, key, new byte[] {0});
            sendVote(owner, branchXid, key, ByteString.EMPTY);
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            try (ObjectOutputStream output = new ObjectOutputStream(bytes)) {
                output.writeObject(owner.createSession().getXAResource());
            }
            Object restored = new ObjectInputStream(new ByteArrayInputStream(bytes.toByteArray())).readObject();
            ((XAResource) restored).commit(branchXid, false);
            assertArrayEquals(VALUE, owner.get(key));
        }
    }

    /** The rules may change between two copies of a request. */
    @Test
    void refusalWithoutARollbackDoesNotExcludeAVote() {
        Error error = Error.newBuilder().setCode(ErrorCode.ERROR_CODE_PERMISSION_DENIED).build();
        assertFalse(Failures.excludesVote(new PermissionDeniedException(error, true)));
    }
}
