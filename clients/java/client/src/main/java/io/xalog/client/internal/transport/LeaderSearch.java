package io.xalog.client.internal.transport;

import com.google.protobuf.ByteString;
import io.grpc.stub.StreamObserver;
import io.xalog.client.XalogException;
import io.xalog.client.internal.Failures;
import io.xalog.v1.Error;
import io.xalog.v1.ErrorCode;
import io.xalog.v1.GetStoreInfoRequest;
import io.xalog.v1.GetStoreInfoResponse;
import io.xalog.v1.HistoryPoint;
import io.xalog.v1.ResourceManagerGrpc;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** One search, on one thread. It polls each member independently, so one that never answers delays no other. */
public final class LeaderSearch implements AutoCloseable {
    private static final long SEARCH_TIMEOUT_MILLIS = 3000;
    /** The next probe then opens a new connection, instead of waiting for TCP's retransmission backoff. */
    private static final long PROBE_TIMEOUT_MILLIS = 1000;
    private static final long MIN_POLL_INTERVAL_MILLIS = 5;
    /** The poll interval is the search's duration so far divided by this, so it lengthens an outage by 5%. */
    private static final long POLL_INTERVAL_DIVISOR = 20;
    /** Longest wait for a configured address that the leader does not list, before the store is pinned. */
    private static final long STORE_CHECK_TIMEOUT_MILLIS = 250;

    /** The requests to one member. They have no known point, so they affect nothing. */
    private final class Probe {
        private final String address;
        private Http2Channel channel;
        /** The probe on channel has no result yet. */
        private boolean isPending;
        /**
         * Null, or the channel of the oldest probe that has timed out. It stays open, because the delay may be this
         * JVM's or a name server's, and would then end each of its successors too.
         */
        private Http2Channel slowChannel;
        private long nextSendMillis;
        private long firstResultMillis = Long.MAX_VALUE;
        // The latest result sets one of these two.
        private GetStoreInfoResponse response;
        private Error error;

        private Probe(String address) {
            this.address = address;
        }

        private void sendIfDue() {
            if (nextSendMillis > getElapsedMillis()) {
                return;
            }
            if (isPending) {
                response = null;
                error = null;
                if (slowChannel == null) {
                    slowChannel = channel;
                    channel = null;
                }
                closeChannel();
            }
            try {
                channel = channel == null ? channelFactory.createChannel(address) : channel;
                ResourceManagerGrpc.newStub(channel).getStoreInfo(
                        GetStoreInfoRequest.newBuilder().setExpectedStoreId(storeId).build(), createObserver(channel));
                isPending = true;
                nextSendMillis = getElapsedMillis() + PROBE_TIMEOUT_MILLIS;
            } catch (IllegalArgumentException exception) {
                recordResult(null, Failures.decodeFailure(exception));
            }
        }

        private void receiveResult(Http2Channel source, GetStoreInfoResponse newResponse, Error newError) {
            if (source == slowChannel) {
                slowChannel = isPending ? channel : null;
                if (!isPending) {
                    closeChannel();
                }
                channel = source;
            }
            if (source == channel) {
                recordResult(newResponse, newError);
            }
        }

        private void recordResult(GetStoreInfoResponse newResponse, Error newError) {
            isPending = false;
            response = newResponse;
            error = newError;
            long elapsedMillis = getElapsedMillis();
            firstResultMillis = Math.min(firstResultMillis, elapsedMillis);
            nextSendMillis = elapsedMillis + Math.max(MIN_POLL_INTERVAL_MILLIS, elapsedMillis / POLL_INTERVAL_DIVISOR);
            // A channel never reconnects.
            if (error != null && !members.recordLeaderHint(error)) {
                closeChannel();
            }
        }

        private boolean isRefused() {
            return error != null && !error.getRetryable();
        }

        /** Empty unless the latest result states it. */
        private ByteString getStatedStoreId() {
            if (response != null) {
                return response.getPoint().getStoreId();
            }
            return error == null ? ByteString.EMPTY : error.getStoreId();
        }

        private String describeResult() {
            if (response != null) {
                return address + ": it serves, but is outdated or not confirmed by most of the endpoint's addresses"
                        + " (if members are gone, update the endpoint or set the store ID)";
            }
            return address + ": " + (error == null ? "no response" : error.getMessage());
        }

        private void closeChannel() {
            if (channel != null) {
                channel.close();
                channel = null;
            }
        }

        private void closeChannels() {
            closeChannel();
            if (slowChannel != null) {
                slowChannel.close();
            }
        }

        /** Passes the channel of the latest result to the caller, who must close it. */
        private Http2Channel takeChannel() {
            Http2Channel result = channel;
            channel = null;
            return result;
        }

        private StreamObserver<GetStoreInfoResponse> createObserver(Http2Channel source) {
            return new StreamObserver<>() {
                @Override
                public void onNext(GetStoreInfoResponse message) {
                    results.add(() -> receiveResult(source, message, null));
                }

                @Override
                public void onError(Throwable failure) {
                    results.add(() -> receiveResult(source, null, Failures.decodeFailure(failure)));
                }

                @Override
                public void onCompleted() {
                }
            };
        }
    }

    private final MemberSet members;
    private final ChannelFactory channelFactory;
    private final ByteString storeId;
    private final long firstResultTimeoutMillis;
    private final long startNanos = System.nanoTime();
    private final Map<String, Probe> probes = new LinkedHashMap<>();
    private final BlockingQueue<Runnable> results = new LinkedBlockingQueue<>();
    /** Set by the first answer of a leader, if storeId is empty. */
    private long storeCheckDeadlineMillis = Long.MAX_VALUE;
    private ByteString leaderStoreId;

    /**
     * An empty storeId accepts the store of most configured addresses. Within firstResultTimeout, the search timeout
     * starts only at each member's first result, because a client's first connection loads classes and looks up names.
     */
    public LeaderSearch(
            MemberSet members, ChannelFactory channelFactory, ByteString storeId, Duration firstResultTimeout) {
        firstResultTimeoutMillis = firstResultTimeout.toMillis();
        this.members = members;
        this.channelFactory = channelFactory;
        this.storeId = storeId;
    }

    /**
     * Returns a channel, which the caller must close, to the first member whose history point is acceptable.
     *
     * @throws XalogException after the search timeout, or once shouldContinue returns false
     */
    Http2Channel findLeader(Predicate<HistoryPoint> isAcceptable, BooleanSupplier shouldContinue)
            throws InterruptedException {
        sendDueProbes();
        while (!hasTimedOut() && shouldContinue.getAsBoolean()) {
            pollResults();
            for (Probe probe : probes.values()) {
                if (probe.response != null && isAcceptable.test(probe.response.getPoint())
                        && (!storeId.isEmpty() || isEndpointStore(probe))) {
                    members.recordLeader(probe.address);
                    members.recordMembers(probe.response.getMemberAddressesList());
                    leaderStoreId = probe.getStatedStoreId();
                    return probe.takeChannel();
                }
            }
            sendDueProbes();
            // Any other address may have passed from a replaced member to another store.
            for (Error hint : members.listHints(storeId)) {
                Probe probe = probes.get(hint.getLeaderAddress());
                if (probe != null && probe.isRefused() && isCurrentHint(hint)) {
                    throw Failures.createException(probe.error, false, null);
                }
            }
        }
        throw combineFailures();
    }

    /** The store that {@link #findLeader} accepts. If no leader is reachable, that of most configured addresses. */
    public ByteString findStoreId(BooleanSupplier shouldContinue) throws InterruptedException {
        try {
            findLeader(point -> true, shouldContinue).close();
            return leaderStoreId;
        } catch (XalogException failure) {
            List<ByteString> statedIds = members.getConfiguredAddresses().stream()
                    .map(address -> probes.get(address).getStatedStoreId()).toList();
            return statedIds.stream()
                    .filter(id -> failure.isRetryable() && !id.isEmpty()
                            && 2 * Collections.frequency(statedIds, id) > statedIds.size())
                    .findFirst().orElseThrow(() -> failure);
        }
    }

    private boolean hasTimedOut() {
        long elapsedMillis = getElapsedMillis();
        return elapsedMillis >= SEARCH_TIMEOUT_MILLIS && (elapsedMillis >= firstResultTimeoutMillis
                || findRefusal() != null
                || probes.values().stream()
                        .allMatch(probe -> probe.firstResultMillis <= elapsedMillis - SEARCH_TIMEOUT_MILLIS));
    }

    /** The address in the hint of an earlier search may have passed to another store. */
    private boolean isCurrentHint(Error hint) {
        return probes.values().stream().map(probe -> probe.error).filter(Objects::nonNull).anyMatch(error ->
                error.getStoreId().equals(hint.getStoreId())
                        && error.getLeaderAddress().equals(hint.getLeaderAddress()));
    }

    private void sendDueProbes() {
        members.listAddresses(storeId).forEach(address -> probes.computeIfAbsent(address, Probe::new).sendIfDue());
    }

    private void pollResults() throws InterruptedException {
        Runnable result = results.poll(MIN_POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        if (result != null) {
            result.run();
        }
    }

    /**
     * Whether a client without a store ID may pin the leader's store. Most configured addresses must be its members.
     * Another store may have taken a replaced member's address, but if there are more addresses than members, two
     * stores are joined by + instead of a comma.
     */
    private boolean isEndpointStore(Probe leader) {
        storeCheckDeadlineMillis = Math.min(storeCheckDeadlineMillis, getElapsedMillis() + STORE_CHECK_TIMEOUT_MILLIS);
        ByteString leaderId = leader.getStatedStoreId();
        List<Probe> configured = members.getConfiguredAddresses().stream().map(probes::get).toList();
        List<String> memberAddresses = leader.response.getMemberAddressesList();
        Predicate<String> isListed = address ->
                memberAddresses.contains(address) || leader.response.getLearnerAddressesList().contains(address);
        Function<Probe, ByteString> getStoreId = probe ->
                probe.getStatedStoreId().isEmpty() && isListed.test(probe.address)
                        ? leaderId : probe.getStatedStoreId();
        Map<ByteString, List<Probe>> stores =
                new HashMap<>(configured.stream().collect(Collectors.groupingBy(getStoreId)));
        List<Probe> unidentified = Objects.requireNonNullElse(stores.remove(ByteString.EMPTY), List.of());
        int majority = configured.size() / 2 + 1;
        boolean isMajorityPossible =
                stores.values().stream().anyMatch(store -> store.size() + unidentified.size() >= majority);
        boolean hasMajority = Objects.requireNonNullElse(stores.remove(leaderId), List.of()).size() >= majority;
        boolean hasExtraAddresses = configured.size() > memberAddresses.size();
        if (!stores.isEmpty() && (hasMajority && hasExtraAddresses || !isMajorityPossible)) {
            String otherAddress = stores.values().iterator().next().get(0).address;
            throw Failures.createInvalidArgument(leader.address + " and " + otherAddress
                    + " serve different stores, but + joins the members of one store");
        }
        boolean isCheckPending = hasExtraAddresses && getElapsedMillis() < storeCheckDeadlineMillis
                && unidentified.stream().anyMatch(probe -> probe.error == null);
        return hasMajority && !isCheckPending;
    }

    /** Returns null unless the store has refused this client for good. */
    private Error findRefusal() {
        boolean hasFollower = probes.values().stream()
                .anyMatch(probe -> probe.error != null && probe.error.getCode() == ErrorCode.ERROR_CODE_NOT_LEADER);
        // One refusal may come from another store at a replaced member's address.
        List<Probe> refused = probes.values().stream().filter(Probe::isRefused).toList();
        return 2 * refused.size() > probes.size() && !hasFollower ? refused.get(0).error : null;
    }

    private XalogException combineFailures() {
        Error refusal = findRefusal();
        if (refusal != null) {
            return Failures.createException(refusal, false, null);
        }
        String reasons = probes.values().stream().map(Probe::describeResult).collect(Collectors.joining("; "));
        return Failures.createUnavailable("no member leads (" + reasons + ")", false, null);
    }

    private long getElapsedMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }

    @Override
    public void close() {
        probes.values().forEach(Probe::closeChannels);
    }
}
