package io.xalog.client.internal.branch;

import static javax.transaction.xa.XAResource.TMNOFLAGS;
import static javax.transaction.xa.XAResource.TMSUCCESS;
import static javax.transaction.xa.XAResource.XA_OK;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.client.EmptyManager;
import io.xalog.client.NodeFixture;
import io.xalog.client.Operations;
import io.xalog.client.XalogSession;
import io.xalog.client.XalogXid;
import io.xalog.client.internal.xa.ManagerAdapter;
import io.xalog.client.log.DecisionLog;
import io.xalog.testing.XalogNode;
import io.xalog.v1.BranchState;
import io.xalog.v1.ErrorCode;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import javax.transaction.xa.XAException;
import javax.transaction.xa.Xid;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which writes wait for the prepare, and when a read-only vote is safe. */
class WriteBufferingTest extends NodeFixture {
    /** The manager of these XIDs has only xalog's resources. */
    private static final int DEFERRING_FORMAT_ID = 2;
    private static final Map<Xid, Runnable> SENDERS = new ConcurrentHashMap<>();
    private static DecisionLog log;
    private static ManagerAdapter adapter;

    private final XalogXid deferringXid = createDeferringXid();

    @BeforeAll
    static void installAdapter(@TempDir Path logDirectory) throws Exception {
        log = DecisionLog.openLog(logDirectory.resolve("test.decisions"));
        adapter = new EmptyManager(DEFERRING_FORMAT_ID, log) {
            @Override
            public boolean tryDeferLocks(Xid branchXid, Runnable sender) {
                SENDERS.put(branchXid, sender);
                return true;
            }

            @Override
            protected boolean lacksRecord(Xid branchXid) {
                return false;
            }

            @Override
            public boolean hasSeenTransaction(Xid branchXid) {
                return false;
            }
        };
        adapter.installAdapter();
    }

    @AfterAll
    static void closeLog() {
        log.close();
    }

    private void useRegisteredClient(XalogNode target, boolean defersLocks) {
        useClient(configureClient(target.getEndpoint()).setDeferredLocking(defersLocks));
        adapter.startRecovery(client, UUID.randomUUID().toString());
    }

    private static XalogXid createDeferringXid() {
        return new XalogXid(createXid().message().toBuilder().setFormatId(DEFERRING_FORMAT_ID).build());
    }

    /** The manager ends the deferral before the commit if the transaction has a synchronization. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void interruptionDoesNotEndACommitOfDeferredWrites(boolean endsDeferral) throws Exception {
        useRegisteredClient(node, true);
        runBranch(deferringXid, branch -> branch.put(KEY, VALUE));
        Thread.currentThread().interrupt();
        try {
            if (endsDeferral) {
                SENDERS.get(deferringXid).run();
            }
            resource.commit(deferringXid, true);
        } finally {
            assertTrue(Thread.interrupted());
        }
        assertArrayEquals(VALUE, client.get(KEY));
    }

    @Test
    void writeIsNotDeferredUnderAnUnknownManager() throws Exception {
        useClient(configureClient(node.getEndpoint()).setDeferredLocking(true));
        runBranch(xid, branch -> branch.put(KEY, VALUE));
        assertError(ErrorCode.ERROR_CODE_LOCK_CONFLICT, () -> client.get(KEY));
    }

    @Test
    void writeToAnUnlockedKeyTakesItsLockAtOnce() throws Exception {
        runBranch(xid, branch -> branch.put(KEY, VALUE));
        assertError(ErrorCode.ERROR_CODE_LOCK_CONFLICT, () -> client.get(KEY));
    }

    @Test
    void writeToAKeyWithASharedLockUpgradesItAtOnce() throws Exception {
        runBranch(xid, branch -> {
            branch.get(KEY);
            branch.delete(KEY);
        });
        assertError(ErrorCode.ERROR_CODE_LOCK_CONFLICT, () -> client.get(KEY));
    }

    @Test
    void writeToAnExclusivelyLockedKeyMakesNoRequest() throws Exception {
        resource.start(xid, TMNOFLAGS);
        session.getForUpdate(KEY);
        node.getProcess().sendSignal("STOP");
        session.put(KEY, VALUE);
        resource.end(xid, TMSUCCESS);
        node.getProcess().sendSignal("CONT");
        assertEquals(XA_OK, resource.prepare(xid));
        resource.commit(xid, false);
        assertArrayEquals(VALUE, client.get(KEY));
    }

    @Test
    void deferredOperationFailsThePrepare() throws Exception {
        useRegisteredClient(node, true);
        runBranch(deferringXid,
                branch -> branch.submit(Operations.put(KEY, VALUE), Operations.add(OTHER_KEY, -1, 0)));
        assertEquals(BranchState.BRANCH_STATE_UNSPECIFIED, getStub(client).getBranch(deferringXid).getState());
        assertXaError(XAException.XA_RBINTEGRITY, () -> resource.prepare(deferringXid));
        assertNull(client.get(KEY));
    }

    @Test
    void fullBufferIsSentEarly() throws Exception {
        useRegisteredClient(node, true);
        runBranch(deferringXid,
                branch -> IntStream.range(0, 2500).forEach(index -> branch.put(encode("k" + index), VALUE)));
        assertError(ErrorCode.ERROR_CODE_LOCK_CONFLICT, () -> client.get(encode("k0")));
        resource.commit(deferringXid, true);
        assertEquals(2500, client.scan(encode("k"), encode("l")).size());
    }

    /** Reads KEY on one node and writes it on the other, without preparing. */
    private static void startCopy(Xid branchXid, XalogSession reader, XalogSession writer) throws XAException {
        reader.getXAResource().start(branchXid, TMNOFLAGS);
        writer.getXAResource().start(branchXid, TMNOFLAGS);
        assertNull(reader.get(KEY));
        writer.put(KEY, VALUE);
        reader.getXAResource().end(branchXid, TMSUCCESS);
        writer.getXAResource().end(branchXid, TMSUCCESS);
    }

    /** If both readers voted read-only here, both writers would get their locks: write skew. */
    @Test
    void readerKeepsItsLocksWhileAnotherBranchHasDeferredLocks() throws Exception {
        XalogNode secondNode = startNode("second");
        useRegisteredClient(node, false);
        XalogSession firstReader = session;
        useRegisteredClient(secondNode, false);
        XalogSession secondReader = session;
        useRegisteredClient(node, true);
        XalogSession firstWriter = session;
        useRegisteredClient(secondNode, true);
        XalogSession secondWriter = session;
        Xid otherXid = createDeferringXid();
        startCopy(deferringXid, firstReader, secondWriter);
        startCopy(otherXid, secondReader, firstWriter);

        assertEquals(XA_OK, firstReader.getXAResource().prepare(deferringXid));
        assertEquals(XA_OK, secondReader.getXAResource().prepare(otherXid));
        assertXaError(XAException.XA_RBDEADLOCK, () -> secondWriter.getXAResource().prepare(deferringXid));
        firstReader.getXAResource().rollback(deferringXid);
        assertEquals(XA_OK, firstWriter.getXAResource().prepare(otherXid));
    }

    @Test
    void readerKeepsItsLocksAfterTheWriterHasVoted() throws Exception {
        useRegisteredClient(node, false);
        XalogSession reader = session;
        useRegisteredClient(startNode("second"), true);
        startCopy(deferringXid, reader, session);
        assertEquals(XA_OK, resource.prepare(deferringXid));
        assertEquals(XA_OK, reader.getXAResource().prepare(deferringXid));
    }
}
