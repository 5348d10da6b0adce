package io.xalog.client.internal.transport;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import io.xalog.v1.ConfirmationToken;
import io.xalog.v1.FollowerConfirmationGrpc;
import io.xalog.v1.TokenConfirmation;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One ConfirmTokens call on a channel of its own. The member answers the tokens in their order. */
final class TokenStream extends ClientCall.Listener<TokenConfirmation> {
    /** Further tokens are dropped, and their requests get the leader's ordinary response. */
    private static final int MAX_PENDING_COUNT = 4096;

    private final Http2Channel channel;
    private final GrpcCall<ConfirmationToken, TokenConfirmation> call;
    private final Queue<Consumer<TokenConfirmation>> pendingActions = new ArrayDeque<>();
    private volatile boolean isClosed;
    // Written only by the listener methods, which run on one event loop.
    private volatile TokenConfirmation lastConfirmation = TokenConfirmation.getDefaultInstance();
    private volatile long confirmedCount;
    private volatile long roundTripNanos = Long.MAX_VALUE;
    private long responseCount;

    TokenStream(Http2Channel channel) {
        this.channel = channel;
        call = channel.newCall(FollowerConfirmationGrpc.getConfirmTokensMethod(), CallOptions.DEFAULT);
        call.start(this, new Metadata());
        call.request(Integer.MAX_VALUE);
    }

    /** Runs action only if the member confirms token. */
    void confirmToken(ConfirmationToken token, Runnable action) {
        if (token.getProcessIdsList().contains(lastConfirmation.getProcessId())) {
            sendToken(token, confirmation -> {
                if (confirmation.getIsConfirmed()) {
                    confirmedCount++;
                    action.run();
                }
            });
        }
    }

    /** The future never completes if the stream is closed. */
    CompletableFuture<Void> measureRoundTrip() {
        CompletableFuture<Void> result = new CompletableFuture<>();
        long startNanos = System.nanoTime();
        sendToken(ConfirmationToken.getDefaultInstance(), confirmation -> {
            roundTripNanos = Math.min(roundTripNanos, System.nanoTime() - startNanos);
            result.complete(null);
        });
        return result;
    }

    private synchronized void sendToken(ConfirmationToken token, Consumer<TokenConfirmation> action) {
        if (isClosed || pendingActions.size() == MAX_PENDING_COUNT) {
            return;
        }
        boolean isSent = false;
        try {
            pendingActions.add(action);
            call.sendMessage(token);
            isSent = true;
        } finally {
            // After an OutOfMemoryError, each later answer could confirm another token than its own.
            if (!isSent) {
                close();
            }
        }
    }

    /** Null once the stream is closed. */
    private synchronized Consumer<TokenConfirmation> takeAction() {
        return isClosed ? null : pendingActions.remove();
    }

    /** The shortest so far. */
    long getRoundTripNanos() {
        return roundTripNanos;
    }

    long getConfirmedCount() {
        return confirmedCount;
    }

    boolean isFollowing() {
        return !isClosed && lastConfirmation.hasProcessId();
    }

    String getAddress() {
        return channel.authority();
    }

    void close() {
        isClosed = true;
        channel.close();
    }

    @Override
    public void onMessage(TokenConfirmation confirmation) {
        lastConfirmation = confirmation;
        Consumer<TokenConfirmation> action = takeAction();
        if (action != null) {
            action.accept(confirmation);
        }
        // The call delivers only as many messages as were requested.
        if (++responseCount % Integer.MAX_VALUE == 0) {
            call.request(Integer.MAX_VALUE);
        }
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
        close();
    }
}
