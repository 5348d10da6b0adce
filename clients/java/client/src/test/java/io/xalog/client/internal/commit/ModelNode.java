package io.xalog.client.internal.commit;

import com.google.protobuf.ByteString;
import io.xalog.v1.BranchFilter;
import io.xalog.v1.BranchState;
import io.xalog.v1.CommitResponse;
import io.xalog.v1.Completion;
import io.xalog.v1.Error;
import io.xalog.v1.ErrorCode;
import io.xalog.v1.ExecuteRequest;
import io.xalog.v1.ExecuteResponse;
import io.xalog.v1.GetBranchResponse;
import io.xalog.v1.InDoubtBranch;
import io.xalog.v1.MultiplexRequest;
import io.xalog.v1.MultiplexResponse;
import io.xalog.v1.RecoverResponse;
import io.xalog.v1.ReleaseOutcomesRequest;
import io.xalog.v1.ReleaseOutcomesResponse;
import io.xalog.v1.RollbackCondition;
import io.xalog.v1.RollbackResponse;
import io.xalog.v1.Xid;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A store's branch states by the rules of xalog.proto, without rows or locks. Each response is durable. */
final class ModelNode {
    private static final class ModelBranch {
        private BranchState state = BranchState.BRANCH_STATE_ACTIVE;
        private boolean isFenced;
        private ByteString context;
        private long voteNanos;
    }

    private final SeededTimer timer;
    /** False plants a bug, which the simulation must find. */
    private final boolean keepsFences;
    private final Map<Xid, ModelBranch> branches = new LinkedHashMap<>();
    private final List<ReleaseOutcomesRequest> releases = new ArrayList<>();

    ModelNode(SeededTimer timer, boolean keepsFences) {
        this.timer = timer;
        this.keepsFences = keepsFences;
    }

    /** Ignores releases. */
    BranchState getState(Xid xid) {
        return branches.containsKey(xid) ? branches.get(xid).state : BranchState.BRANCH_STATE_UNSPECIFIED;
    }

    boolean isReleased(Xid xid) {
        return releases.stream().anyMatch(release -> containsId(release, xid));
    }

    private static boolean containsId(ReleaseOutcomesRequest release, Xid xid) {
        Comparator<ByteString> order = ByteString.unsignedLexicographicalComparator();
        return order.compare(release.getStartId(), xid.getGlobalTransactionId()) <= 0
                && order.compare(xid.getGlobalTransactionId(), release.getEndId()) < 0;
    }

    /** As a restart does. */
    void loseActiveBranches() {
        branches.values().removeIf(branch -> branch.state == BranchState.BRANCH_STATE_ACTIVE);
    }

    MultiplexResponse.Builder handleRequest(MultiplexRequest request) {
        return switch (request.getRequestCase()) {
            case EXECUTE -> execute(request.getExecute());
            case COMMIT -> commit(request.getCommit().getXid());
            case ROLLBACK -> rollBack(request.getRollback().getXid(), request.getRollback().getCondition());
            case GET_BRANCH -> getBranch(request.getGetBranch().getXid());
            case RECOVER -> recover(request.getRecover().getFilter());
            case RELEASE_OUTCOMES -> releaseOutcomes(request.getReleaseOutcomes());
            default -> throw new IllegalArgumentException("the model lacks " + request.getRequestCase());
        };
    }

    private static MultiplexResponse.Builder buildError(ErrorCode code, BranchState state) {
        return MultiplexResponse.newBuilder().setError(Error.newBuilder().setCode(code).setState(state));
    }

    private MultiplexResponse.Builder buildStateError(Xid xid) {
        if (isReleased(xid)) {
            return buildError(ErrorCode.ERROR_CODE_OUTCOME_RELEASED, BranchState.BRANCH_STATE_UNSPECIFIED);
        }
        return buildError(switch (getState(xid)) {
            case BRANCH_STATE_UNSPECIFIED -> ErrorCode.ERROR_CODE_UNKNOWN_XID;
            case BRANCH_STATE_ACTIVE, BRANCH_STATE_PREPARED -> ErrorCode.ERROR_CODE_INVALID_STATE;
            default -> ErrorCode.ERROR_CODE_ALREADY_DECIDED;
        }, getState(xid));
    }

    private MultiplexResponse.Builder execute(ExecuteRequest request) {
        Xid xid = request.getXid();
        if (request.getBranchToken().isEmpty() && !isReleased(xid)
                && branches.putIfAbsent(xid, new ModelBranch()) != null) {
            return buildError(ErrorCode.ERROR_CODE_DUPLICATE_XID, getState(xid));
        }
        if (isReleased(xid) || getState(xid) != BranchState.BRANCH_STATE_ACTIVE) {
            return buildStateError(xid);
        }
        ModelBranch branch = branches.get(xid);
        if (timer.drawFault()) {
            branch.state = BranchState.BRANCH_STATE_ROLLED_BACK;
            return buildError(ErrorCode.ERROR_CODE_LOCK_CONFLICT, branch.state);
        }
        if (request.getCompletion() == Completion.COMPLETION_COMMIT) {
            branch.state = BranchState.BRANCH_STATE_COMMITTED;
        } else if (request.getCompletion() == Completion.COMPLETION_PREPARE) {
            branch.state = BranchState.BRANCH_STATE_PREPARED;
            branch.context = request.getCoordinatorContext();
            branch.voteNanos = timer.getNanoTime();
        }
        ExecuteResponse.Builder response =
                ExecuteResponse.newBuilder().setState(branch.state).setBranchToken(ByteString.copyFromUtf8("token"));
        request.getOperationsList().forEach(operation -> response.addResultsBuilder());
        return MultiplexResponse.newBuilder().setExecute(response);
    }

    private MultiplexResponse.Builder commit(Xid xid) {
        if (getState(xid) == BranchState.BRANCH_STATE_PREPARED) {
            branches.get(xid).state = BranchState.BRANCH_STATE_COMMITTED;
        }
        return isReleased(xid) || getState(xid) != BranchState.BRANCH_STATE_COMMITTED ? buildStateError(xid)
                : MultiplexResponse.newBuilder().setCommit(CommitResponse.newBuilder().setState(getState(xid)));
    }

    private MultiplexResponse.Builder rollBack(Xid xid, RollbackCondition condition) {
        if (isReleased(xid) || getState(xid) == BranchState.BRANCH_STATE_COMMITTED) {
            return buildStateError(xid);
        }
        ModelBranch branch = branches.computeIfAbsent(xid, key -> new ModelBranch());
        if (branch.state == BranchState.BRANCH_STATE_PREPARED) {
            if (condition == RollbackCondition.ROLLBACK_CONDITION_UNLESS_VOTED) {
                branch.isFenced = keepsFences;
                return buildStateError(xid);
            }
            if (condition == RollbackCondition.ROLLBACK_CONDITION_UNLESS_FENCED && branch.isFenced) {
                return buildStateError(xid);
            }
        }
        branch.state = BranchState.BRANCH_STATE_ROLLED_BACK;
        return MultiplexResponse.newBuilder().setRollback(RollbackResponse.newBuilder().setState(branch.state));
    }

    private InDoubtBranch describeVote(Xid xid) {
        return InDoubtBranch.newBuilder().setXid(xid).setCoordinatorContext(branches.get(xid).context).build();
    }

    private MultiplexResponse.Builder getBranch(Xid xid) {
        if (isReleased(xid)) {
            return buildStateError(xid);
        }
        GetBranchResponse.Builder response = GetBranchResponse.newBuilder().setState(getState(xid));
        if (getState(xid) == BranchState.BRANCH_STATE_PREPARED) {
            response.setInDoubt(describeVote(xid));
        }
        return MultiplexResponse.newBuilder().setGetBranch(response);
    }

    private MultiplexResponse.Builder recover(BranchFilter filter) {
        RecoverResponse.Builder response = RecoverResponse.newBuilder();
        branches.forEach((xid, branch) -> {
            if (branch.state == BranchState.BRANCH_STATE_PREPARED
                    && (timer.getNanoTime() - branch.voteNanos) / 1_000_000 >= filter.getMinAgeMs()) {
                response.addBranches(describeVote(xid));
            }
        });
        return MultiplexResponse.newBuilder().setRecover(response);
    }

    private MultiplexResponse.Builder releaseOutcomes(ReleaseOutcomesRequest request) {
        for (Xid xid : branches.keySet()) {
            if (containsId(request, xid) && getState(xid) == BranchState.BRANCH_STATE_PREPARED) {
                MultiplexResponse.Builder refusal = buildStateError(xid);
                refusal.getErrorBuilder().setBlockingXid(xid);
                return refusal;
            }
        }
        branches.entrySet().removeIf(entry -> containsId(request, entry.getKey())
                && entry.getValue().state == BranchState.BRANCH_STATE_ACTIVE);
        releases.add(request);
        return MultiplexResponse.newBuilder().setReleaseOutcomes(ReleaseOutcomesResponse.getDefaultInstance());
    }
}
