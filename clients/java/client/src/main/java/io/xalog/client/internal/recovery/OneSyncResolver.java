package io.xalog.client.internal.recovery;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.xalog.client.XalogXid;
import io.xalog.client.internal.Store;
import io.xalog.client.internal.commit.MarkedTransaction;
import io.xalog.client.internal.commit.MarkedTransaction.Transport;
import io.xalog.client.internal.commit.MarkedTransaction.Voter;
import io.xalog.client.internal.commit.ParticipantStates.Resolution;
import io.xalog.client.internal.commit.TransactionIds;
import io.xalog.client.internal.transport.StoreCall;
import io.xalog.v1.BranchFilter;
import io.xalog.v1.ErrorCode;
import io.xalog.v1.ExpectedVote;
import io.xalog.v1.InDoubtBranch;
import io.xalog.v1.MultiplexRequest;
import io.xalog.v1.MultiplexResponse;
import io.xalog.v1.RecoverRequest;
import io.xalog.v1.RecoverResponse;
import java.lang.System.Logger.Level;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Finishes the marked transactions that any JVM has left in doubt. Nothing here depends on the owner being dead, so
 * there is no failure detector: a branch's age decides. It releases no outcome, and never blocks a thread.
 */
public final class OneSyncResolver {
    private static final int TAKEOVER_TIMEOUT_MILLIS = 2000;
    /**
     * For each set of stores, so that the transactions that wait for a silent one displace no other. A later scan finds
     * those beyond the limit again.
     */
    private static final int MAX_RESOLUTION_COUNT = 10_000;
    private static final System.Logger LOGGER = System.getLogger(OneSyncResolver.class.getName());

    private enum ScanResult { NO_ANSWER, ANSWERED, SKIPPED }

    private static final class StoreScans {
        private final ScanBackoff backoff = new ScanBackoff();
        /** Null once its result is recorded. */
        private CompletableFuture<ScanResult> runningScan;
        /** An OutOfMemoryError can lose both a scan's response and its timeout. */
        private long scanDeadlineNanos;

        boolean hasAnswered() {
            return runningScan == null || runningScan.getNow(ScanResult.NO_ANSWER) != ScanResult.NO_ANSWER;
        }

        boolean isScanDue(boolean isStoreIdle) {
            if (runningScan != null) {
                if (!hasAnswered()) {
                    return runningScan.isDone() || System.nanoTime() - scanDeadlineNanos > 0;
                }
                backoff.recordScan(runningScan.join() == ScanResult.SKIPPED);
                runningScan = null;
            }
            return backoff.tryStartScan(isStoreIdle);
        }
    }

    private final List<Store> stores;
    /** Only {@link #startScans} uses the map. */
    private final Map<Store, StoreScans> storeScans = new HashMap<>();
    /** Not by XID alone, because another application's vote under that XID must not displace the transaction. */
    private final Set<Map.Entry<XalogXid, ExpectedVote>> resolvingVotes = ConcurrentHashMap.newKeySet();
    /** Counts resolvingVotes by the keys of their voters' stores. */
    private final Multiset<Set<Long>> resolutionCounts = ConcurrentHashMultiset.create();
    private final Cache<String, Boolean> loggedMessages =
            CacheBuilder.newBuilder().maximumSize(MAX_RESOLUTION_COUNT).build();

    public OneSyncResolver(List<Store> stores) {
        this.stores = stores;
    }

    /** A node gives its listing to only one of the resolvers that reach the same stores. */
    public static long computeGroup(LongStream storeKeys) {
        return storeKeys.sum() | 1;
    }

    /** A store that does not answer delays only the transactions that use it. Calls must not overlap. */
    public void startScans() {
        long group = computeGroup(storeScans.entrySet().stream()
                .filter(scan -> scan.getValue().hasAnswered())
                .mapToLong(scan -> scan.getKey().findStoreKey().orElseThrow()));
        BranchFilter.Builder filter = BranchFilter.newBuilder()
                .setFormatId(TransactionIds.FORMAT_ID)
                .setCoordinatorContextPrefix(MarkedTransaction.CONTEXT_PREFIX)
                .setMinAgeMs(TAKEOVER_TIMEOUT_MILLIS)
                .setResolverGroup(group);
        RecoverRequest request = RecoverRequest.newBuilder().setFilter(filter).build();
        for (Store store : stores) {
            StoreScans scans = storeScans.computeIfAbsent(store, key -> new StoreScans());
            if (scans.isScanDue(store.getStub().isIdle())) {
                scans.scanDeadlineNanos = System.nanoTime() + 2 * store.getStub().getRequestTimeout().toNanos();
                scans.runningScan = scanStore(store, request).exceptionally(failure -> {
                    logOnce(Level.WARNING, "the scan of " + store + " failed: " + failure);
                    return ScanResult.NO_ANSWER;
                });
            }
        }
    }

    private CompletableFuture<ScanResult> scanStore(Store store, RecoverRequest request) {
        StoreCall call = store.getStub().startCall(MultiplexRequest.newBuilder().setRecover(request));
        return call.getResponseAsync().thenCompose(response -> {
            if (response.getError().getCode() == ErrorCode.ERROR_CODE_PERMISSION_DENIED) {
                logOnce(Level.WARNING, "cannot scan " + store + ": " + response.getError().getMessage());
            }
            RecoverResponse page = response.getRecover();
            page.getBranchesList().forEach(this::startResolution);
            ScanResult result = page.getIsSkipped() ? ScanResult.SKIPPED
                    : response.hasRecover() ? ScanResult.ANSWERED : ScanResult.NO_ANSWER;
            return page.getNextPageToken().isEmpty() ? CompletableFuture.completedFuture(result)
                    : scanStore(store, request.toBuilder().setPageToken(page.getNextPageToken()).build());
        });
    }

    private void startResolution(InDoubtBranch branch) {
        XalogXid xid = new XalogXid(branch.getXid());
        MarkedTransaction transaction = MarkedTransaction.parseContext(xid, branch.getCoordinatorContext());
        ExpectedVote vote = ExpectedVote.newBuilder()
                .setOwner(branch.getOwner())
                .setCoordinatorContext(branch.getCoordinatorContext())
                .build();
        Map.Entry<XalogXid, ExpectedVote> key = Map.entry(xid, vote);
        if (transaction == null) {
            return;
        }
        Set<Long> storeKeys = transaction.voters().stream().map(Voter::storeKey).collect(Collectors.toSet());
        if (resolutionCounts.count(storeKeys) < MAX_RESOLUTION_COUNT && resolvingVotes.add(key)) {
            resolutionCounts.add(storeKeys);
            Transport transport = (voter, request) -> sendRequest(voter, addExpectedVote(request, vote));
            transaction.findDecision(transport)
                    .thenAccept(states -> applyResolution(transport, transaction, states.getResolution()))
                    .whenComplete((result, failure) -> {
                        resolvingVotes.remove(key);
                        resolutionCounts.remove(storeKeys);
                    });
        }
    }

    /** Any application can vote under any XID, so a decision must name the vote that its participants are from. */
    private static MultiplexRequest addExpectedVote(MultiplexRequest request, ExpectedVote vote) {
        MultiplexRequest.Builder builder = request.toBuilder();
        if (request.hasCommit()) {
            builder.getCommitBuilder().setExpectedVote(vote);
        } else if (request.hasRollback()) {
            builder.getRollbackBuilder().setExpectedVote(vote);
        }
        return builder.build();
    }

    /** Sends a decision once. A branch that it misses is found by the next scan. */
    private void applyResolution(Transport transport, MarkedTransaction transaction, Resolution resolution) {
        XalogXid xid = transaction.xid();
        if (resolution == Resolution.OPERATOR) {
            logOnce(Level.ERROR, "the evidence of the decision of transaction " + xid + " is lost; an operator must"
                    + " decide its branches");
        } else if (resolution == Resolution.COMMIT || resolution == Resolution.ROLLBACK) {
            logOnce(Level.INFO, "finishing the abandoned transaction " + xid + " with a " + resolution);
            MultiplexRequest decision = MarkedTransaction.buildDecision(xid, resolution == Resolution.COMMIT);
            for (Voter voter : transaction.voters()) {
                transport.sendRequest(voter, decision)
                        .thenAccept(response -> MarkedTransaction.logContraryOutcome(xid, response));
            }
        }
    }

    /** Of two clients with one store ID, either may reach a copy, whose missing vote would roll back a commit. */
    public CompletableFuture<MultiplexResponse> sendRequest(Voter voter, MultiplexRequest request) {
        List<Store> matches = stores.stream()
                .filter(store -> store.findStoreKey().stream().anyMatch(key -> key == voter.storeKey()))
                .toList();
        return matches.size() == 1 ? matches.get(0).getStub().startCall(request.toBuilder()).getResponseAsync()
                : CompletableFuture.completedFuture(MultiplexResponse.getDefaultInstance());
    }

    private void logOnce(Level level, String message) {
        if (loggedMessages.asMap().putIfAbsent(message, true) == null) {
            LOGGER.log(level, message);
        }
    }
}
