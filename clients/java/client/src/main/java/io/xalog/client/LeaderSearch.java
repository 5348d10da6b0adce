package io.xalog.client;

import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.grpc.stub.StreamObserver;
import io.xalog.v1.Error;
import io.xalog.v1.ErrorCode;
import io.xalog.v1.GetStoreInfoRequest;
import io.xalog.v1.GetStoreInfoResponse;
import io.xalog.v1.ResourceManagerGrpc;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/** One search, on one thread. It polls each member independently, so one that never answers delays no other. */
final class LeaderSearch implements AutoCloseable {
    private static final long SEARCH_TIMEOUT_MILLIS = 3000;
    /** The next probe then opens a new connection, instead of waiting for TCP's retransmission backoff. */
    private static final long PROBE_TIMEOUT_MILLIS = 1000;
    private static final long MIN_POLL_INTERVAL_MILLIS = 5;
    /** The poll interval is the search's duration so far divided by this, so it lengthens an outage by 5%. */
    private static final long POLL_INTERVAL_DIVISOR = 20;
    /** Longest wait for a configured address that the leader does not list, before the store is pinned. */
    private static final long STORE_CHECK_TIMEOUT_MILLIS = 250;

    /** The requests to one member. They have no known point, so they affect nothing. */
    private final class Probe implements StreamObserver<GetStoreInfoResponse> {
        private final String address;
        private ManagedChannel channel;
        private long nextSendMillis;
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
            nextSendMillis = Long.MAX_VALUE;
            try {
                channel = channel == null ? channelFactory.apply(address) : channel;
                ResourceManagerGrpc.newStub(channel)
                        .withDeadlineAfter(PROBE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                        .getStoreInfo(GetStoreInfoRequest.newBuilder().setExpectedStoreId(storeId).build(), this);
            } catch (IllegalArgumentException exception) {
                onError(exception);
            }
        }

        private void recordResult(GetStoreInfoResponse newResponse, Error newError) {
            response = newResponse;
            error = newError;
            long elapsedMillis = getElapsedMillis();
            nextSendMillis = elapsedMillis + Math.max(MIN_POLL_INTERVAL_MILLIS, elapsedMillis / POLL_INTERVAL_DIVISOR);
            // A channel that has failed would wait for gRPC's reconnection backoff.
            if (error != null && !members.recordLeaderHint(error)) {
                closeChannel();
            }
        }

        private void closeChannel() {
            if (channel != null) {
                channel.shutdownNow();
                channel = null;
            }
        }

        @Override
        public void onNext(GetStoreInfoResponse message) {
            results.add(() -> recordResult(message, null));
        }

        @Override
        public void onError(Throwable failure) {
            results.add(() -> recordResult(null, XalogException.decodeFailure(failure)));
        }

        @Override
        public void onCompleted() {
        }
    }

    private final MemberSet members;
    private final Function<String, ManagedChannel> channelFactory;
    private final ByteString storeId;
    private final long startNanos = System.nanoTime();
    private final Map<String, Probe> probes = new LinkedHashMap<>();
    private final BlockingQueue<Runnable> results = new LinkedBlockingQueue<>();

    /** An empty storeId accepts any store. */
    LeaderSearch(MemberSet members, Function<String, ManagedChannel> channelFactory, ByteString storeId) {
        this.members = members;
        this.channelFactory = channelFactory;
        this.storeId = storeId;
    }

    /**
     * Returns a channel, which the caller must close, to the first member whose incarnation is acceptable.
     *
     * @throws XalogException after the search timeout, or once shouldContinue returns false
     */
    ManagedChannel findLeader(LongPredicate isAcceptable, BooleanSupplier shouldContinue) throws InterruptedException {
        sendDueProbes();
        // A JVM's first channels load gRPC's classes, which is no evidence of a failure.
        long deadlineMillis = getElapsedMillis() + SEARCH_TIMEOUT_MILLIS;
        while (getElapsedMillis() < deadlineMillis && shouldContinue.getAsBoolean()) {
            receiveResult();
            for (Probe probe : probes.values()) {
                if (probe.response != null && isAcceptable.test(probe.response.getPoint().getIncarnation())) {
                    return acceptLeader(probe);
                }
                // Any other address may have passed from a replaced member to another store.
                if (probe.error != null && !probe.error.getRetryable() && members.isHintedLeader(probe.address)) {
                    throw new XalogException(probe.error, false, null);
                }
            }
            sendDueProbes();
        }
        throw combineFailures();
    }

    private void sendDueProbes() {
        members.listAddresses().forEach(address -> probes.computeIfAbsent(address, Probe::new).sendIfDue());
    }

    private void receiveResult() throws InterruptedException {
        Runnable result = results.poll(MIN_POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        if (result != null) {
            result.run();
        }
    }

    private ManagedChannel acceptLeader(Probe leader) throws InterruptedException {
        members.recordMembers(leader.response.getMemberAddressesList());
        if (storeId.isEmpty()) {
            checkUnreportedAddresses(leader);
        }
        return probes.remove(leader.address).channel;
    }

    /** Otherwise two stores that are joined by + would get each other's writes. */
    private void checkUnreportedAddresses(Probe leader) throws InterruptedException {
        long deadlineMillis = getElapsedMillis() + STORE_CHECK_TIMEOUT_MILLIS;
        for (String address : members.listUnreportedAddresses()) {
            Probe other = probes.get(address);
            while (other.response == null && other.error == null && getElapsedMillis() < deadlineMillis) {
                receiveResult();
            }
            if (other.response != null
                    && !other.response.getPoint().getStoreId().equals(leader.response.getPoint().getStoreId())) {
                throw XalogException.createInvalidArgument(leader.address + " and " + address
                        + " serve different stores, but + joins the members of one store");
            }
        }
    }

    private XalogException combineFailures() {
        List<Error> errors = probes.values().stream().map(probe -> probe.error).filter(error -> error != null).toList();
        boolean hasFollower = errors.stream().anyMatch(error -> error.getCode() == ErrorCode.ERROR_CODE_NOT_LEADER);
        for (Error error : errors) {
            if (!error.getRetryable() && !hasFollower) {
                return new XalogException(error, false, null);
            }
        }
        String reasons = probes.values().stream()
                .map(probe -> probe.address + ": " + (probe.error == null ? "no response" : probe.error.getMessage()))
                .collect(Collectors.joining("; "));
        return XalogException.createUnavailable("no member leads (" + reasons + ")", false, null);
    }

    private long getElapsedMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }

    @Override
    public void close() {
        probes.values().forEach(Probe::closeChannel);
    }
}
