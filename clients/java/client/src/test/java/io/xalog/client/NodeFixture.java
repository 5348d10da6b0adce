package io.xalog.client;

import static io.xalog.testing.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.protobuf.ByteString;
import io.xalog.client.internal.transport.ChannelFactory;
import io.xalog.client.internal.transport.StoreConnection;
import io.xalog.client.internal.transport.StoreStub;
import io.xalog.testing.XalogNode;
import io.xalog.v1.ErrorCode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a node of its own, and a client whose lock conflicts fail at once. */
public abstract class NodeFixture {
    protected static final byte[] KEY = encode("key");
    protected static final byte[] OTHER_KEY = encode("other");
    protected static final byte[] VALUE = encode("value");

    @TempDir
    protected Path directory;
    protected XalogNode node;
    protected XalogClient client;
    protected XalogSession session;
    protected XAResource resource;
    protected final XalogXid xid = createXid();
    private final Deque<AutoCloseable> openObjects = new ArrayDeque<>();

    protected NodeFixture() {
    }

    protected static StoreStub getStub(XalogClient target) {
        return target.getStore().getStub();
    }

    @BeforeEach
    final void startFirstNode() throws Exception {
        node = startNode("first");
        // A node listens before it has recovered, which takes seconds on a loaded disk.
        try (XalogClient observer = configureClient(node.getEndpoint()).build()) {
            waitUntilConnected(observer);
        }
        useClient(configureClient(node.getEndpoint()));
    }

    @AfterEach
    final void closeObjects() throws Exception {
        while (!openObjects.isEmpty()) {
            openObjects.pop().close();
        }
    }

    protected final <T extends AutoCloseable> T closeAfterTest(T object) {
        openObjects.push(object);
        return object;
    }

    protected final XalogNode startNode(String name, String... serveArguments) throws Exception {
        return closeAfterTest(new XalogNode(directory.resolve(name), serveArguments));
    }

    protected static XalogClient.Builder configureClient(String endpoint) {
        return XalogClient.newBuilder(endpoint).setLockTimeout(Duration.ZERO).setRequestTimeout(Duration.ofMinutes(1));
    }

    protected final XalogClient createClient(XalogNode target) {
        return closeAfterTest(configureClient(target.getEndpoint()).build());
    }

    /** For a test that replaces the system's resolver. */
    protected StoreStub createStub(String endpoint, ChannelFactory channelFactory) {
        closeAfterTest(channelFactory::close);
        StoreConnection connection = new StoreConnection(endpoint, channelFactory, ByteString.EMPTY);
        closeAfterTest(connection::close);
        return new StoreStub(connection, Duration.ofMinutes(1), null);
    }

    /** A first connection on a loaded machine can take longer than a request timeout that is meant for a fault. */
    public static void waitUntilConnected(XalogClient target) throws Exception {
        waitUntil("the node answers", () -> {
            try {
                return target.get(new byte[1]) == null;
            } catch (XalogException exception) {
                return false;
            }
        });
    }

    /** Replaces client, session and resource. */
    protected final void useClient(XalogClient.Builder builder) {
        client = closeAfterTest(builder.build());
        session = client.createSession();
        resource = session.getXAResource();
    }

    /** Starts the branch, runs the work and ends the association. */
    protected final void runBranch(Xid branchXid, Consumer<XalogSession> work) throws XAException {
        resource.start(branchXid, XAResource.TMNOFLAGS);
        work.accept(session);
        resource.end(branchXid, XAResource.TMSUCCESS);
    }

    /** Prepares a branch with xid that writes VALUE to KEY. */
    protected final void preparePut() throws XAException {
        runBranch(xid, branch -> branch.put(KEY, VALUE));
        assertEquals(XAResource.XA_OK, resource.prepare(xid));
    }

    /** Commits the branch with xid in one phase, or prepares it. */
    protected final void completeBranch(boolean onePhase) throws XAException {
        if (onePhase) {
            resource.commit(xid, true);
        } else {
            resource.prepare(xid);
        }
    }

    protected final void commitPut(byte[] key, byte[] value) {
        commitLocally(transaction -> transaction.put(key, value));
    }

    protected final void commitLocally(Consumer<LocalTransaction> work) {
        try (LocalTransaction transaction = client.beginTransaction()) {
            work.accept(transaction);
            transaction.commit();
        }
    }

    protected static List<Xid> recoverXids(XAResource target) throws XAException {
        return List.of(target.recover(XAResource.TMSTARTRSCAN | XAResource.TMENDRSCAN));
    }

    protected static XalogXid createXid() {
        return new XalogXid(1, encode(UUID.randomUUID().toString()), encode("branch"));
    }

    protected static byte[] encode(String text) {
        return text.getBytes(UTF_8);
    }

    protected static <T> Future<T> runInBackground(Callable<T> task) {
        FutureTask<T> future = new FutureTask<>(task);
        new Thread(future).start();
        return future;
    }

    protected static void assertXaError(int expectedCode, Executable call) {
        XAException exception = assertThrows(XAException.class, call);
        assertEquals(expectedCode, exception.errorCode, exception.getMessage());
    }

    protected static XalogException assertError(ErrorCode expectedCode, Executable call) {
        XalogException exception = assertThrows(XalogException.class, call);
        assertEquals(expectedCode, exception.getCode(), exception.getMessage());
        return exception;
    }
}
