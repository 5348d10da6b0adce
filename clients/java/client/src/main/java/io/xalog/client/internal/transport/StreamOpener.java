package io.xalog.client.internal.transport;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.xalog.client.XalogException;
import io.xalog.client.internal.Failures;
import io.xalog.client.log.DecisionLog;
import io.xalog.v1.Error;
import io.xalog.v1.ErrorCode;
import io.xalog.v1.GetStoreInfoRequest;
import io.xalog.v1.GetStoreInfoResponse;
import io.xalog.v1.HistoryPoint;
import io.xalog.v1.MultiplexRequest;
import io.xalog.v1.MultiplexResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Opens streams to a store's leader, one at a time.
 *
 * <p>Every stream starts with a handshake that presents the pinned store ID and the newest history point seen.
 * No request follows before the node accepts it, so a replaced or restored disk never answers one.
 */
public final class StreamOpener {
    public static final int PROTOCOL_VERSION = 1;
    private static final String UNREPLICATED_PROPERTY = "xalog.allowUnreplicatedStores";
    /** A leader that has answered a probe, and then no handshake for this long, may have a successor. */
    private static final Duration GROUP_HANDSHAKE_TIMEOUT = Duration.ofSeconds(1);

    private final MemberSet members;
    private final ChannelFactory channelFactory;
    private final boolean isPinned;
    /** Set by the first successful handshake, unless it is pinned. */
    private volatile ByteString storeId;
    /** The point of the handshake of acceptedStream. */
    private volatile HistoryPoint handshakePoint = HistoryPoint.getDefaultInstance();
    private volatile MultiplexStream acceptedStream;
    /** Null until the client is registered for recovery. */
    private volatile StoreMemory memory;
    /** Equals memory once the store has passed its check. */
    private volatile StoreMemory checkedMemory;
    private volatile boolean requiresReplication;
    private boolean hasSearchFailed;
    private volatile MultiplexStream latestStream;
    private volatile boolean isClosed;

    StreamOpener(MemberSet members, ChannelFactory channelFactory, ByteString pinnedStoreId) {
        this.members = members;
        this.channelFactory = channelFactory;
        storeId = pinnedStoreId;
        isPinned = !pinnedStoreId.isEmpty();
    }

    /** From the return on, no request reaches a store that contradicts newMemory. */
    void setMemory(StoreMemory newMemory, Duration timeout) {
        memory = newMemory;
        MultiplexStream stream = latestStream;
        try {
            if (stream != null && stream == acceptedStream) {
                checkMemory(newMemory, stream, storeId, timeout);
                checkedMemory = newMemory;
            }
        } catch (XalogException exception) {
            // The next handshake repeats the check, and reports its failure.
        } catch (InterruptedException interruption) {
            Thread.currentThread().interrupt();
        }
        if (stream != null && checkedMemory != newMemory) {
            stream.close(Status.CANCELLED.withDescription("its store has not passed the decision log's check"));
        }
    }

    /** A JVM that remembers nothing recognizes an empty disk only by the pin, and leaves an old one to the group. */
    void requireStoreWithoutMemory(String clientName) {
        if (!isPinned) {
            throw new IllegalStateException(DecisionLog.DISKLESS_PROPERTY + " is set, but " + clientName
                    + " has no pinned store ID, so it would accept a node with an empty disk; call setStoreId");
        }
        requiresReplication = !Boolean.getBoolean(UNREPLICATED_PROPERTY);
        MultiplexStream stream = latestStream;
        if (requiresReplication && stream != null) {
            stream.close(Status.CANCELLED.withDescription("its store has not been checked for replication"));
        }
    }

    /** Returns null unless the store has passed the check of expectedMemory. */
    HistoryPoint findCheckedPoint(StoreMemory expectedMemory) {
        return checkedMemory == expectedMemory ? getLatestPoint() : null;
    }

    /** Synchronized, so that an incarnation is never paired with the position of another. */
    synchronized HistoryPoint getLatestPoint() {
        long position = Math.max(handshakePoint.getSyncedPosition(), acceptedStream.getSyncedPosition());
        return handshakePoint.toBuilder().setSyncedPosition(position).build();
    }

    ByteString getStoreId() {
        return storeId;
    }

    /** Of the latest stream that {@link #openStream} returned. */
    long getIncarnation() {
        return handshakePoint.getIncarnation();
    }

    public MemberSet getMembers() {
        return members;
    }

    LeaderSearch startSearch() {
        return new LeaderSearch(members, channelFactory, storeId, Duration.ZERO);
    }

    MultiplexStream openStream(Duration timeout) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        // The search ends before the request, so that the caller learns what each member has answered.
        Duration firstResultTimeout = acceptedStream == null ? timeout.minus(timeout.dividedBy(10)) : Duration.ZERO;
        Duration handshakeTimeout = GROUP_HANDSHAKE_TIMEOUT;
        while (true) {
            boolean isGroup = members.isGroup();
            MultiplexStream stream = new MultiplexStream(isGroup ? findLeader(firstResultTimeout)
                    : channelFactory.createChannel(members.getFirstAddress()));
            latestStream = stream;
            if (isClosed) {
                close();
            }
            try {
                runHandshake(stream, isGroup ? handshakeTimeout : timeout);
                return stream;
            } catch (XalogException failure) {
                stream.close(Status.CANCELLED);
                members.recordLeaderHint(failure.getError());
                if (!failure.isRetryable() || !members.isGroup() || isClosed || System.nanoTime() - deadlineNanos > 0) {
                    throw failure;
                }
                // This JVM may be the slow one, and would then never finish within a constant timeout.
                if (failure.getCause() instanceof TimeoutException) {
                    handshakeTimeout = handshakeTimeout.multipliedBy(2);
                }
            }
        }
    }

    /**
     * A deposed leader may answer before it knows, and would lack the known point. If no later one is found, the
     * store may be an old copy, and the next search leaves that to the handshake.
     */
    private Http2Channel findLeader(Duration firstResultTimeout) throws InterruptedException {
        List<HistoryPoint> knownPoints = hasSearchFailed ? List.of() : listKnownPoints();
        hasSearchFailed = true;
        StoreMemory currentMemory = memory;
        // Without an ID, most configured addresses must be members, which no longer holds after two replacements.
        if (storeId.isEmpty() && currentMemory != null) {
            ByteString rememberedId = currentMemory.getStoreIdOrDefault(ByteString.EMPTY);
            try {
                return runSearch(rememberedId, knownPoints, firstResultTimeout);
            } catch (XalogException failure) {
                // The handshake with the store that serves instead refuses it, and names the remedy.
                if (failure.getCode() != ErrorCode.ERROR_CODE_STALE_STORE) {
                    throw failure;
                }
            }
        }
        return runSearch(storeId, knownPoints, firstResultTimeout);
    }

    private Http2Channel runSearch(ByteString expectedId, List<HistoryPoint> knownPoints, Duration firstResultTimeout)
            throws InterruptedException {
        try (LeaderSearch search = new LeaderSearch(members, channelFactory, expectedId, firstResultTimeout)) {
            Http2Channel channel = search.findLeader(
                    point -> knownPoints.stream().noneMatch(known -> isSuperseded(point, known)), () -> !isClosed);
            hasSearchFailed = false;
            return channel;
        }
    }

    /** Incarnations of different timelines are not ordered. */
    private static boolean isSuperseded(HistoryPoint point, HistoryPoint knownPoint) {
        return point.getTimelineIdsList().equals(knownPoint.getTimelineIdsList())
                && Long.compareUnsigned(point.getIncarnation(), knownPoint.getIncarnation()) < 0;
    }

    private List<HistoryPoint> listKnownPoints() {
        StoreMemory currentMemory = memory;
        return currentMemory == checkedMemory ? List.of(handshakePoint)
                : List.of(handshakePoint, currentMemory.buildCheck(storeId, isPinned).getKnownPoint());
    }

    private void runHandshake(MultiplexStream stream, Duration timeout) throws InterruptedException {
        GetStoreInfoRequest.Builder request =
                GetStoreInfoRequest.newBuilder().setExpectedStoreId(storeId).setWatchMembers(true);
        if (acceptedStream != null) {
            request.setKnownPoint(getLatestPoint());
        }
        GetStoreInfoResponse info = requestStoreInfo(stream, request.build(), timeout);
        // It would ignore the fields that it does not know.
        if (Integer.compareUnsigned(info.getProtocolVersion(), PROTOCOL_VERSION) < 0) {
            throw Failures.createInvalidArgument("it has protocol version " + info.getProtocolVersion()
                    + ", and this client requires " + PROTOCOL_VERSION + "; upgrade nodes before clients");
        }
        if (requiresReplication && info.getMemberAddressesCount() < 2) {
            throw Failures.createInvalidArgument("it is not replicated, and with " + DecisionLog.DISKLESS_PROPERTY
                    + " this JVM would accept an old copy of its disk; add members, or set " + UNREPLICATED_PROPERTY);
        }
        StoreMemory currentMemory = memory;
        if (currentMemory != checkedMemory) {
            checkMemory(currentMemory, stream, info.getPoint().getStoreId(), timeout);
        }
        stream.setProtocolVersion(info.getProtocolVersion());
        stream.watchMembers(info.getMemberAddressesList(), members::recordMembers);
        synchronized (this) {
            handshakePoint = info.getPoint();
            storeId = handshakePoint.getStoreId();
            acceptedStream = stream;
        }
        checkedMemory = currentMemory;
    }

    private void checkMemory(StoreMemory target, MultiplexStream stream, ByteString reportedId, Duration timeout)
            throws InterruptedException {
        GetStoreInfoRequest check = target.buildCheck(reportedId, isPinned);
        try {
            requestStoreInfo(stream, check, timeout);
        } catch (XalogException failure) {
            if (failure.getCode() != ErrorCode.ERROR_CODE_STALE_STORE) {
                throw failure;
            }
            if (target.tryForgetPoint(check, reportedId, failure.getError())) {
                return;
            }
            String message = failure.getError().getMessage() + target.describeRemedy(check, reportedId);
            throw Failures.createException(failure.getError().toBuilder().setMessage(message).build(), false, null);
        }
    }

    private static GetStoreInfoResponse requestStoreInfo(
            MultiplexStream stream, GetStoreInfoRequest request, Duration timeout) throws InterruptedException {
        MultiplexResponse response;
        try {
            response = stream.sendRequest(MultiplexRequest.newBuilder().setGetStoreInfo(request))
                    .get(timeout.toNanos(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException exception) {
            Error error = Failures.decodeFailure(exception.getCause());
            throw Failures.createException(error, false, exception.getCause());
        } catch (TimeoutException exception) {
            throw Failures.createUnavailable("no response within the request timeout", false, exception);
        }
        if (response.hasError()) {
            throw Failures.createException(response.getError(), false, null);
        }
        return response.getGetStoreInfo();
    }

    boolean isClosed() {
        return isClosed;
    }

    void close() {
        isClosed = true;
        if (latestStream != null) {
            latestStream.close(Status.CANCELLED.withDescription("the client is closed"));
        }
    }
}
