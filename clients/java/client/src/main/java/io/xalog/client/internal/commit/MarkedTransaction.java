package io.xalog.client.internal.commit;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.xalog.client.XalogXid;
import io.xalog.client.internal.commit.ParticipantState.Evidence;
import io.xalog.client.internal.transport.StoreStub;
import io.xalog.v1.ErrorCode;
import io.xalog.v1.GetBranchRequest;
import io.xalog.v1.HistoryPoint;
import io.xalog.v1.MultiplexRequest;
import io.xalog.v1.MultiplexResponse;
import io.xalog.v1.RollbackCondition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * A transaction that is committed once every voter has a durable vote, and the requests with which its owner or any
 * other process finds its decision. docs/coordinator.md has the protocol, and model/one_sync.pml checks it.
 */
public record MarkedTransaction(XalogXid xid, List<Voter> voters) {
    public static final ByteString CONTEXT_PREFIX = ByteString.copyFrom(new byte[] {2});
    /** A node stores 4 KiB of coordinator_context. */
    public static final int MAX_VOTER_COUNT = 146;
    /** A store key and two variable-length integers. */
    private static final int MAX_VOTER_LENGTH = Long.BYTES + 2 * 10;
    private static final System.Logger LOGGER = System.getLogger(MarkedTransaction.class.getName());

    /**
     * A participant, with a point in its history from before the vote, by which an old copy of the store can tell that
     * it may have lost the vote. storeKey is the first 8 bytes of the store ID, big-endian.
     */
    public record Voter(long storeKey, long incarnation, long syncedPosition) {
        public Voter(HistoryPoint point) {
            this(getStoreKey(point.getStoreId()), point.getIncarnation(), point.getSyncedPosition());
        }

        public static long getStoreKey(ByteString storeId) {
            return storeId.asReadOnlyByteBuffer().getLong();
        }
    }

    /** Reaches the participants without blocking. The future has the default instance if there is no response. */
    @FunctionalInterface
    public interface Transport {
        CompletableFuture<MultiplexResponse> sendRequest(Voter voter, MultiplexRequest request);
    }

    /** Returns null unless context marks a transaction. */
    public static MarkedTransaction parseContext(XalogXid xid, ByteString context) {
        if (!context.startsWith(CONTEXT_PREFIX)) {
            return null;
        }
        CodedInputStream input = context.substring(CONTEXT_PREFIX.size()).newCodedInput();
        List<Voter> voters = new ArrayList<>();
        try {
            do {
                voters.add(new Voter(Long.reverseBytes(input.readFixed64()), input.readUInt64(), input.readUInt64()));
            } while (!input.isAtEnd());
        } catch (IOException truncation) {
            return null;
        }
        return new MarkedTransaction(xid, voters);
    }

    public ByteString encodeContext() {
        byte[] context = new byte[CONTEXT_PREFIX.size() + voters.size() * MAX_VOTER_LENGTH];
        CodedOutputStream output = CodedOutputStream.newInstance(context);
        try {
            output.writeRawBytes(CONTEXT_PREFIX);
            for (Voter voter : voters) {
                output.writeFixed64NoTag(Long.reverseBytes(voter.storeKey()));
                output.writeUInt64NoTag(voter.incarnation());
                output.writeUInt64NoTag(voter.syncedPosition());
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return ByteString.copyFrom(context, 0, output.getTotalBytesWritten());
    }

    /**
     * For the owner, while it lacks a vote. It must count no vote afterwards. The resolution is ROLLBACK once one
     * rollback is durable, and COMMIT if a resolver has made every vote final.
     */
    CompletableFuture<ParticipantStates> rollBackAsOwner(Transport transport) {
        List<CompletableFuture<ParticipantState>> answers = new ArrayList<>();
        for (Voter voter : voters) {
            // These answers have no order, so none shows a branch in doubt after a release.
            answers.add(sendRollback(transport, voter, RollbackCondition.ROLLBACK_CONDITION_UNLESS_FENCED)
                    .thenApply(response -> ParticipantState.parseRollback(response).copyWithListing(false)));
        }
        return ParticipantStates.collectAnswers(answers, ParticipantStates::hasDecision);
    }

    /** Every call that finds a decision, in any process, finds the same one. */
    public CompletableFuture<ParticipantStates> findDecision(Transport transport) {
        // An answer that precedes a release may also precede the delivery of a commit, so all are requested again.
        Predicate<ParticipantStates> hasRelease = states -> states.containsEvidence(Evidence.RELEASED);
        return ParticipantStates.collectAnswers(
                askVoters(transport, false), hasRelease.or(ParticipantStates::hasDecision))
                .thenCompose(states -> hasRelease.test(states)
                        ? ParticipantStates.collectAnswers(askVoters(transport, true), ParticipantStates::hasDecision)
                        : CompletableFuture.completedFuture(states));
    }

    private List<CompletableFuture<ParticipantState>> askVoters(Transport transport, boolean hasSeenRelease) {
        MultiplexRequest request =
                MultiplexRequest.newBuilder().setGetBranch(GetBranchRequest.newBuilder().setXid(xid.message())).build();
        List<CompletableFuture<ParticipantState>> probes = voters.stream()
                .map(voter -> transport.sendRequest(voter, request).thenApply(ParticipantState::parseProbe))
                .toList();
        CompletableFuture<Boolean> mayCommit = ParticipantStates.collectAnswers(probes, states -> false)
                .thenApply(states -> states.answers().stream().allMatch(ParticipantState::mayHaveVoted));
        List<CompletableFuture<ParticipantState>> answers = new ArrayList<>();
        for (int index = 0; index < voters.size(); index++) {
            Voter voter = voters.get(index);
            answers.add(probes.get(index).thenCompose(probe -> {
                // A fence would keep a live owner from rolling back for as long as a sibling is unreachable.
                CompletableFuture<Boolean> mayAsk = probe.isPrepared() && !hasSeenRelease ? mayCommit
                        : CompletableFuture.completedFuture(probe.evidence() != Evidence.NO_ANSWER);
                return mayAsk.thenCompose(asks -> asks ? finalizeAnswer(transport, voter, probe)
                        : CompletableFuture.completedFuture(ParticipantState.MISSING));
            }));
        }
        return answers;
    }

    /** Fences the vote that probe has shown, or prevents a later one. */
    private CompletableFuture<ParticipantState> finalizeAnswer(
            Transport transport, Voter voter, ParticipantState probe) {
        return sendRollback(transport, voter, RollbackCondition.ROLLBACK_CONDITION_UNLESS_VOTED).thenApply(response -> {
            if (response.getError().getCode() == ErrorCode.ERROR_CODE_STALE_STORE) {
                // Without an accepted loss it is an old disk, and the current one may return.
                return probe.mayHaveLostRecords() ? probe : ParticipantState.MISSING;
            }
            ParticipantState answer = ParticipantState.parseRollback(response);
            // Only GetBranch tells a listed heuristic decision from a forgotten one.
            boolean isListedHeuristic = probe.isHeuristic() && probe.isListed();
            return isListedHeuristic && answer.evidence() != Evidence.NO_ANSWER ? answer.copyWithListing(true) : answer;
        });
    }

    private CompletableFuture<MultiplexResponse> sendRollback(
            Transport transport, Voter voter, RollbackCondition condition) {
        MultiplexRequest.Builder request = StoreStub.buildRollback(xid);
        // A resolver's transport replaces it with the vote that it has found.
        request.getRollbackBuilder().getExpectedVoteBuilder().setIsOwn(true);
        request.getRollbackBuilder().setCondition(condition).getKnownPointBuilder()
                .setIncarnation(voter.incarnation())
                .setSyncedPosition(voter.syncedPosition());
        return transport.sendRequest(voter, request.build());
    }

    /** Requires that the participants' states have decided the transaction, because it ignores fences. */
    public static MultiplexRequest buildDecision(XalogXid xid, boolean isCommit) {
        if (isCommit) {
            // The votes have committed the transaction, so no caller waits for the acknowledgement.
            MultiplexRequest.Builder request = StoreStub.buildCommit(xid);
            request.getCommitBuilder().setDefersSync(true);
            return request.build();
        }
        MultiplexRequest.Builder request = StoreStub.buildRollback(xid);
        request.getRollbackBuilder().setIsVerified(true);
        return request.build();
    }

    /** For the response to a decision for which no caller waits. */
    public static void logContraryOutcome(XalogXid xid, MultiplexResponse response) {
        Evidence evidence = ParticipantState.parseRollback(response).evidence();
        if (response.getError().getCode() == ErrorCode.ERROR_CODE_ALREADY_DECIDED
                && evidence != Evidence.INCONCLUSIVE) {
            LOGGER.log(Level.ERROR, "transaction " + xid + " is not atomic; inspect it with `xalog transaction`: "
                    + response.getError().getMessage());
        }
    }
}
