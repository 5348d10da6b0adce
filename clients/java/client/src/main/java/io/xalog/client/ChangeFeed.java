package io.xalog.client;

import com.google.protobuf.ByteString;
import io.xalog.client.internal.Failures;
import io.xalog.client.internal.Store;
import io.xalog.client.internal.feed.FeedFailures;
import io.xalog.client.internal.feed.Subscription;
import io.xalog.client.internal.transport.ChannelFactory;
import io.xalog.client.internal.transport.LeaderSearch;
import io.xalog.client.internal.transport.MemberSet;
import io.xalog.client.internal.transport.StoreConnection;
import io.xalog.v1.CommittedBranch;
import io.xalog.v1.SubscribeRequest;
import io.xalog.v1.SubscribeResponse;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;

/**
 * Yields a store's commits in order, each once, and resumes on another member after a failure. It has a connection of
 * its own, so a slow consumer delays no request. Only {@link #close} is thread-safe.
 *
 * <p>A read throws {@link HistoryUnavailableException} if the store cannot continue from {@link #getPosition}. It
 * throws a retryable {@link XalogException} if it is interrupted, or if no member has served the feed for the request
 * timeout, and may then be repeated.
 */
public final class ChangeFeed implements Iterator<CommittedBranch>, AutoCloseable {
    /** A member responds twice a second. Each further attempt waits longer, as a distant or busy one may need that. */
    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(2);
    private static final long RETRY_INTERVAL_MILLIS = 30;

    private final Store store;
    private final StoreConnection connection;
    private final ChannelFactory channelFactory;
    /** Changed in place, because failures shares it. */
    private final List<String> configuredAddresses = new ArrayList<>();
    /** Its position follows commits. */
    private final SubscribeRequest.Builder request = SubscribeRequest.newBuilder();
    private final Queue<CommittedBranch> commits = new ArrayDeque<>();
    private List<String> reportedAddresses = List.of();
    /** Set before the first subscription, or for one address by the first response. */
    private ByteString storeId = ByteString.EMPTY;
    private String address;
    private String consumedPosition;
    /** These outlast a read that returns a response without progress. */
    private FeedFailures failures;
    private Long failureNanos;
    /** The request timeout starts at the first failure, and again at each one that follows a fragment. */
    private long timeoutStartNanos;
    private volatile Subscription subscription;
    private volatile boolean isClosed;

    ChangeFeed(Store store, StoreConnection connection, ChannelFactory channelFactory,
            String position, byte[] keyPrefix) {
        if ("".equals(position)) {
            throw new IllegalArgumentException("position is empty");
        }
        this.store = store;
        this.connection = connection;
        this.channelFactory = channelFactory;
        reloadAddresses();
        address = configuredAddresses.get(0);
        request.setPosition(position == null ? "" : position).setKeyPrefix(ByteString.copyFrom(keyPrefix))
                .setAcceptsFragments(true);
        resetFailures();
        receiveResponse();
    }

    /** A feed from this position has exactly the commits that this one has not returned yet. */
    public String getPosition() {
        return commits.isEmpty() ? request.getPosition() : consumedPosition;
    }

    /** Waits for the next commit. Returns false only once this feed or its client is closed. */
    @Override
    public boolean hasNext() {
        while (isOpen() && commits.isEmpty()) {
            receiveResponse();
        }
        return isOpen();
    }

    @Override
    public CommittedBranch next() {
        if (commits.isEmpty() && !hasNext()) {
            throw new NoSuchElementException("the change feed is closed");
        }
        consumedPosition = commits.element().getPosition();
        return commits.remove();
    }

    /** Returns the commits that have arrived, or none after about half a second without any. */
    public List<CommittedBranch> readCommits() {
        if (commits.isEmpty()) {
            receiveResponse();
        }
        List<CommittedBranch> result = List.copyOf(commits);
        commits.clear();
        return result;
    }

    @Override
    public void close() {
        isClosed = true;
        endSubscription();
    }

    private boolean isOpen() {
        if (isClosed || connection.isClosed()) {
            close();
        }
        return !isClosed;
    }

    private synchronized void endSubscription() {
        if (subscription != null) {
            subscription.close();
            subscription = null;
        }
    }

    private synchronized Subscription ensureSubscription() {
        if (isClosed) {
            throw Failures.createUnavailable("the change feed is closed", false, null);
        }
        if (subscription == null) {
            String expectedStoreId =
                    storeId.isEmpty() ? store.getKnownStoreId() : HexFormat.of().formatHex(storeId.toByteArray());
            subscription = new Subscription(channelFactory.createChannel(address), expectedStoreId, request.build());
        }
        return subscription;
    }

    private void resetFailures() {
        failures = new FeedFailures(configuredAddresses);
        failureNanos = null;
    }

    private void receiveResponse() {
        try {
            if (request.getPrefersLeader() && storeId.isEmpty()) {
                storeId = identifyStore();
            }
            readFromAnyMember();
            // A refusal shows that records follow the position, so a response without progress does not serve the feed.
            if (!failures.hasRefusal() || !request.getPosition().equals(consumedPosition)) {
                resetFailures();
            }
            // The response of a node up to 0.3.0 has no store ID.
            if (storeId.isEmpty()) {
                storeId = identifyStore();
            }
        } catch (XalogException failure) {
            endSubscription();
            resetFailures();
            throw failure;
        } catch (InterruptedException interruption) {
            endSubscription();
            resetFailures();
            Thread.currentThread().interrupt();
            throw Failures.createUnavailable("the wait for the change feed was interrupted", false, interruption);
        }
    }

    /** Any one address may have passed from a replaced member to another store. */
    private ByteString identifyStore() throws InterruptedException {
        Duration timeout = store.getStub().getRequestTimeout();
        long startNanos = System.nanoTime();
        BooleanSupplier shouldContinue =
                () -> isOpen() && Duration.ofNanos(System.nanoTime() - startNanos).compareTo(timeout) < 0;
        while (connection.getKnownStoreId().isEmpty() && isOpen()) {
            MemberSet members = connection.getOpener().getMembers();
            try (LeaderSearch search = new LeaderSearch(members, channelFactory, ByteString.EMPTY, timeout)) {
                return search.findStoreId(shouldContinue);
            } catch (XalogException failure) {
                if (!failure.isRetryable() || !shouldContinue.getAsBoolean()) {
                    throw connection.convertFailure(failure, false);
                }
            }
        }
        return connection.getKnownStoreId();
    }

    private void readFromMember(Duration timeout) throws InterruptedException {
        SubscribeResponse response = ensureSubscription().readResponse(timeout);
        storeId = storeId.isEmpty() ? response.getStoreId() : storeId;
        consumedPosition = request.getPosition();
        request.setPosition(response.getPosition());
        commits.addAll(response.getCommitsList());
        recordMembers(response.getMemberAddressesList());
    }

    private void recordMembers(List<String> voterAddresses) {
        List<String> addresses = voterAddresses.stream().filter(voterAddress -> !voterAddress.isEmpty()).toList();
        if (request.getPrefersLeader() && !addresses.isEmpty()) {
            reportedAddresses = addresses;
        }
    }

    /** A fleet file may have changed them. */
    private void reloadAddresses() {
        configuredAddresses.clear();
        configuredAddresses.addAll(connection.getOpener().getMembers().getConfiguredAddresses());
        request.setPrefersLeader(configuredAddresses.size() > 1);
    }

    private String findNextAddress() {
        NavigableSet<String> addresses = new TreeSet<>(configuredAddresses);
        addresses.addAll(reportedAddresses);
        addresses.addAll(failures.listLearnersToQuery());
        if (request.getPrefersLeader()) {
            // The client may have learned of members while this feed was not read.
            addresses.addAll(connection.getOpener().getMembers().listAddresses(storeId));
        }
        return Objects.requireNonNullElse(addresses.higher(address), addresses.first());
    }

    private void readFromAnyMember() throws InterruptedException {
        Duration failureDuration = Duration.ofNanos(failureNanos == null ? 0 : System.nanoTime() - failureNanos);
        Duration requestTimeout = store.getStub().getRequestTimeout();
        while (isOpen()) {
            try {
                // Fragments do not reset this, because a link may deliver only some of them within a shorter timeout.
                readFromMember(RESPONSE_TIMEOUT.plus(Collections.min(List.of(failureDuration, requestTimeout))));
                return;
            } catch (XalogException failure) {
                Subscription failedSubscription = subscription;
                if (failureNanos == null || failedSubscription != null && failedSubscription.hasFragments()) {
                    timeoutStartNanos = System.nanoTime();
                }
                endSubscription();
                failures.recordFailure(address, failure);
                recordMembers(failure.getError().getMembers().getVoterAddressesList());
                reloadAddresses();
                address = findNextAddress();
                failureNanos = failureNanos == null ? System.nanoTime() : failureNanos;
                failureDuration = Duration.ofNanos(System.nanoTime() - failureNanos);
                Optional<XalogException> refusal = failures.findFinalRefusal(reportedAddresses);
                Duration stallDuration = Duration.ofNanos(System.nanoTime() - timeoutStartNanos);
                if (refusal.isPresent() || stallDuration.compareTo(requestTimeout) >= 0) {
                    throw refusal.orElseGet(failures::createTimeoutException);
                }
                Thread.sleep(RETRY_INTERVAL_MILLIS);
            }
        }
    }
}
