package io.xalog.client;

import com.google.protobuf.ByteString;
import io.xalog.v1.CommittedBranch;
import io.xalog.v1.ErrorCode;
import io.xalog.v1.SubscribeRequest;
import io.xalog.v1.SubscribeResponse;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Yields a store's commits in order, each once, and resumes on another member after a failure. It has a connection of
 * its own, so a slow consumer delays no request. Only {@link #close} is thread-safe.
 *
 * <p>A read throws {@link HistoryUnavailableException} if the store cannot continue from {@link #getPosition}. It
 * throws a retryable {@link XalogException} if it is interrupted, or if no member has served the feed for the request
 * timeout, and may then be repeated.
 */
public final class ChangeFeed implements Iterator<CommittedBranch>, AutoCloseable {
    /** A member responds twice a second. Each further attempt waits longer, as a large commit may take that long. */
    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(2);
    private static final long RETRY_INTERVAL_MILLIS = 30;
    /** Another member may have the records. */
    private static final Set<ErrorCode> MEMBER_ERROR_CODES = Set.of(ErrorCode.ERROR_CODE_HISTORY_EXPIRED,
            ErrorCode.ERROR_CODE_DATA_CORRUPTED, ErrorCode.ERROR_CODE_STALE_STORE);

    private final XalogClient client;
    private final Connection connection;
    private final ChannelFactory channelFactory;
    private final List<String> configuredAddresses;
    /** Its position follows commits. */
    private final SubscribeRequest.Builder request = SubscribeRequest.newBuilder();
    private final Queue<CommittedBranch> commits = new ArrayDeque<>();
    private List<String> reportedAddresses = List.of();
    private String address;
    private String consumedPosition;
    private volatile Subscription subscription;
    private volatile boolean isClosed;

    ChangeFeed(XalogClient client, Connection connection, ChannelFactory channelFactory,
            String position, byte[] keyPrefix) {
        if ("".equals(position)) {
            throw new IllegalArgumentException("position is empty");
        }
        this.client = client;
        this.connection = connection;
        this.channelFactory = channelFactory;
        configuredAddresses = List.copyOf(new MemberSet(client.getEndpoint()).listAddresses(ByteString.EMPTY));
        address = configuredAddresses.get(0);
        request.setPosition(position == null ? "" : position).setKeyPrefix(ByteString.copyFrom(keyPrefix))
                .setPrefersLeader(configuredAddresses.size() > 1);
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

    /** Returns the commits that arrive together, or none after about half a second without any. */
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
            throw XalogException.createUnavailable("the change feed is closed", false, null);
        }
        if (subscription == null) {
            subscription =
                    new Subscription(channelFactory.createChannel(address), client.getKnownStoreId(), request.build());
        }
        return subscription;
    }

    private void receiveResponse() {
        try {
            readFromAnyMember();
        } catch (InterruptedException interruption) {
            endSubscription();
            Thread.currentThread().interrupt();
            throw XalogException.createUnavailable("the wait for the change feed was interrupted", false, interruption);
        }
    }

    private void readFromMember(Duration timeout) throws InterruptedException {
        SubscribeResponse response = ensureSubscription().readResponse(timeout);
        consumedPosition = request.getPosition();
        request.setPosition(response.getPosition());
        commits.addAll(response.getCommitsList());
        if (request.getPrefersLeader() && response.getMemberAddressesCount() > 0) {
            reportedAddresses = response.getMemberAddressesList();
        }
    }

    private void readFromAnyMember() throws InterruptedException {
        Map<String, XalogException> refusals = new LinkedHashMap<>();
        Long failureNanos = null;
        Duration failureDuration = Duration.ZERO;
        while (isOpen()) {
            try {
                readFromMember(RESPONSE_TIMEOUT.plus(failureDuration));
                return;
            } catch (XalogException failure) {
                endSubscription();
                if (MEMBER_ERROR_CODES.contains(failure.getCode())) {
                    refusals.put(address, failure);
                } else if (!failure.isRetryable()) {
                    throw failure;
                }
                List<String> addresses = Stream.of(configuredAddresses, reportedAddresses)
                        .flatMap(List::stream).distinct().toList();
                address = addresses.get((addresses.indexOf(address) + 1) % addresses.size());
                failureNanos = failureNanos == null ? System.nanoTime() : failureNanos;
                failureDuration = Duration.ofNanos(System.nanoTime() - failureNanos);
                boolean haveAllRefused = Stream.of(configuredAddresses, reportedAddresses)
                        .anyMatch(members -> !members.isEmpty() && refusals.keySet().containsAll(members));
                if (haveAllRefused || failureDuration.compareTo(client.getNode().getRequestTimeout()) >= 0) {
                    throw refusals.values().stream().findFirst().orElse(failure);
                }
                Thread.sleep(RETRY_INTERVAL_MILLIS);
            }
        }
    }
}
