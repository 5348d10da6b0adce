package io.xalog.client;

import com.google.protobuf.ByteString;
import io.xalog.client.internal.transport.StoreCall;
import io.xalog.v1.AdvanceSnapshotRequest;
import io.xalog.v1.AdvanceSnapshotResponse;
import io.xalog.v1.CreateSnapshotRequest;
import io.xalog.v1.CreateSnapshotResponse;
import io.xalog.v1.MultiplexRequest;
import io.xalog.v1.ReadRequest;
import io.xalog.v1.ReleaseSnapshotRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Several stores' rows at one instant, with each transaction whole or absent. It is thread-safe. The stores carry the
 * rule for branches in doubt, and this class only passes their messages on.
 */
public final class FleetSnapshot implements AutoCloseable {
    private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(10);
    private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final byte[] RENEWAL_KEY = {0};

    private final Map<XalogClient, Long> snapshotIds;
    private final Map<XalogClient, XalogSnapshot> snapshots = new HashMap<>();
    private final long renewalIntervalNanos;
    private volatile long renewalNanos = System.nanoTime();

    private FleetSnapshot(Map<XalogClient, Long> snapshotIds, Map<XalogClient, String> positions, Duration timeout) {
        this.snapshotIds = snapshotIds;
        snapshotIds.forEach((client, snapshotId) -> snapshots.put(
                client, new XalogSnapshot(this, client, snapshotId, positions.get(client))));
        renewalIntervalNanos = timeout.toNanos() / 4;
    }

    /** Like {@link #create(Collection, Duration)}, with a timeout of 10 minutes. */
    public static FleetSnapshot create(Collection<XalogClient> clients) {
        return create(clients, DEFAULT_TIMEOUT);
    }

    /**
     * Creates a snapshot that expires when none of its stores has been read for timeout. Failed attempts are repeated
     * for the first client's request timeout.
     */
    public static FleetSnapshot create(Collection<XalogClient> clients, Duration timeout) {
        if (clients.isEmpty() || Set.copyOf(clients).size() < clients.size()) {
            throw new IllegalArgumentException("clients is " + clients + "; expected one or more distinct clients");
        }
        long idleMillis = XalogClient.Builder.checkTimeout("timeout", timeout, 1).toMillis();
        // A read renews the other stores only once the renewal interval has passed. The field is unsigned.
        int timeoutMillis = (int) Math.min(idleMillis + (clients.size() > 1 ? idleMillis / 4 : 0), 0xffff_ffffL);
        long deadlineNanos =
                System.nanoTime() + clients.iterator().next().getStore().getStub().getRequestTimeout().toNanos();
        while (true) {
            Map<XalogClient, Long> snapshotIds = new HashMap<>();
            Map<XalogClient, String> positions = new HashMap<>();
            try {
                List<ByteString> messages = startSnapshots(List.copyOf(clients), timeoutMillis, snapshotIds, positions);
                while (!messages.get(0).isEmpty()) {
                    messages = advanceSnapshots(List.copyOf(clients), messages, positions);
                }
                return new FleetSnapshot(snapshotIds, positions, timeout);
            } catch (XalogException failure) {
                releaseSnapshots(snapshotIds);
                long retryNanos = System.nanoTime() + RETRY_INTERVAL_NANOS;
                if (!failure.isRetryable() || !Retries.sleepUntil(retryNanos, deadlineNanos)) {
                    throw failure;
                }
            }
        }
    }

    /** Returns the part of the snapshot that client's store has. */
    public XalogSnapshot getSnapshot(XalogClient client) {
        if (!snapshots.containsKey(client)) {
            throw new IllegalArgumentException(client + " is not one of the snapshot's clients");
        }
        return snapshots.get(client);
    }

    /** {@link XalogSnapshot#hasUndecidedWrite} for any of the stores. */
    public boolean hasUndecidedWrite() {
        return snapshots.values().stream().anyMatch(XalogSnapshot::hasUndecidedWrite);
    }

    /** Releases the snapshot. A store that is not reached does so at the timeout. */
    @Override
    public void close() {
        releaseSnapshots(snapshotIds).forEach(CompletableFuture::join);
    }

    /** A report may read one store for longer than the timeout before it reads the next. */
    void renewIfDue() {
        if (System.nanoTime() - renewalNanos < renewalIntervalNanos) {
            return;
        }
        renewalNanos = System.nanoTime();
        snapshots.forEach((client, snapshot) -> {
            ReadRequest.Builder request = ReadRequest.newBuilder()
                    .addOperations(snapshot.convertOperation(Operations.scan(RENEWAL_KEY, RENEWAL_KEY, 0)));
            client.getStore().getStub().startCall(MultiplexRequest.newBuilder().setRead(request)).getResponseAsync();
        });
    }

    /** Fills snapshotIds even if a store fails, so that the caller can release the others. */
    private static List<ByteString> startSnapshots(List<XalogClient> clients, int timeoutMillis,
            Map<XalogClient, Long> snapshotIds, Map<XalogClient, String> positions) {
        List<StoreCall> calls = startCalls(clients, MultiplexRequest.newBuilder().setCreateSnapshot(
                CreateSnapshotRequest.newBuilder().setStoreCount(clients.size()).setTimeoutMs(timeoutMillis)));
        List<ByteString> messages = new ArrayList<>();
        XalogException lastFailure = null;
        for (int index = 0; index < calls.size(); index++) {
            try {
                CreateSnapshotResponse response = calls.get(index).getResponse().getCreateSnapshot();
                snapshotIds.put(clients.get(index), response.getSnapshotId());
                positions.put(clients.get(index), response.getPosition());
                messages.add(response.getMessage());
            } catch (XalogException failure) {
                lastFailure = failure;
            }
        }
        if (lastFailure != null) {
            throw lastFailure;
        }
        return messages;
    }

    private static List<ByteString> advanceSnapshots(
            List<XalogClient> clients, List<ByteString> messages, Map<XalogClient, String> positions) {
        AdvanceSnapshotRequest.Builder request = AdvanceSnapshotRequest.newBuilder().addAllMessages(messages);
        List<StoreCall> calls = startCalls(clients, MultiplexRequest.newBuilder().setAdvanceSnapshot(request));
        List<ByteString> nextMessages = new ArrayList<>();
        for (int index = 0; index < calls.size(); index++) {
            AdvanceSnapshotResponse response = calls.get(index).getResponse().getAdvanceSnapshot();
            positions.put(clients.get(index), response.getPosition());
            nextMessages.add(response.getMessage());
        }
        return nextMessages;
    }

    private static List<StoreCall> startCalls(Collection<XalogClient> clients, MultiplexRequest.Builder request) {
        return clients.stream().map(client -> client.getStore().getStub().startCall(request.clone())).toList();
    }

    private static List<CompletableFuture<?>> releaseSnapshots(Map<XalogClient, Long> snapshotIds) {
        List<CompletableFuture<?>> responses = new ArrayList<>();
        snapshotIds.forEach((client, snapshotId) -> {
            MultiplexRequest.Builder request = MultiplexRequest.newBuilder()
                    .setReleaseSnapshot(ReleaseSnapshotRequest.newBuilder().setSnapshotId(snapshotId));
            responses.add(client.getStore().getStub().startCall(request).getResponseAsync());
        });
        return responses;
    }
}
