package main

import (
	"bytes"
	"slices"
	"sort"
	"sync/atomic"

	"recordcheck/pb"
)

// lastSeenValues supplies plausible expected values for Check.
var lastSeenValues []atomic.Pointer[[]byte]

func recordResponse(branch *Branch, call *Call, request *pb.MultiplexRequest, response *pb.MultiplexResponse, receiveTime int64) {
	call.position = response.SyncedPosition
	switch body := response.Response.(type) {
	case *pb.MultiplexResponse_Error:
		refusal := body.Error
		call.code, call.state, call.isHeuristic, call.message, call.blockingXid, call.isRetryable = refusal.Code, refusal.State, refusal.Heuristic, refusal.Message[:min(len(refusal.Message), 300)], formatXid(refusal.BlockingXid), refusal.Retryable
		if refusal.OperationIndex != nil {
			call.operationIndex = int(*refusal.OperationIndex)
		}
	case *pb.MultiplexResponse_Execute:
		call.state = body.Execute.State
		call.results = convertResults(branch.steps[call.stepIndex].operations, request.GetExecute().Operations, body.Execute.Results)
	case *pb.MultiplexResponse_Read:
		call.results = convertResults(branch.steps[0].operations, request.GetRead().Operations, body.Read.Results)
	case *pb.MultiplexResponse_Prepare:
		call.state = body.Prepare.State
	case *pb.MultiplexResponse_Commit:
		call.state, call.isHeuristic = body.Commit.State, body.Commit.Heuristic
	case *pb.MultiplexResponse_Rollback:
		call.state, call.isHeuristic, call.wasUnknown = body.Rollback.State, body.Rollback.Heuristic, body.Rollback.WasUnknown
	case *pb.MultiplexResponse_GetBranch:
		call.state, call.isHeuristic = body.GetBranch.State, body.GetBranch.Heuristic != nil
		if (body.GetBranch.InDoubt != nil) != (call.state == statePrepared) {
			reportAnomaly("InDoubtField", "%s: %v", branch.name, response)
		}
		checkListedFields(branch, body.GetBranch.InDoubt, body.GetBranch.Heuristic)
	}
	call.receiveTime = receiveTime
}

func checkListedFields(branch *Branch, inDoubt *pb.InDoubtBranch, heuristic *pb.HeuristicBranch) {
	if inDoubt != nil {
		branch.mutex.Lock()
		if branch.prepareTime == 0 {
			branch.prepareTime = inDoubt.PrepareTimeUnixMs
		}
		branch.mutex.Unlock()
		if !bytes.Equal(inDoubt.CoordinatorContext, branch.context) || inDoubt.PrepareTimeUnixMs != branch.prepareTime {
			reportAnomaly("WrongContextOrTime", "%s: expected time %d, got %v", branch.name, branch.prepareTime, inDoubt)
		}
	}
	if heuristic != nil && !permitsCorruption() && (!bytes.Equal(heuristic.CoordinatorContext, branch.context) || heuristic.Reason != branch.reason) {
		reportAnomaly("WrongHeuristicDetails", "%s: %v", branch.name, heuristic)
	}
}

func convertResults(operations []Operation, requests []*pb.Operation, responses []*pb.OperationResult) []Result {
	results := make([]Result, len(operations))
	if len(responses) != len(operations) {
		reportAnomaly("ResultCount", "%d results for %d operations", len(responses), len(operations))
		return nil
	}
	responseBytes := 0
	for index, operation := range operations {
		response, result := responses[index], &results[index]
		result.value = digestValue(response.Value, response.Value != nil)
		responseBytes += len(response.Value) + 64
		if operation.kind == operationGet && len(response.Value) < 300 {
			lastSeenValues[operation.key].Store(&response.Value)
		}
		if operation.kind != operationScan {
			continue
		}
		result.startKey, result.endKey = operation.key, operation.endKey
		for _, row := range response.Rows {
			key, isKnown := keyIndexes[string(row.Key)]
			if !isKnown || int32(key) < operation.key || int32(key) >= operation.endKey {
				reportAnomaly("RowOutsideRange", "%v returned %q", operation, row.Key)
				continue
			}
			if count := len(result.rows); count > 0 && (result.rows[count-1].key == int32(key) || (result.rows[count-1].key > int32(key)) != operation.isReverse) {
				reportAnomaly("RowOrder", "%v returned %d after %d", operation, key, result.rows[count-1].key)
			}
			result.rows = append(result.rows, Row{int32(key), digestValue(row.Value, true)})
			responseBytes += len(row.Key) + len(row.Value) + 128
		}
		rowCount := int32(len(result.rows))
		isAtLimit := operation.limit > 0 && rowCount == operation.limit
		endsAtEmptyKey := operation.isReverse && rowCount > 0 && result.rows[rowCount-1].key == 0
		if operation.limit > 0 && rowCount > operation.limit || isAtLimit && response.ResumeKey == nil && !endsAtEmptyKey ||
			response.ResumeKey != nil && (len(response.ResumeKey) == 0 || rowCount == 0 || !isAtLimit && responseBytes < 2<<20) {
			reportAnomaly("Limit", "%v returned %d rows, %d bytes, resume_key %q", operation, rowCount, responseBytes, response.ResumeKey)
		}
		if response.ResumeKey != nil && rowCount > 0 {
			bound, lastKey := int32(sort.SearchStrings(keys, string(response.ResumeKey))), result.rows[rowCount-1].key
			if operation.isReverse {
				result.startKey = bound
			} else {
				result.endKey, bound = bound, bound-1
			}
			if bound != lastKey {
				reportAnomaly("ResumeKey", "%v: last row %d, resume_key %q", operation, lastKey, response.ResumeKey)
			}
		}
		if operation.isReverse {
			slices.Reverse(result.rows)
		}
	}
	return results
}
