package io.xalog.client.internal.transport;

import com.google.protobuf.ByteString;
import io.xalog.client.XalogException;
import io.xalog.client.XalogXid;
import io.xalog.client.internal.DaemonThreads;
import io.xalog.client.internal.Failures;
import io.xalog.client.internal.Futures;
import io.xalog.client.internal.recovery.SiblingResolver;
import io.xalog.client.log.DecisionLog;
import io.xalog.v1.BranchFilter;
import io.xalog.v1.CommitRequest;
import io.xalog.v1.Error;
import io.xalog.v1.ErrorCode;
import io.xalog.v1.ExecuteRequest;
import io.xalog.v1.ForgetRequest;
import io.xalog.v1.GetBranchRequest;
import io.xalog.v1.GetBranchResponse;
import io.xalog.v1.GetStoreInfoRequest;
import io.xalog.v1.HistoryPoint;
import io.xalog.v1.MultiplexRequest;
import io.xalog.v1.MultiplexResponse;
import io.xalog.v1.Operation;
import io.xalog.v1.OperationResult;
import io.xalog.v1.ReadRequest;
import io.xalog.v1.RecoverRequest;
import io.xalog.v1.RecoverResponse;
import io.xalog.v1.RollbackCondition;
import io.xalog.v1.RollbackRequest;
import io.xalog.v1.RollbackResponse;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** The node's calls, each with its timeout and its retry policy. */
public class StoreStub {
    private static final Duration NODE_LOCK_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration SLOW_SCAN_DURATION = Duration.ofMillis(500);
    private static final long RETRY_INTERVAL_MILLIS = 20;
    private static final long BACKGROUND_RETRY_INTERVAL_MILLIS = 200;
    private static final System.Logger LOGGER = System.getLogger(StoreStub.class.getName());

    private final StoreConnection connection;
    private final Duration requestTimeout;
    /** Empty leaves the wait to the node, which then also keeps the queue of a hot key short. */
    private final OptionalInt lockTimeoutMillis;
    private final Duration operationTimeout;
    private final PendingDecisions pendingDecisions;
    /** Not null while the thread xalog-scan-probe runs. */
    private final AtomicReference<XalogException> slowScanFailure = new AtomicReference<>();

    /** A decision that has been sent once. response waits for the answer, and resends the decision if necessary. */
    public record Decision(StoreCall firstCall, Supplier<MultiplexResponse> response) {
    }

    public StoreStub(StoreConnection connection, Duration requestTimeout, Duration lockTimeout) {
        this.connection = connection;
        this.requestTimeout = requestTimeout;
        pendingDecisions = connection.getPendingDecisions();
        lockTimeoutMillis = lockTimeout == null ? OptionalInt.empty() : OptionalInt.of((int) lockTimeout.toMillis());
        operationTimeout = requestTimeout.plus(lockTimeout == null ? NODE_LOCK_TIMEOUT : lockTimeout);
    }

    public long estimateLatencyNanos() {
        return connection.estimateLatencyNanos();
    }

    /** Keeps the store's ID and history in log, and refuses a store that contradicts it. */
    public void rememberStore(DecisionLog log, String resourceName) {
        StoreMemory memory = new StoreMemory(log, resourceName);
        StreamOpener opener = connection.getOpener();
        opener.setMemory(memory, requestTimeout);
        log.addChangeSource(changes -> {
            HistoryPoint point = opener.findCheckedPoint(memory);
            if (point != null) {
                memory.addChanges(point, changes);
            }
        });
    }

    /** Replaces {@link #rememberStore} in a JVM without a log. */
    public void requireStoreWithoutMemory(String clientName) {
        connection.getOpener().requireStoreWithoutMemory(clientName);
    }

    public Duration getRequestTimeout() {
        return requestTimeout;
    }

    /** A point in the store's history that precedes every later request. Connects if the client never has. */
    public HistoryPoint getHistoryPoint() {
        if (connection.getResponseCount() == 0) {
            getStoreId();
        }
        return connection.getOpener().getLatestPoint();
    }

    /** Connects if necessary. The stream may have closed again. */
    public MultiplexStream connectStream() {
        if (connection.findOpenStream() == null) {
            getStoreId();
        }
        return connection.findLatestStream();
    }

    public MultiplexStream findOpenStream() {
        return connection.findOpenStream();
    }

    /** Returns after one connection attempt, or after timeoutNanos. The next request reports a failure. */
    public void waitForStream(long timeoutNanos) {
        try {
            connection.joinAttempt(requestTimeout).exceptionally(failure -> null)
                    .get(Math.min(timeoutNanos, requestTimeout.toNanos()), TimeUnit.NANOSECONDS);
        } catch (InterruptedException interruption) {
            Thread.currentThread().interrupt();
        } catch (ExecutionException | TimeoutException failure) {
            LOGGER.log(Level.DEBUG, "no stream has opened in time", failure);
        }
    }

    public MultiplexStream findLatestStream() {
        return connection.findLatestStream();
    }

    /** Whether the stream is open and awaits no response, and its node would report an abandoned vote by itself. */
    public boolean isIdle() {
        MultiplexStream stream = connection.findOpenStream();
        return stream != null && !stream.mayHaveOldVotes() && !stream.hasDueRequests();
    }

    /** For a request that waits for no lock. */
    public StoreCall startCall(MultiplexRequest.Builder request) {
        return StoreCall.startCall(connection, request, requestTimeout);
    }

    /** Fails if firstStream closes before its response. Null selects any stream. */
    public StoreCall startCall(MultiplexRequest.Builder request, MultiplexStream firstStream) {
        return StoreCall.startCall(connection, request, requestTimeout, firstStream);
    }

    public StoreCall startExecute(ExecuteRequest.Builder request) {
        return startExecute(request, null);
    }

    public StoreCall startExecute(ExecuteRequest.Builder request, MultiplexStream firstStream) {
        lockTimeoutMillis.ifPresent(request::setLockTimeoutMs);
        return StoreCall.startCall(
                connection, MultiplexRequest.newBuilder().setExecute(request), operationTimeout, firstStream);
    }

    /** Repeats the read on the next leader if a group's leader is lost before it answers. */
    public List<OperationResult> read(List<Operation> operations) {
        ReadRequest.Builder request = ReadRequest.newBuilder().addAllOperations(operations);
        lockTimeoutMillis.ifPresent(request::setLockTimeoutMs);
        long startNanos = System.nanoTime();
        while (true) {
            try {
                return StoreCall.startCall(connection, MultiplexRequest.newBuilder().setRead(request), operationTimeout)
                        .getResponse().getRead().getResultsList();
            } catch (XalogException exception) {
                boolean isUnanswered =
                        Failures.wasSent(exception) && exception.getCode() == ErrorCode.ERROR_CODE_UNAVAILABLE;
                if (!isUnanswered || !connection.isGroup() || Thread.currentThread().isInterrupted()
                        || System.nanoTime() - startNanos >= requestTimeout.toNanos()) {
                    throw exception;
                }
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(RETRY_INTERVAL_MILLIS));
            }
        }
    }

    /** For a manager's decision. */
    public Decision startCommit(XalogXid xid) {
        return startManagerCommit(xid, requestTimeout);
    }

    /** Requires that the transaction's other branches cannot roll back, because it ignores a fence. */
    public void commitUnconditionally(XalogXid xid) {
        startDecision(buildCommit(xid), requestTimeout).response().get();
    }

    /** A JVM with an older copy of the manager's log may be presuming the abort, so a fence refuses the commit. */
    private Decision startManagerCommit(XalogXid xid, Duration retryDuration) {
        Decision decision = startDecision(buildManagerCommit(xid), retryDuration);
        return new Decision(decision.firstCall(), () -> {
            try {
                return decision.response().get();
            } catch (XalogException refusal) {
                if (!Failures.hasLeftBranchPrepared(refusal)) {
                    throw refusal;
                }
                try {
                    new SiblingResolver(this).resolveFencedBranch(xid);
                    return callOnce(buildManagerCommit(xid));
                } catch (XalogException failure) {
                    // A manager takes UNAVAILABLE for a commit that its recovery will deliver.
                    throw failure.getCode() == ErrorCode.ERROR_CODE_ALREADY_DECIDED ? failure : refusal;
                }
            }
        });
    }

    /**
     * For a manager's recovery, which replays its records on one thread. It waits for one attempt only, and for none
     * while the node has not answered an earlier decision, so that a node that is down delays no other.
     */
    public Decision replayCommit(XalogXid xid) {
        if (pendingDecisions.isEmpty()) {
            return startManagerCommit(xid, Duration.ZERO);
        }
        resendInBackground(buildManagerCommit(xid).build());
        throw Failures.createUnavailable(
                "the commit of XID " + xid + " is queued behind decisions that the node has not answered", true, null);
    }

    public Decision startRollback(XalogXid xid) {
        return startRollback(buildRollback(xid));
    }

    public Decision startRollback(MultiplexRequest.Builder request) {
        return startDecision(request, requestTimeout);
    }

    /**
     * Rolls back in order to learn an outcome. A full node records such a rollback of an unknown XID for as long as it
     * serves deletes. The condition has no other effect on a branch without a fence.
     */
    public RollbackResponse rollBackToResolve(XalogXid xid) {
        MultiplexRequest.Builder request = buildRollback(xid);
        request.getRollbackBuilder().setCondition(RollbackCondition.ROLLBACK_CONDITION_UNLESS_FENCED);
        return startDecision(request, requestTimeout).response().get().getRollback();
    }

    /** Waits for one attempt only. */
    public Decision startRollbackOnce(MultiplexRequest.Builder request) {
        return startDecision(request, Duration.ZERO);
    }

    /** The in-doubt and the heuristically decided branches, with their coordinator contexts. */
    public Map<XalogXid, ByteString> recover() {
        return recover(RecoverRequest.newBuilder());
    }

    /**
     * Like {@link #recover()}, for a manager's recovery, which may scan every resource again for each of its records.
     * After a slow failure it fails at once, until a scan in the background has succeeded or failed fast.
     */
    public Map<XalogXid, ByteString> recoverUnlessSilent() {
        XalogException failure = slowScanFailure.get();
        if (failure != null) {
            throw Failures.createUnavailable(
                    "the node has answered no scan since this failure: " + failure.getMessage(), false, failure);
        }
        long startNanos = System.nanoTime();
        try {
            return recover();
        } catch (XalogException exception) {
            if (isSlowScan(startNanos) && slowScanFailure.compareAndSet(null, exception)) {
                retryInBackground("xalog-scan-probe", this::probeScan);
            }
            throw exception;
        }
    }

    /** One fast failure proves nothing, because the scan may have joined a connection attempt that was expiring. */
    private void probeScan() {
        if (!tryScan()) {
            tryScan();
        }
        slowScanFailure.set(null);
    }

    /** Returns false after a fast failure, and throws a slow one. */
    private boolean tryScan() {
        long startNanos = System.nanoTime();
        try {
            recover();
            return true;
        } catch (XalogException exception) {
            if (isSlowScan(startNanos)) {
                throw exception;
            }
            return false;
        }
    }

    private static boolean isSlowScan(long startNanos) {
        return System.nanoTime() - startNanos >= SLOW_SCAN_DURATION.toNanos();
    }

    /** Whether the branch is in doubt and, by its node's clock, may be at least as old as the unsigned ageMillis. */
    public boolean mayHaveReachedAge(XalogXid xid, ByteString context, long ageMillis) {
        BranchFilter.Builder filter = BranchFilter.newBuilder()
                .setFormatId(xid.getFormatId())
                .setCoordinatorContextPrefix(context)
                .setMinAgeMs(ageMillis < 0 ? Integer.MAX_VALUE : (int) Math.min(ageMillis, Integer.MAX_VALUE));
        return recover(RecoverRequest.newBuilder().setFilter(filter)).containsKey(xid);
    }

    private Map<XalogXid, ByteString> recover(RecoverRequest.Builder request) {
        Map<XalogXid, ByteString> contexts = new LinkedHashMap<>();
        do {
            RecoverResponse page = callOnce(MultiplexRequest.newBuilder().setRecover(request)).getRecover();
            page.getBranchesList()
                    .forEach(branch -> contexts.put(new XalogXid(branch.getXid()), branch.getCoordinatorContext()));
            page.getHeuristicBranchesList()
                    .forEach(branch -> contexts.put(new XalogXid(branch.getXid()), branch.getCoordinatorContext()));
            request.setPageToken(page.getNextPageToken());
        } while (!request.getPageToken().isEmpty());
        return contexts;
    }

    public void forget(XalogXid xid) {
        callOnce(MultiplexRequest.newBuilder().setForget(ForgetRequest.newBuilder().setXid(xid.message())));
    }

    public GetBranchResponse getBranch(XalogXid xid) {
        GetBranchRequest.Builder request = GetBranchRequest.newBuilder().setXid(xid.message());
        return callOnce(MultiplexRequest.newBuilder().setGetBranch(request)).getGetBranch();
    }

    public ByteString getStoreId() {
        MultiplexRequest.Builder request =
                MultiplexRequest.newBuilder().setGetStoreInfo(GetStoreInfoRequest.getDefaultInstance());
        return callOnce(request).getGetStoreInfo().getPoint().getStoreId();
    }

    public static MultiplexRequest.Builder buildCommit(XalogXid xid) {
        return MultiplexRequest.newBuilder().setCommit(CommitRequest.newBuilder().setXid(xid.message()));
    }

    private static MultiplexRequest.Builder buildManagerCommit(XalogXid xid) {
        return MultiplexRequest.newBuilder()
                .setCommit(CommitRequest.newBuilder().setXid(xid.message()).setUnlessFenced(true));
    }

    public static MultiplexRequest.Builder buildRollback(XalogXid xid) {
        return MultiplexRequest.newBuilder().setRollback(RollbackRequest.newBuilder().setXid(xid.message()));
    }

    private MultiplexResponse callOnce(MultiplexRequest.Builder request) {
        return startCall(request).getResponse();
    }

    private Decision startDecision(MultiplexRequest.Builder builder, Duration retryDuration) {
        MultiplexRequest request = builder.build();
        StoreCall firstCall = startCall(builder);
        return new Decision(firstCall, () -> waitForDecision(firstCall, request, retryDuration));
    }

    /**
     * Resends a decision until the node answers: on this thread for retryDuration, and then in the background. A
     * manager's recovery may not run for minutes, and the branch would hold its locks for that long.
     */
    private MultiplexResponse waitForDecision(StoreCall firstCall, MultiplexRequest request, Duration retryDuration) {
        long startNanos = System.nanoTime();
        for (StoreCall call = firstCall;; call = startCall(request.toBuilder())) {
            try {
                return call.getResponse();
            } catch (XalogException exception) {
                if (Failures.wasSent(exception) && isAnswer(request, exception.getError()) || connection.isClosed()) {
                    throw exception;
                }
                if (!exception.isRetryable() || System.nanoTime() - startNanos >= retryDuration.toNanos()) {
                    resendInBackground(request);
                    throw exception;
                }
                // Unlike Thread.sleep, joinFuture ignores interruption.
                Futures.joinFuture(new CompletableFuture<>()
                        .completeOnTimeout(null, RETRY_INTERVAL_MILLIS, TimeUnit.MILLISECONDS));
            }
        }
    }

    /**
     * Sends a decision ahead of the client's later requests, and resends it until the node answers. No thread waits
     * and no timer runs: a silent stream is closed at the timeout of another request, such as a resolver's scan.
     * The future has the answer, and never completes if the client is closed first.
     */
    public CompletableFuture<MultiplexResponse> deliverDecision(MultiplexRequest request) {
        MultiplexStream stream = connection.findOpenStream();
        if (stream == null) {
            synchronized (pendingDecisions) {
                stream = connection.findOpenStream();
                if (stream == null) {
                    return resendInBackground(request);
                }
            }
        }
        CompletableFuture<MultiplexResponse> answer = new CompletableFuture<>();
        stream.sendRequest(request.toBuilder()).whenComplete((response, failure) -> {
            if (failure == null && isAnswer(request, response)) {
                answer.complete(response);
            } else {
                resendInBackground(request).thenAccept(answer::complete);
            }
        });
        return answer;
    }

    private static boolean isAnswer(MultiplexRequest decision, MultiplexResponse response) {
        return response.hasError() ? isAnswer(decision, response.getError())
                : response.hasCommit() || response.hasRollback();
    }

    /**
     * Whether the error is the right store's answer to a decision, so that a repetition would get the same. Only an
     * unknown XID gets STORAGE_FULL. It holds no locks, and must not delay the decisions of branches that do. After an
     * accepted loss, the right store refuses an earlier known_point for ever.
     */
    private static boolean isAnswer(MultiplexRequest decision, Error error) {
        return switch (error.getCode()) {
            case ERROR_CODE_STORAGE_FULL -> true;
            case ERROR_CODE_STALE_STORE -> decision.getRollback().hasKnownPoint();
            default -> !error.getRetryable();
        };
    }

    private CompletableFuture<MultiplexResponse> resendInBackground(MultiplexRequest request) {
        return pendingDecisions.addDecision(
                request, () -> retryInBackground("xalog-decision-sender", this::sendPendingDecisions));
    }

    private void sendPendingDecisions() {
        while (!pendingDecisions.tryStopSender()) {
            List<MultiplexRequest> decisions = pendingDecisions.listDecisions();
            long responseCount = connection.getResponseCount();
            List<MultiplexResponse> responses = StoreCall.waitForResponses(
                    decisions.stream().map(decision -> startCall(decision.toBuilder())).toList(), responseCount);
            int unansweredCount = 0;
            for (int index = 0; index < decisions.size(); index++) {
                MultiplexResponse response = responses.get(index);
                if (isAnswer(decisions.get(index), response)) {
                    pendingDecisions.completeDecision(decisions.get(index), response);
                } else {
                    unansweredCount++;
                }
            }
            if (unansweredCount > 0) {
                throw Failures.createUnavailable(unansweredCount + " decisions got no answer", true, null);
            }
        }
    }

    /** Repeats the task on a daemon thread until it returns, or the client is closed. No caller starts it again. */
    public void retryInBackground(String threadName, Runnable task) {
        BooleanSupplier attempt = () -> {
            try {
                if (!connection.isClosed()) {
                    task.run();
                }
                return true;
            } catch (XalogException exception) {
                LOGGER.log(Level.DEBUG, threadName + " will retry", exception);
                return false;
            }
        };
        DaemonThreads.createThread(
                threadName, () -> DaemonThreads.repeatTask(BACKGROUND_RETRY_INTERVAL_MILLIS, attempt)).start();
    }
}
