package io.xalog.client.internal.transport;

import io.xalog.v1.MultiplexRequest;
import io.xalog.v1.MultiplexResponse;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The commits and rollbacks that one node has not answered, in order. One thread resends them while any exist. */
final class PendingDecisions {
    private final Map<MultiplexRequest, CompletableFuture<MultiplexResponse>> answers = new LinkedHashMap<>();
    private boolean hasSender;

    /** Returns the future of the node's answer. senderStarter starts the sending thread. */
    synchronized CompletableFuture<MultiplexResponse> addDecision(MultiplexRequest request, Runnable senderStarter) {
        CompletableFuture<MultiplexResponse> answer =
                answers.computeIfAbsent(request, newRequest -> new CompletableFuture<>());
        if (!hasSender) {
            senderStarter.run();
            hasSender = true;
        }
        return answer;
    }

    synchronized boolean isEmpty() {
        return answers.isEmpty();
    }

    synchronized List<MultiplexRequest> listDecisions() {
        return List.copyOf(answers.keySet());
    }

    /** Returns true if no decision is left, and the sending thread must then end. */
    synchronized boolean tryStopSender() {
        hasSender = !answers.isEmpty();
        return !hasSender;
    }

    /** Only the sending thread calls this. */
    void completeDecision(MultiplexRequest request, MultiplexResponse response) {
        CompletableFuture<MultiplexResponse> answer;
        synchronized (this) {
            answer = answers.remove(request);
        }
        answer.complete(response);
    }
}
