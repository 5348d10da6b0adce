package io.xalog.client;

import io.xalog.v1.MultiplexRequest;
import java.util.LinkedHashSet;
import java.util.Set;

/** The commits and rollbacks that one node has not answered, in order. One thread resends them while any exist. */
final class PendingDecisions {
    private final Set<MultiplexRequest> requests = new LinkedHashSet<>();
    private boolean hasSender;

    /** Returns true if the caller has to start the sending thread. */
    synchronized boolean addDecision(MultiplexRequest request) {
        requests.add(request);
        boolean needsSender = !hasSender;
        hasSender = true;
        return needsSender;
    }

    synchronized boolean isEmpty() {
        return requests.isEmpty();
    }

    /** Returns null if none is left, and the sending thread must then end. */
    synchronized MultiplexRequest findNextDecision() {
        hasSender = !requests.isEmpty();
        return hasSender ? requests.iterator().next() : null;
    }

    synchronized void removeDecision(MultiplexRequest request) {
        requests.remove(request);
    }
}
