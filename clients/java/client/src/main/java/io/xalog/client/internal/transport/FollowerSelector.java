package io.xalog.client.internal.transport;

import com.google.protobuf.ByteString;
import io.xalog.client.internal.DaemonThreads;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * Chooses the follower that confirms the provisional responses of one stream to a leader, if any does. That saves a
 * round trip between zones, and costs CPU time; see journal/follower-confirmation.md. The Rust client does the same.
 */
final class FollowerSelector {
    enum Mode { AUTO, ON, OFF }

    static final String MODE_PROPERTY = "xalog.followerConfirmation";
    /** A follower's round trip must be this much shorter than the leader's. Half of it keeps one that is in use. */
    private static final long MIN_GAIN_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
    /** A stream with fewer responses since the last selection is not worth another. */
    private static final int MIN_RESPONSE_COUNT = 100;
    private static final int SAMPLE_COUNT = 8;
    private static final int SAMPLE_TIMEOUT_SECONDS = 1;
    /** The interval between selections doubles from 1 s to this. */
    private static final int MAX_INTERVAL_SECONDS = 32;
    private static final System.Logger LOGGER = System.getLogger(FollowerSelector.class.getName());

    private final MultiplexStream stream;
    private final MemberSet members;
    private final ChannelFactory channelFactory;
    private final ByteString storeId;
    private final Mode mode;
    // The checks and the selections run one at a time.
    /** The shortest so far, because load only lengthens a round trip. */
    private volatile long leaderNanos = Long.MAX_VALUE;
    private long selectedResponseCount;
    private long selectedConfirmedCount;
    private int intervalSeconds = 1;
    private int remainingSeconds;

    FollowerSelector(MultiplexStream stream, MemberSet members, ChannelFactory channelFactory, ByteString storeId) {
        this.stream = stream;
        this.members = members;
        this.channelFactory = channelFactory;
        this.storeId = storeId;
        mode = channelFactory.getConfirmationMode();
    }

    static Mode parseMode(String value) {
        try {
            return Mode.valueOf(value.strip().toUpperCase(Locale.ROOT));
        } catch (IllegalArgumentException exception) {
            throw new IllegalArgumentException(
                    MODE_PROPERTY + " is \"" + value + "\"; expected auto, on or off", exception);
        }
    }

    static boolean isWorthwhile(long leaderNanos, long followerNanos, boolean isInUse) {
        long gainNanos = leaderNanos - followerNanos;
        return gainNanos >= Math.max(MIN_GAIN_NANOS, followerNanos) / (isInUse ? 2 : 1);
    }

    /** Repeats each second until the stream is closed. */
    void checkStream() {
        if (stream.isClosed() || mode == Mode.OFF || stream.getProtocolVersion() < 2) {
            return;
        }
        TokenStream follower = stream.findTokenStream();
        boolean isDue = --remainingSeconds <= 0
                && (mode == Mode.ON || stream.getResponseCount() - selectedResponseCount >= MIN_RESPONSE_COUNT);
        if (follower != null && !follower.isFollowing()) {
            intervalSeconds = 1;
        } else if (!isDue || !members.isGroup()) {
            scheduleCheck();
            return;
        }
        DaemonThreads.createThread("xalog-follower-selection", this::runSelection).start();
    }

    private void scheduleCheck() {
        try {
            if (!stream.isClosed()) {
                channelFactory.getEventLoops().schedule(this::checkStream, 1, TimeUnit.SECONDS);
            }
        } catch (RejectedExecutionException expected) {
            // The network threads have ended with the last client, which has closed the stream.
        }
    }

    private void runSelection() {
        TokenStream previous = stream.findTokenStream();
        List<TokenStream> candidates = new ArrayList<>();
        try {
            TokenStream selected = selectFollower(previous, candidates);
            if (selected != previous) {
                LOGGER.log(Level.DEBUG, "the follower that confirms responses is now {0}",
                        selected == null ? "none" : selected.getAddress());
                stream.setTokenStream(selected);
            }
            candidates.remove(selected);
            selectedConfirmedCount = selected == null ? 0 : selected.getConfirmedCount();
        } catch (InterruptedException | RejectedExecutionException exception) {
            LOGGER.log(Level.DEBUG, "cannot select a follower", exception);
        } finally {
            candidates.forEach(TokenStream::close);
            selectedResponseCount = stream.getResponseCount();
            remainingSeconds = intervalSeconds;
            intervalSeconds = Math.min(2 * intervalSeconds, MAX_INTERVAL_SECONDS);
            scheduleCheck();
        }
    }

    /** Returns null for none. Adds the streams that it opens to candidates. */
    private TokenStream selectFollower(TokenStream previous, List<TokenStream> candidates) throws InterruptedException {
        if (!takeSamples(this::measureLeader)) {
            return previous != null && previous.isFollowing() ? previous : null;
        }
        if (previous != null && previous.isFollowing() && previous.getConfirmedCount() > selectedConfirmedCount
                && takeSamples(previous::measureRoundTrip)) {
            return acceptsFollower(previous.getRoundTripNanos(), true) ? previous : null;
        }
        if (!acceptsFollower(0, false) || stream.isClosed()) {
            return null;
        }
        TokenStream nearest = null;
        for (String address : members.listAddresses(storeId)) {
            TokenStream candidate = new TokenStream(channelFactory.createChannel(address));
            candidates.add(candidate);
            if (takeSamples(candidate::measureRoundTrip) && candidate.isFollowing()
                    && (nearest == null || candidate.getRoundTripNanos() < nearest.getRoundTripNanos())) {
                nearest = candidate;
            }
        }
        return nearest != null && acceptsFollower(nearest.getRoundTripNanos(), false) ? nearest : null;
    }

    private boolean acceptsFollower(long followerNanos, boolean isInUse) {
        return mode == Mode.ON || isWorthwhile(leaderNanos, followerNanos, isInUse);
    }

    private CompletableFuture<?> measureLeader() {
        long startNanos = System.nanoTime();
        return stream.sendProbe().thenRun(() -> leaderNanos = Math.min(leaderNanos, System.nanoTime() - startNanos));
    }

    /** Returns false if a sample fails or times out. */
    private static boolean takeSamples(Supplier<CompletableFuture<?>> startSample) throws InterruptedException {
        try {
            for (int index = 0; index < SAMPLE_COUNT; index++) {
                startSample.get().get(SAMPLE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
            }
            return true;
        } catch (ExecutionException | TimeoutException exception) {
            return false;
        }
    }
}
