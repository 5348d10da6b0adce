package io.xalog.client.internal.recovery;

import static io.xalog.client.InternalAccess.getStore;
import static io.xalog.testing.Polling.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.protobuf.ByteString;
import io.xalog.client.EmptyManager;
import io.xalog.client.KnownBugs;
import io.xalog.client.MockNode;
import io.xalog.client.XalogXid;
import io.xalog.client.internal.transport.StreamOpener;
import io.xalog.client.internal.xa.BranchContext;
import io.xalog.client.internal.xa.ManagerAdapter;
import io.xalog.client.log.DecisionLog;
import io.xalog.client.log.RunHistory;
import io.xalog.v1.BranchState;
import io.xalog.v1.ErrorCode;
import io.xalog.v1.MultiplexRequest;
import io.xalog.v1.MultiplexResponse;
import io.xalog.v1.RollbackCondition;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.transaction.xa.Xid;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A mock node lists two orphans. The first has a sibling on another mock, which has no record of it. */
@Execution(ExecutionMode.SAME_THREAD) // Each test installs the only adapter of FORMAT_ID.
class OrphanResolverTest {
    private static final int FORMAT_ID = 77;
    private static final XalogXid FIRST_XID = new XalogXid(FORMAT_ID, new byte[] {1}, new byte[] {1});
    private static final XalogXid SIBLING_XID = new XalogXid(FORMAT_ID, new byte[] {1}, new byte[] {2});
    /** Its rollback shows that the resolver has finished with the first. */
    private static final XalogXid LAST_XID = new XalogXid(FORMAT_ID, new byte[] {2}, new byte[] {1});
    private static final Duration RETAINED_AGE = Duration.ofHours(1);

    @TempDir
    private Path directory;
    private final String siblingStoreId = UUID.randomUUID().toString().replace("-", "");
    private final List<XalogXid> rolledBackXids = new CopyOnWriteArrayList<>();
    private volatile String earlierRunId;
    /** By the node's clock. By the JVM's, the prepare has just happened. */
    private volatile Duration branchAge = Duration.ZERO;
    /** The age of the node's time of the prepare, by the JVM's clock. */
    private volatile Duration prepareAge = Duration.ZERO;
    /** How far the sibling's clock is ahead of the JVM's. Empty for a node of release 0.3, which reports no time. */
    private volatile Optional<Duration> siblingClockOffset = Optional.empty();
    private volatile boolean isSiblingFull;
    private volatile int siblingCount = 1;
    /** Empty after a restart of the node. */
    private volatile Optional<Duration> monotonicAge = Optional.empty();
    /** Replaces the JVM's time in each context. */
    private volatile String contextTime = "$0";
    private volatile OptionalLong xidMillis = OptionalLong.empty();
    private final AtomicBoolean failsNextLookup = new AtomicBoolean();
    private volatile boolean failsWithError;
    /** The access rules refuse this branch, if it is not null. */
    private volatile XalogXid refusedXid;
    private volatile boolean lastHasSibling;

    private final class ScriptedManager extends EmptyManager {
        ScriptedManager(DecisionLog log) {
            super(FORMAT_ID, log);
        }

        @Override
        protected boolean lacksRecord(Xid xid) {
            if (failsNextLookup.getAndSet(false)) {
                if (failsWithError) {
                    throw new OutOfMemoryError("injected failure of lacksRecord");
                }
                throw new IllegalStateException("injected failure of lacksRecord");
            }
            return true;
        }

        @Override
        public OptionalLong findEarliestStartMillis(Xid xid) {
            return xidMillis;
        }
    }

    private boolean isRefused(MultiplexRequest request) {
        return refusedXid != null && request.getGetBranch().getXid().equals(refusedXid.message());
    }

    private void answerAsNode(MultiplexRequest request, MultiplexResponse.Builder response) {
        if (isRefused(request)) {
            response.getErrorBuilder().setCode(ErrorCode.ERROR_CODE_PERMISSION_DENIED);
        } else if (request.hasRecover()) {
            response.getRecoverBuilder();
            if (request.getRecover().getFilter().getMinAgeMs() <= branchAge.toMillis()) {
                listBranch(response, FIRST_XID);
                listBranch(response, LAST_XID);
            }
        } else if (request.hasGetBranch()) {
            monotonicAge.ifPresent(age -> response.getGetBranchBuilder().setAgeMs(age.toMillis()));
            response.getGetBranchBuilder().setState(BranchState.BRANCH_STATE_PREPARED)
                    .getInDoubtBuilder().setPrepareTimeUnixMs(System.currentTimeMillis() - prepareAge.toMillis())
                    .setCoordinatorContext(encodeContext(new XalogXid(request.getGetBranch().getXid())));
        } else if (request.hasRollback()) {
            rolledBackXids.add(new XalogXid(request.getRollback().getXid()));
            response.getRollbackBuilder();
        } else {
            response.getGetStoreInfoBuilder().setProtocolVersion(StreamOpener.PROTOCOL_VERSION);
        }
    }

    private void listBranch(MultiplexResponse.Builder response, XalogXid xid) {
        response.getRecoverBuilder().addBranchesBuilder()
                .setXid(xid.message())
                .setPrepareTimeUnixMs(System.currentTimeMillis())
                .setCoordinatorContext(encodeContext(xid));
    }

    private ByteString encodeContext(XalogXid xid) {
        BranchContext.Sibling sibling = new BranchContext.Sibling(siblingStoreId, SIBLING_XID);
        int count = xid.equals(FIRST_XID) || lastHasSibling ? siblingCount : 0;
        String text =
                BranchContext.encodeContext(xid, earlierRunId, Collections.nCopies(count, sibling)).toStringUtf8();
        return ByteString.copyFromUtf8(text.replaceFirst(" @\\w+", contextTime));
    }

    private void answerAsSibling(MultiplexRequest request, MultiplexResponse.Builder response) {
        if (isRefused(request)) {
            response.getErrorBuilder().setCode(ErrorCode.ERROR_CODE_PERMISSION_DENIED);
        } else if (request.hasGetBranch()) {
            response.getGetBranchBuilder();
            siblingClockOffset.ifPresent(offset -> response.getGetBranchBuilder()
                    .setRetainedAgeMs(RETAINED_AGE.toMillis())
                    .setTimeUnixMs(System.currentTimeMillis() + offset.toMillis()));
        } else if (!request.hasRollback()) {
            response.getGetStoreInfoBuilder().setProtocolVersion(StreamOpener.PROTOCOL_VERSION)
                    .getPointBuilder().setStoreId(ByteString.copyFrom(HexFormat.of().parseHex(siblingStoreId)));
        } else if (isSiblingFull
                && request.getRollback().getCondition() == RollbackCondition.ROLLBACK_CONDITION_UNSPECIFIED) {
            response.getErrorBuilder().setCode(ErrorCode.ERROR_CODE_STORAGE_FULL).setRetryable(true);
        } else {
            response.getRollbackBuilder().setWasUnknown(true).setRetainedAgeMs(RETAINED_AGE.toMillis());
        }
    }

    /** Returns the orphans that one pass has rolled back. */
    private List<XalogXid> runResolver() throws Exception {
        try (DecisionLog log = DecisionLog.openLog(directory.resolve("decisions"));
                MockNode node = new MockNode(this::answerAsNode);
                MockNode sibling = new MockNode(this::answerAsSibling)) {
            earlierRunId = new RunHistory(log).getCurrentRunId();
            sibling.getClient().getStoreId();
            RegisteredStores.addStore(getStore(sibling.getClient()));
            ManagerAdapter manager = new ScriptedManager(log);
            manager.installAdapter();
            try {
                new OrphanResolver(manager, getStore(node.getClient()).getStub()).startResolution();
                waitUntil("the last orphan is rolled back", () -> rolledBackXids.contains(LAST_XID));
            } finally {
                manager.uninstallAdapter();
            }
            return rolledBackXids.stream().distinct().toList();
        }
    }

    @Test
    void fullSiblingDoesNotKeepAnOrphanInDoubt() throws Exception {
        isSiblingFull = true;
        assertEquals(List.of(FIRST_XID, LAST_XID), runResolver());
    }

    @Test
    void orphanStaysInDoubtIfItsContextOmitsASibling() throws Exception {
        siblingCount = 200;
        assertEquals(List.of(LAST_XID), runResolver());
    }

    @Test
    void knownBugOrphanWithVeryManySiblingsIsRolledBack() throws Exception {
        siblingCount = 200;
        List<XalogXid> xids = runResolver();
        KnownBugs.expectFailure("some-orphans-need-an-operator",
                () -> assertEquals(List.of(FIRST_XID, LAST_XID), xids));
    }

    @Test
    void exceptionFromTheManagerDoesNotStopTheResolver() throws Exception {
        failsNextLookup.set(true);
        assertEquals(List.of(FIRST_XID, LAST_XID), runResolver());
    }

    @Test
    void outOfMemoryErrorDoesNotStopTheResolver() throws Exception {
        failsWithError = true;
        failsNextLookup.set(true);
        assertEquals(List.of(FIRST_XID, LAST_XID), runResolver());
    }

    @Test
    void refusedOrphanDoesNotBlockTheNext() throws Exception {
        refusedXid = FIRST_XID;
        assertEquals(List.of(LAST_XID), runResolver());
    }

    @Test
    void refusedSiblingDoesNotBlockAnotherOrphanWithASiblingOnThatStore() throws Exception {
        refusedXid = SIBLING_XID;
        lastHasSibling = true;
        assertEquals(List.of(LAST_XID), runResolver());
    }

    @Test
    void slowClockOfTheJvmDoesNotHideThatTheSiblingsCommitMayHaveExpired() throws Exception {
        branchAge = RETAINED_AGE.plusSeconds(1);
        assertEquals(List.of(LAST_XID), runResolver());
    }

    @Test
    void stepOfTheNodesClockDoesNotHideThatTheSiblingsCommitMayHaveExpired() throws Exception {
        monotonicAge = Optional.of(RETAINED_AGE);
        assertEquals(List.of(LAST_XID), runResolver());
    }

    @Test
    void stoppedClocksOfTheNodeDoNotHideThatTheSiblingsCommitMayHaveExpired() throws Exception {
        monotonicAge = Optional.of(Duration.ZERO);
        siblingClockOffset = Optional.of(RETAINED_AGE.multipliedBy(2));
        assertEquals(List.of(LAST_XID), runResolver());
    }

    @Test
    void slowClockOfTheSiblingKeepsNoOrphanInDoubt() throws Exception {
        monotonicAge = Optional.of(Duration.ZERO);
        siblingClockOffset = Optional.of(RETAINED_AGE.multipliedBy(-2));
        assertEquals(List.of(FIRST_XID, LAST_XID), runResolver());
    }

    @Test
    void stepOfARestartedNodesClockDoesNotHideThatTheSiblingsCommitMayHaveExpired() throws Exception {
        contextTime = " @" + Long.toHexString(System.currentTimeMillis() - 2 * RETAINED_AGE.toMillis());
        assertEquals(List.of(LAST_XID), runResolver());
    }

    @Test
    void voteOfTheReleasedClientIsRolledBackIfItsXidHasARecentTime() throws Exception {
        contextTime = "";
        xidMillis = OptionalLong.of(System.currentTimeMillis());
        assertEquals(List.of(FIRST_XID, LAST_XID), runResolver());
    }

    @Test
    void recentTimeOfAnXidDoesNotHideTheAgeByTheNodesClock() throws Exception {
        contextTime = "";
        xidMillis = OptionalLong.of(System.currentTimeMillis());
        branchAge = RETAINED_AGE.plusSeconds(1);
        assertEquals(List.of(LAST_XID), runResolver());
    }

    @Test
    void knownBugYoungVoteOfTheReleasedClientStaysInDoubtIfItsXidHasNoTime() throws Exception {
        contextTime = "";
        List<XalogXid> xids = runResolver();
        KnownBugs.expectFailure("old-orphan-without-time-stays-in-doubt",
                () -> assertEquals(List.of(FIRST_XID, LAST_XID), xids));
    }

    @Test
    void oldTimeOfAnXidProvesNoAge() throws Exception {
        contextTime = "";
        xidMillis = OptionalLong.of(System.currentTimeMillis() - 2 * RETAINED_AGE.toMillis());
        assertEquals(List.of(LAST_XID), runResolver());
    }

    /** The node's clock has stepped back, so the vote's time is old only by the JVM's. */
    @Test
    void restartedNodesClockAloneProvesNoAge() throws Exception {
        contextTime = "";
        prepareAge = RETAINED_AGE.multipliedBy(2);
        assertEquals(List.of(LAST_XID), runResolver());
    }
}
