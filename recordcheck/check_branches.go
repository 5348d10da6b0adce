package main

import (
	"fmt"
	"slices"
	"sort"
	"strings"

	"recordcheck/pb"
)

const (
	coordinatorFormatID   = 2019650610
	stateUnknown          = pb.BranchState_BRANCH_STATE_UNSPECIFIED
	stateActive           = pb.BranchState_BRANCH_STATE_ACTIVE
	statePrepared         = pb.BranchState_BRANCH_STATE_PREPARED
	stateCommitted        = pb.BranchState_BRANCH_STATE_COMMITTED
	stateRolledBack       = pb.BranchState_BRANCH_STATE_ROLLED_BACK
	stateReadOnly         = pb.BranchState_BRANCH_STATE_READ_ONLY
	stateReleased         = pb.BranchState(6)
	completionPrepare     = pb.Completion_COMPLETION_PREPARE
	completionCommit      = pb.Completion_COMPLETION_COMMIT
	conditionUnlessVoted  = pb.RollbackCondition_ROLLBACK_CONDITION_UNLESS_VOTED
	conditionUnlessFenced = pb.RollbackCondition_ROLLBACK_CONDITION_UNLESS_FENCED
	codeLockConflict      = pb.ErrorCode_ERROR_CODE_LOCK_CONFLICT
	codeOverloaded        = pb.ErrorCode_ERROR_CODE_OVERLOADED
	codeStorageFull       = pb.ErrorCode_ERROR_CODE_STORAGE_FULL
	codeConditionFailed   = pb.ErrorCode_ERROR_CODE_CONDITION_FAILED
	codeUnknownXid        = pb.ErrorCode_ERROR_CODE_UNKNOWN_XID
	codeDuplicateXid      = pb.ErrorCode_ERROR_CODE_DUPLICATE_XID
	codeAlreadyDecided    = pb.ErrorCode_ERROR_CODE_ALREADY_DECIDED
	codeInvalidState      = pb.ErrorCode_ERROR_CODE_INVALID_STATE
	codeInvalidArgument   = pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT
	codeReleased          = pb.ErrorCode_ERROR_CODE_OUTCOME_RELEASED
	codeDataCorrupted     = pb.ErrorCode_ERROR_CODE_DATA_CORRUPTED
	codeNotLeader         = pb.ErrorCode_ERROR_CODE_NOT_LEADER
)

// permittedAnswers lists "CODE/STATE" for each kind of call, from docs/protocol.md. Refusals without a state are checked separately.
var permittedAnswers = map[CallKind]string{
	callPrepare:        "0/2 0/5 5/0 7/3 7/4 8/1 10/0 2/4 3/4",
	callStalePrepare:   "0/2 0/5 5/0 7/3 7/4 8/1 10/0",
	callCommit:         "0/3 5/0 7/4 7/5 8/1 10/0",
	callRollback:       "0/4 7/3 7/5 8/1 8/2 10/0",
	callGetBranch:      "0/0 0/1 0/2 0/3 0/4 0/5 10/0",
	callGetTransaction: "0/0 0/1 0/2 0/3 0/4 0/5 10/0",
	callForget:         "0/0 8/1 8/2",
	callRelease:        "0/0 8/0",
	callRecover:        "0/2 0/3 0/4",
	callRead:           "0/0 1/0",
	callExecute:        "0/1 0/2 0/3 1/4 2/4 3/4 4/4 9/4 5/0 6/1 6/2 6/3 6/4 6/5 7/3 7/4 7/5 8/1 8/2 10/0",
}

func getObservedState(call *Call) (pb.BranchState, bool) {
	switch {
	case !call.isAnswered():
		return 0, false
	case call.code == codeReleased || call.kind == callRelease && call.code == 0:
		return stateReleased, true
	case call.code == codeUnknownXid || (call.kind == callGetBranch || call.kind == callGetTransaction) && call.code == 0:
		return call.state, true
	}
	return call.state, call.state != stateUnknown
}

// Summary holds the first times at which a kind of request was sent or a state was seen.
type Summary struct {
	outcome                                        pb.BranchState
	commitSend, rollbackSend, decisionSend         int64
	preparedReceive, outcomeReceive, finishReceive int64
	heuristicReceive, forgetSend                   int64
}

func getFirstSend(branch *Branch, predicate func(*Call) bool) int64 {
	first := never
	for _, call := range branch.calls {
		if predicate(call) {
			first = min(first, call.sendTime)
		}
	}
	return first
}

func getFirstReceive(branch *Branch, predicate func(*Call) bool) int64 {
	first := never
	for _, call := range branch.calls {
		if call.isAnswered() && predicate(call) {
			first = min(first, call.receiveTime)
		}
	}
	return first
}

func mayHaveEffect(call *Call) bool { return !call.isAnswered() || call.code == 0 }

// removeExpiredCalls drops the responses that an expired outcome explains. Those that show a prepared branch remain.
func removeExpiredCalls(branch *Branch) {
	if *retention == 0 || branch.xid == nil || branch.xid.FormatId == coordinatorFormatID {
		return
	}
	earliestOutcome := getFirstSend(branch, func(*Call) bool { return true })
	if getFirstReceive(branch, func(call *Call) bool { return call.state == statePrepared }) != never {
		earliestOutcome = getFirstSend(branch, func(call *Call) bool {
			return mayHaveEffect(call) && (call.kind == callCommit || call.kind == callRollback && call.condition != conditionUnlessVoted)
		})
	}
	outcomeReceive := getFirstReceive(branch, func(call *Call) bool { return call.state >= stateCommitted })
	branch.calls = slices.DeleteFunc(branch.calls, func(call *Call) bool {
		isExpired := call.isAnswered() && call.receiveTime > outcomeReceive && call.receiveTime-earliestOutcome > int64(*retention) && call.state != statePrepared && call.kind != callRelease && call.kind != callForget
		if isExpired && call.kind == callGetBranch && call.code == 0 && call.state == stateUnknown {
			tallies["expired outcomes seen"]++
		}
		return isExpired
	})
}

func checkBranch(branch *Branch) (summary Summary) {
	removeExpiredCalls(branch)
	report := func(name string, call *Call) { reportAnomaly(name, "%v\n  %s", call, branch.describe()) }
	hasCompletion := func(call *Call, completion pb.Completion) bool {
		return call.kind == callExecute && branch.steps[call.stepIndex].completion == completion
	}
	prepareSend := getFirstSend(branch, func(call *Call) bool {
		return mayHaveEffect(call) && (call.kind == callPrepare || hasCompletion(call, completionPrepare))
	})
	summary.commitSend = getFirstSend(branch, func(call *Call) bool {
		return mayHaveEffect(call) && (call.kind == callCommit && prepareSend != never || hasCompletion(call, completionCommit))
	})
	if prepareSend != never && summary.commitSend != never {
		summary.commitSend = max(summary.commitSend, prepareSend)
	}
	summary.preparedReceive = getFirstReceive(branch, func(call *Call) bool { return call.state == statePrepared })
	fenceReceive := getFirstReceive(branch, func(call *Call) bool {
		return call.condition != 0 && call.code == codeInvalidState && call.state == statePrepared
	})
	fenceSend := getFirstSend(branch, func(call *Call) bool { return call.condition == conditionUnlessVoted })
	summary.rollbackSend = getFirstSend(branch, func(call *Call) bool {
		return mayHaveEffect(call) && call.kind == callRollback && (call.condition == 0 || call.condition == conditionUnlessFenced && fenceReceive == never)
	})
	summary.decisionSend = min(summary.commitSend, summary.rollbackSend)
	summary.outcomeReceive = getFirstReceive(branch, func(call *Call) bool { return call.state >= stateCommitted })
	releaseReceive := getFirstReceive(branch, func(call *Call) bool { state, _ := getObservedState(call); return state == stateReleased })
	summary.finishReceive = min(summary.outcomeReceive, releaseReceive)
	releaseSend := getFirstSend(branch, func(call *Call) bool { return call.kind == callRelease && mayHaveEffect(call) })
	summary.forgetSend = getFirstSend(branch, func(call *Call) bool { return call.kind == callForget && mayHaveEffect(call) })
	summary.heuristicReceive = getFirstReceive(branch, func(call *Call) bool {
		return call.isHeuristic && call.condition == 0 && call.kind != callGetTransaction
	})
	reportsFlag := func(call *Call) bool { return call.state == stateCommitted || call.state == stateRolledBack }
	reportsListedFlag := func(call *Call) bool {
		return reportsFlag(call) && call.condition == 0 && call.kind != callGetTransaction && (call.kind != callExecute || call.code == codeDuplicateXid)
	}
	unflaggedReceive := getFirstReceive(branch, func(call *Call) bool {
		return reportsListedFlag(call) && !call.isHeuristic || call.kind == callForget && call.code == 0 && call.sendTime > summary.outcomeReceive
	})
	wasHeuristic := slices.ContainsFunc(branch.calls, func(call *Call) bool { return call.isHeuristic })
	hasPlainDecision := getFirstSend(branch, func(call *Call) bool {
		return mayHaveEffect(call) && !call.hasReason && (call.kind == callCommit || call.kind == callRollback && call.condition != conditionUnlessVoted) && call.sendTime < summary.outcomeReceive
	}) != never
	mustBeHeuristic := wasHeuristic || summary.preparedReceive != never && !hasPlainDecision
	successes := map[int]*Call{}
	var firstRollback *Call
	for _, call := range branch.calls {
		if !call.isAnswered() {
			tallies["unanswered"]++
			continue
		}
		tallies[callNames[call.kind]+" "+strings.TrimPrefix(call.code.String(), "ERROR_CODE_")]++
		if call.code == codeNotLeader || call.hasSession && call.code == codeInvalidState && call.state == stateUnknown {
			continue
		}
		if (call.code == codeOverloaded || call.code == codeStorageFull) && call.state == stateUnknown {
			isDecision := call.kind == callCommit || call.kind == callRollback && call.condition != conditionUnlessVoted
			if isDecision && call.sendTime > summary.preparedReceive && getFirstSend(branch, func(other *Call) bool {
				return mayHaveEffect(other) && (other.kind == callCommit || other.kind == callRollback)
			}) > call.receiveTime {
				report("DecisionRefused", call)
			}
			continue
		}
		if call.code == codeDataCorrupted && permitsCorruption() && (call.kind == callExecute || call.kind == callRead) {
			continue
		}
		if !strings.Contains(" "+permittedAnswers[call.kind]+" ", fmt.Sprintf(" %d/%d ", call.code, call.state)) ||
			call.kind == callRollback && call.code == codeInvalidState && (call.condition == 0 || call.state == stateActive && call.condition != conditionUnlessVoted) {
			report(fmt.Sprintf("UnexpectedAnswer-%s-%d-%d", callNames[call.kind], call.code, call.state), call)
		}
		if call.kind == callForget && call.code == 0 && call.sendTime > summary.preparedReceive && call.receiveTime < summary.decisionSend {
			report("ForgetOfPreparedBranch", call)
		}
		if call.kind == callExecute && call.code == 0 {
			if previous := successes[call.stepIndex]; previous != nil {
				if call.stepIndex == 0 && call.state == stateActive && (call.incarnation != previous.incarnation || call.incarnation == 0) {
					// A restart rolls back an active branch without a record, so its XID is unknown again.
					tallies["first Execute repeated after a restart"]++
				} else {
					report("ExecuteRanTwice", call)
				}
			}
			if successes[call.stepIndex] = call; int(call.state) != int(branch.steps[call.stepIndex].completion)+1 {
				report("WrongCompletion", call)
			}
		}
		state, isObservation := getObservedState(call)
		if !isObservation {
			continue
		}
		if state >= stateCommitted && state != stateReleased {
			if summary.outcome != 0 && summary.outcome != state {
				report("TwoOutcomes", call)
			}
			summary.outcome = state
		}
		switch {
		case state < statePrepared && call.sendTime > summary.preparedReceive:
			report("PreparedBranchLost", call)
		case state <= statePrepared && call.sendTime > summary.outcomeReceive:
			report("OutcomeLost", call)
		case state != stateReleased && call.sendTime > releaseReceive:
			report("ReleaseLost", call)
		case state == stateReleased && call.receiveTime < releaseSend:
			report("ReleasedWithoutRequest", call)
		case state == stateReleased && summary.preparedReceive != never && call.receiveTime < summary.decisionSend:
			report("PreparedBranchReleased", call)
		case state == stateReleased && wasHeuristic && call.receiveTime < summary.forgetSend:
			report("HeuristicBranchReleased", call)
		case (state == statePrepared || state == stateReadOnly) && call.receiveTime < prepareSend:
			report("VoteWithoutValidRequest", call)
		case state == stateCommitted && call.receiveTime < summary.commitSend:
			report("CommittedWithoutRequest", call)
		case state == stateRolledBack && summary.preparedReceive != never && call.receiveTime < summary.rollbackSend:
			report("RolledBackWithoutRequest", call)
		case call.condition == conditionUnlessFenced && state == statePrepared && call.receiveTime < fenceSend:
			report("FencedWithoutRequest", call)
		}
		if state == stateUnknown && call.incarnation != 0 && slices.ContainsFunc(branch.calls, func(other *Call) bool {
			return other.state == stateActive && other.receiveTime < call.sendTime && other.incarnation == call.incarnation
		}) {
			report("ActiveBranchVanished", call)
		}
		if call.kind == callRollback && call.code == 0 {
			if firstRollback != nil && firstRollback.wasUnknown != call.wasUnknown || call.wasUnknown && summary.preparedReceive != never {
				report("WasUnknown", call)
			}
			firstRollback = call
		}
		if call.isHeuristic && call.receiveTime < getFirstSend(branch, func(other *Call) bool {
			return other.hasReason && mayHaveEffect(other) && (other.kind == callCommit) == (state == stateCommitted)
		}) {
			report("HeuristicWithoutRequest", call)
		}
		if reportsListedFlag(call) && call.isHeuristic && call.sendTime > unflaggedReceive {
			report("ForgetLost", call)
		}
		if mustBeHeuristic && !call.isHeuristic && (reportsListedFlag(call) && call.receiveTime < summary.forgetSend || reportsFlag(call) && (call.condition != 0 || call.kind == callGetTransaction)) {
			report("HeuristicFlagLost", call)
		}
	}
	hasWrites := slices.ContainsFunc(branch.steps, func(step Step) bool {
		return slices.ContainsFunc(step.operations, func(operation Operation) bool { return isWriteKind(operation.kind) })
	})
	if summary.outcome == stateReadOnly && (hasWrites || summary.preparedReceive != never) ||
		!hasWrites && summary.preparedReceive != never && branch.steps[len(branch.steps)-1].completion == 0 {
		report("ReadOnlyVote", branch.calls[0])
	}
	if fenceReceive != never {
		tallies["branches fenced"]++
	}
	if wasHeuristic {
		tallies["branches heuristic"]++
	}
	if summary.preparedReceive < summary.decisionSend && summary.decisionSend-summary.preparedReceive > 5e9 {
		tallies["branches in doubt over 5 s"]++
	}
	return
}

func isWriteKind(kind OperationKind) bool {
	return kind == operationPut || kind == operationDelete || kind == operationAdd || kind == operationIncrement
}

// checkSweeps requires history.sweeps to be sorted by sendTime.
func checkSweeps(branch *Branch, summary Summary) {
	for index, interval := range [][2]int64{{summary.preparedReceive, summary.decisionSend}, {summary.heuristicReceive, summary.forgetSend}} {
		first := sort.Search(len(history.sweeps), func(index int) bool { return history.sweeps[index].sendTime > interval[0] })
		for _, sweep := range history.sweeps[first:] {
			if sweep.sendTime > interval[1] {
				break
			}
			if sweep.receiveTime < interval[1] && (index == 0 && matchesFilter(branch, sweep.filter) && !sweep.prepared[branch] || index == 1 && sweep.filter == nil && !sweep.heuristic[branch]) {
				reportAnomaly("NotListed", "sweep %s..%s\n  %s", formatTime(sweep.sendTime), formatTime(sweep.receiveTime), branch.describe())
				break
			}
			tallies["recover listings required"]++
		}
	}
}

// isBeyondResumeKey reports whether all requests of holder were answered before sendTime, and none of their results covers key.
func isBeyondResumeKey(holder *Branch, key int32, sendTime int64) bool {
	for stepIndex, step := range holder.steps {
		index := slices.IndexFunc(holder.calls, func(call *Call) bool {
			return call.kind == callExecute && call.isOwner && call.stepIndex == stepIndex && call.results != nil && call.receiveTime < sendTime
		})
		if index < 0 {
			return false
		}
		for operationIndex, operation := range step.operations {
			result := holder.calls[index].results[operationIndex]
			if operation.kind == operationScan && result.startKey <= key && key < result.endKey || operation.kind != operationScan && operation.key == key {
				return false
			}
		}
	}
	return true
}

// checkBlockingXid verifies that a named holder had not finished, and had asked for a key of the refused operation.
func checkBlockingXid(branch *Branch, summaries map[*Branch]Summary) {
	for _, call := range branch.calls {
		if call.code != codeLockConflict {
			continue
		}
		if call.blockingXid == "" {
			tallies["lock conflicts without blocking_xid"]++
			continue
		}
		holder := history.byName[call.blockingXid]
		if holder == nil || call.operationIndex < 0 {
			reportAnomaly("UnknownHolder", "%v %s", call, call.blockingXid)
			continue
		}
		refused := branch.steps[call.stepIndex].operations[call.operationIndex]
		overlaps := slices.ContainsFunc(holder.steps, func(step Step) bool {
			return slices.ContainsFunc(step.operations, func(held Operation) bool {
				// Scan bounds may lie between keys, but only keys conflict.
				return held.key < max(refused.endKey, refused.key+1) && refused.key < max(held.endKey, held.key+1)
			})
		})
		if overlaps && refused.kind != operationScan && isBeyondResumeKey(holder, refused.key, call.sendTime) {
			reportAnomaly("LockBeyondResumeKey", "%v\n  %s\n  %s", call, branch.describe(), holder.describe())
		}
		if summaries[holder].finishReceive < call.sendTime {
			reportAnomaly("FinishedHolder", "%v\n  %s\n  %s", call, branch.describe(), holder.describe())
		} else if !overlaps || holder == branch {
			reportAnomaly("UnrelatedHolder", "%v\n  %s\n  %s", call, branch.describe(), holder.describe())
		}
	}
}
