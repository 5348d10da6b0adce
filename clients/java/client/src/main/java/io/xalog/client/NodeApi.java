package io.xalog.client;

import com.google.protobuf.ByteString;
import io.xalog.v1.BranchState;
import io.xalog.v1.CommitRequest;
import io.xalog.v1.CommitResponse;
import io.xalog.v1.ErrorCode;
import io.xalog.v1.ExecuteRequest;
import io.xalog.v1.ExecuteResponse;
import io.xalog.v1.ForgetRequest;
import io.xalog.v1.GetBranchRequest;
import io.xalog.v1.GetStoreInfoRequest;
import io.xalog.v1.MultiplexRequest;
import io.xalog.v1.MultiplexResponse;
import io.xalog.v1.Operation;
import io.xalog.v1.OperationResult;
import io.xalog.v1.PrepareRequest;
import io.xalog.v1.ReadRequest;
import io.xalog.v1.RecoverRequest;
import io.xalog.v1.RecoverResponse;
import io.xalog.v1.RollbackRequest;
import io.xalog.v1.RollbackResponse;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The node's calls, each with its timeout and its retry policy. */
final class NodeApi {
    private static final long RETRY_INTERVAL_MILLIS = 20;

    private final Connection connection;
    private final Duration requestTimeout;
    private final int lockTimeoutMillis;
    private final Duration operationTimeout;

    NodeApi(Connection connection, Duration requestTimeout, Duration lockTimeout) {
        this.connection = connection;
        this.requestTimeout = requestTimeout;
        lockTimeoutMillis = Math.toIntExact(lockTimeout.toMillis());
        operationTimeout = requestTimeout.plus(lockTimeout);
    }

    ExecuteResponse execute(ExecuteRequest.Builder request) {
        request.setLockTimeoutMs(lockTimeoutMillis);
        return connection.call(MultiplexRequest.newBuilder().setExecute(request), operationTimeout).getExecute();
    }

    List<OperationResult> read(List<Operation> operations) {
        ReadRequest.Builder request =
                ReadRequest.newBuilder().addAllOperations(operations).setLockTimeoutMs(lockTimeoutMillis);
        return connection.call(MultiplexRequest.newBuilder().setRead(request), operationTimeout)
                .getRead()
                .getResultsList();
    }

    BranchState prepare(XalogXid xid, ByteString token) {
        PrepareRequest.Builder request = PrepareRequest.newBuilder().setXid(xid.message()).setBranchToken(token);
        return callOnce(MultiplexRequest.newBuilder().setPrepare(request)).getPrepare().getState();
    }

    CommitResponse commit(XalogXid xid) {
        CommitRequest.Builder request = CommitRequest.newBuilder().setXid(xid.message());
        return callWithRetries(MultiplexRequest.newBuilder().setCommit(request)).getCommit();
    }

    RollbackResponse rollback(XalogXid xid) {
        return callWithRetries(buildRollback(xid)).getRollback();
    }

    void rollbackOnce(XalogXid xid) {
        callOnce(buildRollback(xid));
    }

    /** The in-doubt and the heuristically decided branches, from every page. */
    Set<XalogXid> recover() {
        Set<XalogXid> xids = new LinkedHashSet<>();
        RecoverRequest.Builder request = RecoverRequest.newBuilder();
        do {
            RecoverResponse page = callOnce(MultiplexRequest.newBuilder().setRecover(request)).getRecover();
            page.getBranchesList().forEach(branch -> xids.add(new XalogXid(branch.getXid())));
            page.getHeuristicBranchesList().forEach(branch -> xids.add(new XalogXid(branch.getXid())));
            request.setPageToken(page.getNextPageToken());
        } while (!request.getPageToken().isEmpty());
        return xids;
    }

    void forget(XalogXid xid) {
        callOnce(MultiplexRequest.newBuilder().setForget(ForgetRequest.newBuilder().setXid(xid.message())));
    }

    BranchState getBranchState(XalogXid xid) {
        GetBranchRequest.Builder request = GetBranchRequest.newBuilder().setXid(xid.message());
        return callOnce(MultiplexRequest.newBuilder().setGetBranch(request)).getGetBranch().getState();
    }

    ByteString getStoreId() {
        MultiplexRequest.Builder request =
                MultiplexRequest.newBuilder().setGetStoreInfo(GetStoreInfoRequest.getDefaultInstance());
        return callOnce(request).getGetStoreInfo().getPoint().getStoreId();
    }

    private static MultiplexRequest.Builder buildRollback(XalogXid xid) {
        return MultiplexRequest.newBuilder().setRollback(RollbackRequest.newBuilder().setXid(xid.message()));
    }

    private MultiplexResponse callOnce(MultiplexRequest.Builder request) {
        return connection.call(request, requestTimeout);
    }

    /**
     * Resends a decision until requestTimeout has passed. A manager's recovery may not run for minutes, and
     * the branch would hold its locks for that long after a restart that took a second.
     */
    private MultiplexResponse callWithRetries(MultiplexRequest.Builder request) {
        long startNanos = System.nanoTime();
        while (true) {
            try {
                return callOnce(request);
            } catch (XalogException exception) {
                boolean hasTimedOut = System.nanoTime() - startNanos >= requestTimeout.toNanos();
                if (exception.getCode() != ErrorCode.ERROR_CODE_UNAVAILABLE || hasTimedOut || connection.isClosed()) {
                    throw exception;
                }
                try {
                    Thread.sleep(RETRY_INTERVAL_MILLIS);
                } catch (InterruptedException interruption) {
                    Thread.currentThread().interrupt();
                    throw exception;
                }
            }
        }
    }
}
