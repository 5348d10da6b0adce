package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"recordcheck/pb"
)

var (
	isStopping     atomic.Bool
	pendingWork    sync.WaitGroup
	commitCount    atomic.Int64
	longHoldCount  atomic.Int32
	fillerBytes    = make([]byte, 12<<20)
	formatIDs      = []int32{0, 1, 131077, -2, coordinatorFormatID}
	counterOffsets = []int{3, 8, 12}
)

func sampleChance(probability float64) bool { return rand.Float64() < probability }

func sleepUpTo(limit time.Duration) {
	for deadline := time.Now().Add(rand.N(limit)); !isStopping.Load() && time.Now().Before(deadline); {
		time.Sleep(min(time.Until(deadline), 200*time.Millisecond))
	}
}

// chooseBucket is log-uniform with probability skew; the hottest buckets include the first and the last.
func chooseBucket(isCold bool) int {
	if isCold || !sampleChance(*skew) {
		return rand.IntN(*bucketCount)
	}
	rank := int(math.Pow(float64(*bucketCount), rand.Float64())) - 1
	if rank%2 == 1 {
		return *bucketCount - 1 - rank/2
	}
	return rank / 2
}

func createValue(key int) []byte {
	offset, length, head := key%bucketSize, 8, rand.Int64()>>1
	if (offset == 3 || offset == 8 || offset == 12) && !sampleChance(0.03) {
		if head = rand.Int64N(40); sampleChance(0.05) {
			head = []int64{math.MaxInt64 - head, math.MinInt64 + head}[rand.IntN(2)]
		}
	} else if sample := rand.Float64(); sample < 0.05 {
		length = rand.IntN(9)
	} else if sample < 0.7 {
		length = 9 + rand.IntN(200)
	} else if sample < 1-*largeFraction {
		length = rand.IntN(*mediumValueSize)
	} else {
		length = int(math.Pow(2, 15+rand.Float64()*7))
	}
	start := rand.IntN(1 << 20)
	return append(binary.BigEndian.AppendUint64(nil, uint64(head)), fillerBytes[start:start+max(length-8, 0)]...)[:length]
}

func createScan(operation Operation) (Operation, *pb.Operation) {
	scan := &pb.Scan{StartKey: []byte(keys[operation.key]), Limit: uint32(operation.limit), Reverse: operation.isReverse, ReadCommitted: operation.readCommitted}
	if operation.key > 0 && sampleChance(0.3) {
		scan.StartKey = []byte(keys[operation.key-1] + "\x00")
	}
	if int(operation.endKey) < len(keys) {
		if scan.EndKey = []byte(keys[operation.endKey]); sampleChance(0.3) {
			scan.EndKey = []byte(keys[operation.endKey-1] + "\x00")
		}
	}
	return operation, &pb.Operation{Kind: &pb.Operation_Scan{Scan: scan}}
}

func createOperation(kind OperationKind, key int) (Operation, *pb.Operation) {
	if kind == operationScan && float64(getTime()%3e9) > *scanDutyCycle*3e9 {
		kind = operationGet
	}
	operation := Operation{kind: kind, key: int32(key), minimum: math.MinInt64, maximum: math.MaxInt64}
	if kind == operationIncrement && !sampleChance(0.05) || kind == operationAdd && sampleChance(0.5) {
		operation.key = int32(key/bucketSize*bucketSize + counterOffsets[rand.IntN(3)])
	}
	keyBytes, request := []byte(keys[operation.key]), &pb.Operation{}
	var minimum, maximum *int64
	if kind == operationAdd || kind == operationIncrement {
		if operation.delta = rand.Int64N(21) - 10; sampleChance(0.01) {
			operation.delta = []int64{math.MaxInt64, math.MinInt64, 1 << 62, -1 << 62}[rand.IntN(4)]
		}
		if sampleChance(0.4) {
			operation.minimum = rand.Int64N(10) - 10
			minimum = &operation.minimum
		}
		if kind == operationIncrement && sampleChance(0.4) {
			operation.maximum = 30 + rand.Int64N(20)
			maximum = &operation.maximum
		}
	}
	switch kind {
	case operationGet:
		operation.forUpdate = sampleChance(0.25)
		operation.readCommitted = !operation.forUpdate && sampleChance(0.35)
		request.Kind = &pb.Operation_Get{Get: &pb.Get{Key: keyBytes, ForUpdate: operation.forUpdate, ReadCommitted: operation.readCommitted}}
	case operationPut:
		value := createValue(key)
		operation.value = digestValue(value, true)
		request.Kind = &pb.Operation_Put{Put: &pb.Put{Key: keyBytes, Value: value}}
	case operationDelete:
		request.Kind = &pb.Operation_Delete{Delete: &pb.Delete{Key: keyBytes}}
	case operationAdd:
		request.Kind = &pb.Operation_Add{Add: &pb.Add{Key: keyBytes, Delta: operation.delta, Minimum: minimum}}
	case operationIncrement:
		request.Kind = &pb.Operation_Increment{Increment: &pb.Increment{Key: keyBytes, Delta: operation.delta, Minimum: minimum, Maximum: maximum}}
	case operationCheck:
		check := &pb.Check{Key: keyBytes}
		if seen := lastSeenValues[key].Load(); seen != nil {
			check.ExpectedValue = *seen
		}
		operation.value = digestValue(check.ExpectedValue, check.ExpectedValue != nil)
		request.Kind = &pb.Operation_Check{Check: check}
	case operationScan:
		width := 1 + rand.IntN(12)
		if sampleChance(*wideScanFraction) {
			width = 1 + rand.IntN(100)
		}
		operation.key = int32(max(key-rand.IntN(width), 0))
		operation.endKey = min(operation.key+int32(width), int32(len(keys)))
		operation.isReverse, operation.readCommitted = sampleChance(0.5), sampleChance(0.35)
		if sampleChance(0.5) {
			operation.limit = 1 + rand.Int32N(5)
		}
		return createScan(operation)
	}
	return operation, request
}

var operationMixes = [][]OperationKind{
	{operationGet, operationGet, operationGet, operationPut, operationPut, operationPut, operationPut, operationDelete, operationAdd, operationScan, operationScan, operationIncrement, operationIncrement},
	{operationPut, operationPut, operationPut, operationDelete},
	{operationIncrement},
	{operationIncrement, operationIncrement, operationIncrement, operationIncrement, operationGet, operationScan, operationPut, operationDelete, operationAdd},
	{operationGet, operationPut, operationPut, operationCheck, operationScan, operationDelete},
}

func createSteps(isCold bool) (steps []Step, requests [][]*pb.Operation) {
	mix := operationMixes[rand.IntN(len(operationMixes))]
	if sampleChance(*counterFraction) {
		mix = operationMixes[2+rand.IntN(2)]
	}
	buckets := []int{chooseBucket(isCold)}
	for sampleChance(0.3) {
		buckets = append(buckets, chooseBucket(isCold))
	}
	if sampleChance(*bulkFraction) {
		kinds := [][]OperationKind{{operationPut}, {operationDelete}, {operationIncrement}, {operationPut, operationDelete, operationGet}}[rand.IntN(4)]
		step, stepRequests := createBulkStep(rand.IntN(len(keys)), 1+rand.IntN(1000), kinds)
		return []Step{step}, [][]*pb.Operation{stepRequests}
	}
	isRangeDelete := sampleChance(*rangeDeleteFraction)
	for len(steps) == 0 || len(steps) < 5 && sampleChance(0.4) || isRangeDelete && len(steps) < 4 {
		var step Step
		var stepRequests []*pb.Operation
		addOperation := func(operation Operation, request *pb.Operation) {
			step.operations, stepRequests = append(step.operations, operation), append(stepRequests, request)
		}
		firstKey := min(buckets[0]*bucketSize, len(keys)-80)
		if isRangeDelete && len(steps) == 0 {
			for index := range 34 + rand.IntN(40) {
				addOperation(createOperation(operationDelete, firstKey+3+index))
			}
		} else if isRangeDelete {
			for range 3 {
				if sampleChance(0.5) {
					addOperation(createOperation([]OperationKind{operationPut, operationIncrement, operationDelete, operationAdd}[rand.IntN(4)], firstKey+rand.IntN(80)))
				}
				addOperation(createScan(Operation{kind: operationScan, key: int32(firstKey + rand.IntN(10)), endKey: int32(firstKey + 40 + rand.IntN(40)), limit: rand.Int32N(8), isReverse: sampleChance(0.5), readCommitted: sampleChance(0.3)}))
			}
		} else if len(steps) == 0 || !sampleChance(0.1) {
			for range 1 + rand.IntN(3) {
				addOperation(createOperation(mix[rand.IntN(len(mix))], buckets[rand.IntN(len(buckets))]*bucketSize+rand.IntN(bucketSize)))
			}
		}
		steps, requests = append(steps, step), append(requests, stepRequests)
	}
	return
}

func createBulkStep(firstKey, keyCount int, kinds []OperationKind) (step Step, requests []*pb.Operation) {
	for key := firstKey; key < min(firstKey+keyCount, len(keys)); key++ {
		operation, request := createOperation(kinds[rand.IntN(len(kinds))], key)
		if increment := request.GetIncrement(); increment != nil {
			if key%bucketSize != 3 {
				continue
			}
			operation.key, operation.delta, operation.minimum, operation.maximum = int32(key), 1, math.MinInt64, math.MaxInt64
			increment.Key, increment.Delta, increment.Minimum, increment.Maximum = []byte(keys[key]), 1, nil, nil
		}
		step.operations, requests = append(step.operations, operation), append(requests, request)
	}
	return
}

func createOnePhaseBranch(xid *pb.Xid, step Step, requests []*pb.Operation) (*Branch, *pb.MultiplexRequest) {
	step.completion = completionCommit
	execute := &pb.ExecuteRequest{Xid: xid, Operations: requests, Completion: completionCommit, LockTimeoutMs: proto.Uint32(200)}
	return registerBranch(&Branch{xid: xid, steps: []Step{step}}), &pb.MultiplexRequest{Request: &pb.MultiplexRequest_Execute{Execute: execute}}
}

func settleBranch(branch *Branch, call *Call) *Call {
	for !isFinalCall(call) {
		if call = sendControlCall(branch, Call{kind: callRollback}); !isFinalCall(call) {
			time.Sleep(20 * time.Millisecond)
		}
	}
	return call
}

func preloadKeys() {
	for firstKey := 0; firstKey < len(keys); firstKey += 250 {
		step, requests := createBulkStep(firstKey, 250, []OperationKind{operationPut})
		branch, request := createOnePhaseBranch(createXid(30000, uint32(firstKey), 1), step, requests)
		call, _ := sendCall(nil, branch, Call{kind: callExecute, isOwner: true}, request)
		settleBranch(branch, call)
	}
	logLine("preloaded %d keys", len(keys))
}

// runSessionWorker replaces a session that has one-phase commits in flight. None may take effect after its successor has seen it undecided.
func runSessionWorker() {
	var stream *Stream
	for epoch := uint32(1); !isStopping.Load(); epoch++ {
		var branches []*Branch
		for index := uint32(0); stream != nil && index < 8; index++ {
			step, requests := createBulkStep(chooseBucket(false)*bucketSize+rand.IntN(bucketSize), 3, []OperationKind{operationPut})
			branch, request := createOnePhaseBranch(createXid(30001, epoch*8+index, 1), step, requests)
			branches = append(branches, branch)
			previous := stream
			pendingWork.Go(func() {
				sleepUpTo(4 * time.Millisecond)
				sendCall(previous, branch, Call{kind: callExecute, isOwner: true, hasSession: true}, request)
			})
		}
		previous := stream
		for stream = nil; stream == nil; time.Sleep(time.Millisecond) {
			stream = openStream(getStream().member, time.Second, &pb.Session{OwnerId: []byte("manager"), Epoch: uint64(epoch)})
		}
		seenCalls := make([]*Call, len(branches))
		for index, branch := range branches {
			seenCalls[index] = sendControlCall(branch, Call{kind: callGetBranch})
		}
		time.Sleep(250 * time.Millisecond)
		for index, branch := range branches {
			seen, final := seenCalls[index], settleBranch(branch, nil)
			if addCount("fenced session branches", 1); seen != nil && seen.code == 0 && seen.state < statePrepared && final.state == stateCommitted {
				reportAnomaly("FencedRequestCommitted", "%s", branch.describe())
			}
		}
		if previous != nil {
			previous.connection.Close()
		}
	}
}

func registerBranch(branch *Branch) *Branch {
	history.Lock()
	defer history.Unlock()
	history.branches = append(history.branches, branch)
	if branch.xid != nil {
		branch.name = formatXid(branch.xid)
		history.byName[branch.name] = branch
	}
	return branch
}

// sendGetTransaction records Admin.GetTransaction as if it were GetBranch. It asks a random member, which need not lead.
func sendGetTransaction(branch *Branch) *Call {
	stream := getStream()
	allStreams.Range(func(other, _ any) bool {
		stream = other.(*Stream)
		return sampleChance(0.7)
	})
	call := &Call{kind: callGetTransaction, member: stream.member, sendTime: getTime(), operationIndex: -1}
	timeoutContext, cancel := context.WithTimeout(context.Background(), responseTimeout)
	defer cancel()
	response, err := pb.NewAdminClient(stream.connection).GetTransaction(timeoutContext, &pb.GetTransactionRequest{Xid: branch.xid})
	if call.receiveTime = getTime(); err != nil {
		return nil
	}
	if response.IsReleased {
		call.code = codeReleased
	} else if len(response.Branches) > 0 {
		call.state, call.isHeuristic = response.Branches[0].State, response.Branches[0].IsHeuristic
		checkListedFields(branch, response.Branches[0].InDoubt, nil)
	}
	branch.mutex.Lock()
	defer branch.mutex.Unlock()
	branch.calls = append(branch.calls, call)
	return call
}

func sendControlCall(branch *Branch, template Call) *Call {
	if template.kind == callGetBranch && sampleChance(0.3) {
		return sendGetTransaction(branch)
	}
	request := &pb.MultiplexRequest{}
	var reason *string
	if template.hasReason {
		reason = &branch.reason
	}
	switch template.kind {
	case callCommit:
		request.Request = &pb.MultiplexRequest_Commit{Commit: &pb.CommitRequest{DefersSync: sampleChance(0.5), Xid: branch.xid, HeuristicReason: reason}}
	case callRollback:
		rollback := &pb.RollbackRequest{Xid: branch.xid, HeuristicReason: reason, Condition: template.condition}
		if template.condition != 0 && sampleChance(0.5) {
			rollback.KnownPoint = getKnownPoint()
		}
		request.Request = &pb.MultiplexRequest_Rollback{Rollback: rollback}
	case callGetBranch:
		request.Request = &pb.MultiplexRequest_GetBranch{GetBranch: &pb.GetBranchRequest{Xid: branch.xid}}
	case callForget:
		request.Request = &pb.MultiplexRequest_Forget{Forget: &pb.ForgetRequest{Xid: branch.xid}}
	case callStalePrepare:
		request.Request = &pb.MultiplexRequest_Prepare{Prepare: &pb.PrepareRequest{Xid: branch.xid}}
	case callRelease:
		id := branch.xid.GlobalTransactionId
		request.Request = &pb.MultiplexRequest_ReleaseOutcomes{ReleaseOutcomes: &pb.ReleaseOutcomesRequest{DefersSync: sampleChance(0.5), FormatId: branch.xid.FormatId, StartId: id, EndId: append(bytes.Clone(id), 0)}}
	}
	call, _ := sendCall(nil, branch, template, request)
	return call
}

// sendLater runs action after a delay from microseconds to seconds, so that it races with the owner or arrives after a fault.
func sendLater(action func()) {
	pendingWork.Go(func() {
		sleepUpTo([]time.Duration{1, time.Millisecond, 10 * time.Millisecond, 100 * time.Millisecond, 4 * time.Second}[rand.IntN(5)])
		action()
	})
}

func chooseInterference(mayCommit bool) Call {
	calls := []Call{{kind: callGetBranch}, {kind: callGetBranch}, {kind: callRollback, condition: conditionUnlessVoted}, {kind: callRollback, condition: conditionUnlessVoted}, {kind: callRollback, condition: conditionUnlessFenced},
		{kind: callRollback}, {kind: callRollback, hasReason: true}, {kind: callForget}, {kind: callStalePrepare}, {kind: callCommit}, {kind: callCommit, hasReason: true}}
	if !mayCommit {
		calls = append(calls[:9], Call{kind: callRelease}, Call{kind: callRelease}, Call{kind: callRelease})
	}
	return calls[rand.IntN(len(calls))]
}

func isFinalCall(call *Call) bool {
	return call != nil && (call.state >= stateCommitted || call.code == codeReleased)
}

// runBranch returns when the outcome is known.
func runBranch(branch *Branch, isLongHold bool) {
	steps, requests := createSteps(isLongHold && sampleChance(0.9))
	mayCommit, hasInterference := !sampleChance(0.08), sampleChance(*interferenceFraction)
	completion := pb.Completion(rand.IntN(3))
	if completion == completionCommit && (!mayCommit || isLongHold) {
		completion = completionPrepare
	}
	steps[len(steps)-1].completion = completion
	branch.steps, branch.context, branch.reason = steps, fillerBytes[rand.IntN(1000):][:[]int{0, 2, 30, 30, 30, 30, 100, 4096}[rand.IntN(8)]], strings.Repeat("r", []int{0, 10, 1024}[rand.IntN(3)])
	branch.isBound, branch.timeoutMs = sampleChance(0.3), 8000
	if sampleChance(0.03) {
		branch.timeoutMs = 1 + rand.Uint32N(20)
	}
	registerBranch(branch)
	sendWithDuplicate := func(template Call, request *pb.MultiplexRequest) (*Call, *pb.MultiplexResponse) {
		if duplicate := template; hasInterference && sampleChance(0.4) {
			sendLater(func() { sendCall(nil, branch, duplicate, request) })
		}
		if hasInterference && sampleChance(0.3) {
			sendLater(func() { sendControlCall(branch, chooseInterference(mayCommit)) })
		}
		template.isOwner = true
		return sendCall(nil, branch, template, request)
	}
	var token []byte
	var call *Call
	var response *pb.MultiplexResponse
	for index, step := range steps {
		execute := &pb.ExecuteRequest{Xid: branch.xid, BranchToken: token, Operations: requests[index], Completion: step.completion, CoordinatorContext: branch.context, BranchTimeoutMs: &branch.timeoutMs, BindToStream: branch.isBound}
		switch rand.IntN(12) {
		case 0:
		case 1, 2, 3:
			execute.RemainingTimeMs, execute.TransactionAgeMs = proto.Uint32(1+rand.Uint32N(300)), rand.Uint32N(100)
		default:
			execute.LockTimeoutMs = proto.Uint32([]uint32{0, 5, 20, 60}[rand.IntN(4)])
		}
		if previousToken := token; index > 0 && hasInterference && sampleChance(0.2) {
			defer func() {
				// The token is stale only after the owner's request has consumed it.
				sendCall(nil, branch, Call{kind: callStalePrepare}, &pb.MultiplexRequest{Request: &pb.MultiplexRequest_Prepare{Prepare: &pb.PrepareRequest{Xid: branch.xid, BranchToken: previousToken}}})
			}()
		}
		call, response = sendWithDuplicate(Call{kind: callExecute, stepIndex: index}, &pb.MultiplexRequest{Request: &pb.MultiplexRequest_Execute{Execute: execute}})
		if call == nil || call.code != 0 {
			break
		}
		if previousToken := token; index > 0 && call.state == stateActive && hasInterference && sampleChance(0.5) {
			sendCall(nil, branch, Call{kind: callStalePrepare}, &pb.MultiplexRequest{Request: &pb.MultiplexRequest_Prepare{Prepare: &pb.PrepareRequest{Xid: branch.xid, BranchToken: previousToken}}})
		}
		token = response.GetExecute().GetBranchToken()
	}
	if call != nil && call.code == 0 && call.state == stateActive && (mayCommit || sampleChance(0.5)) {
		request := &pb.MultiplexRequest{Request: &pb.MultiplexRequest_Prepare{Prepare: &pb.PrepareRequest{Xid: branch.xid, BranchToken: token, CoordinatorContext: branch.context}}}
		for call = nil; call == nil; {
			call, _ = sendWithDuplicate(Call{kind: callPrepare}, request)
		}
	}
	for call == nil {
		call = sendControlCall(branch, []Call{{kind: callGetBranch}, {kind: callRollback, condition: conditionUnlessVoted}, {kind: callRollback, condition: conditionUnlessFenced}}[rand.IntN(3)])
	}
	isPrepared, hasReason := call.state == statePrepared, sampleChance(0.04)
	if isPrepared && (isLongHold || sampleChance(0.08)) {
		sendControlCall(branch, Call{kind: callRollback, condition: pb.RollbackCondition(1 + rand.IntN(4)/3)})
		if isLongHold {
			sleepUpTo(*longHoldTime)
			if sampleChance(0.3) {
				sendControlCall(branch, Call{kind: callRollback, condition: conditionUnlessVoted})
			}
		}
		if sampleChance(0.4) {
			sendControlCall(branch, Call{kind: callRollback, condition: conditionUnlessFenced})
		}
	}
	decision := Call{kind: callRollback, hasReason: hasReason}
	if isPrepared && mayCommit && !sampleChance(0.1) {
		decision.kind = callCommit
	}
	for !isFinalCall(call) {
		if call = sendControlCall(branch, decision); call != nil && !isFinalCall(call) {
			if time.Sleep(20 * time.Millisecond); !call.isRetryable {
				decision.kind = callRollback
			}
		}
	}
	if call.state == stateCommitted {
		commitCount.Add(1)
	}
	if hasInterference {
		sendLater(func() { sendControlCall(branch, chooseInterference(mayCommit)) })
	}
	if call.isHeuristic || hasInterference && isPrepared {
		pendingWork.Go(func() {
			if sleepUpTo(6 * time.Second); !sampleChance(0.01) {
				sendControlCall(branch, Call{kind: callGetBranch})
				for sendControlCall(branch, Call{kind: callForget}) == nil {
				}
				sendControlCall(branch, Call{kind: callRollback, condition: pb.RollbackCondition(rand.IntN(3))})
			}
		})
	}
}

func runRead(stream *Stream, operations []Operation, requests []*pb.Operation, lockTimeoutMs uint32) *Call {
	branch := registerBranch(&Branch{name: "read", steps: []Step{{operations: operations}}})
	call, _ := sendCall(stream, branch, Call{kind: callRead, isOwner: true}, &pb.MultiplexRequest{Request: &pb.MultiplexRequest_Read{Read: &pb.ReadRequest{Operations: requests, LockTimeoutMs: &lockTimeoutMs}}})
	return call
}

func runRandomRead(stream *Stream) {
	var operations []Operation
	var requests []*pb.Operation
	bucket := chooseBucket(false)
	for range 1 + rand.IntN(3) {
		operation, request := createOperation([]OperationKind{operationGet, operationScan}[rand.IntN(2)], bucket*bucketSize+rand.IntN(bucketSize))
		operations, requests = append(operations, operation), append(requests, request)
	}
	runRead(stream, operations, requests, []uint32{0, 5, 30, 100}[rand.IntN(4)])
}

func createXid(workerID int, number uint32, formatID int32) *pb.Xid {
	id := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(nil, uint16(workerID)), number)
	return &pb.Xid{FormatId: formatID, GlobalTransactionId: append(id, fillerBytes[:[]int{0, 0, 10, 58}[rand.IntN(4)]]...), BranchQualifier: fillerBytes[:[]int{0, 1, 8, 64}[rand.IntN(4)]]}
}

func runWorker(workerID int) {
	formatID, unreleasedStart := formatIDs[workerID%len(formatIDs)], uint32(0)
	var unreleased []*Branch
	for number := uint32(0); !isStopping.Load(); number++ {
		if *thinkTime > 0 {
			time.Sleep(rand.N(*thinkTime))
		}
		if sampleChance(0.25) {
			runRandomRead(nil)
		} else if sampleChance(*longHoldFraction) && longHoldCount.Load() < int32(*longHoldLimit) {
			longHoldCount.Add(1)
			branch := &Branch{xid: createXid(workerID+10000, number, formatID)}
			pendingWork.Go(func() { runBranch(branch, true); longHoldCount.Add(-1) })
		} else {
			branch := &Branch{xid: createXid(workerID, number, formatID)}
			runBranch(branch, false)
			unreleased = append(unreleased, branch)
		}
		if workerID%2 == 0 && len(unreleased) > 3 && sampleChance(0.05) {
			count := 1 + rand.IntN(min(len(unreleased)-1, 40))
			end := unreleased[count].xid.GlobalTransactionId[:6]
			carrier := &Branch{}
			call, _ := sendCall(nil, carrier, Call{kind: callRelease}, &pb.MultiplexRequest{Request: &pb.MultiplexRequest_ReleaseOutcomes{ReleaseOutcomes: &pb.ReleaseOutcomesRequest{DefersSync: sampleChance(0.5), FormatId: formatID, StartId: createXid(workerID, unreleasedStart, 0).GlobalTransactionId[:6], EndId: end}}})
			for _, branch := range unreleased[:count] {
				branch.mutex.Lock()
				branch.calls = append(branch.calls, carrier.calls[0])
				branch.mutex.Unlock()
			}
			if call != nil && call.code == 0 || sampleChance(0.5) {
				unreleased, unreleasedStart = unreleased[count:], binary.BigEndian.Uint32(end[2:])
			}
		}
	}
}

// runMemberReader keeps reading from one member whether or not it still leads.
func runMemberReader(member int) {
	for !isStopping.Load() {
		stream := openStream(member, time.Second, nil)
		for stream != nil && !stream.isClosed.Load() && !isStopping.Load() {
			pendingWork.Go(func() { runRandomRead(stream) })
			time.Sleep(15 * time.Millisecond)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func runRecoverSweep() bool {
	sweep := &Sweep{sendTime: getTime(), prepared: map[*Branch]bool{}, heuristic: map[*Branch]bool{}}
	if sampleChance(0.3) {
		sweep.filter = &pb.BranchFilter{FormatId: formatIDs[rand.IntN(len(formatIDs))], CoordinatorContextPrefix: fillerBytes[rand.IntN(1000):][:rand.IntN(4)/3]}
	}
	pageSize := []uint32{0, 3, 17, 100}[rand.IntN(4)]
	for token := []byte(nil); ; {
		call, response := sendCall(nil, &Branch{}, Call{kind: callRecover}, &pb.MultiplexRequest{Request: &pb.MultiplexRequest_Recover{Recover: &pb.RecoverRequest{PageSize: pageSize, PageToken: token, Filter: sweep.filter}}})
		if call == nil && !isStopping.Load() {
			continue
		} else if call == nil {
			return false
		} else if call.code != 0 {
			reportAnomaly("RecoverRefused", "%v", call)
			return false
		}
		page := response.GetRecover()
		addCount("recover pages", 1)
		if count := len(page.Branches) + len(page.HeuristicBranches); pageSize > 0 && count > int(pageSize) {
			reportAnomaly("PageSize", "%d entries for page_size %d", count, pageSize)
		}
		addListing := func(xid *pb.Xid, state pb.BranchState, listed map[*Branch]bool, inDoubt *pb.InDoubtBranch, heuristic *pb.HeuristicBranch) {
			history.Lock()
			branch := history.byName[formatXid(xid)]
			history.Unlock()
			if branch == nil || sweep.prepared[branch] || sweep.heuristic[branch] || !matchesFilter(branch, sweep.filter) || heuristic != nil && sweep.filter != nil {
				reportAnomaly("UnknownRepeatedOrUnfiltered", "%s", formatXid(xid))
				return
			}
			listed[branch] = true
			checkListedFields(branch, inDoubt, heuristic)
			listing := *call
			listing.state, listing.isHeuristic = state, heuristic != nil
			branch.mutex.Lock()
			defer branch.mutex.Unlock()
			// Only the first and the latest of consecutive listings are kept.
			if count := len(branch.calls); count > 2 && branch.calls[count-1].kind == callRecover && branch.calls[count-2].kind == callRecover && branch.calls[count-2].state == state && branch.calls[count-1].state == state {
				branch.calls = branch.calls[:count-1]
			}
			branch.calls = append(branch.calls, &listing)
		}
		for _, entry := range page.Branches {
			addListing(entry.Xid, statePrepared, sweep.prepared, entry, nil)
		}
		for _, entry := range page.HeuristicBranches {
			addListing(entry.Xid, entry.State, sweep.heuristic, nil, entry)
		}
		if token = page.NextPageToken; len(token) == 0 {
			sweep.receiveTime = call.receiveTime
			history.Lock()
			history.sweeps = append(history.sweeps, sweep)
			history.Unlock()
			return true
		}
	}
}

func matchesFilter(branch *Branch, filter *pb.BranchFilter) bool {
	return filter == nil || branch.xid.FormatId == filter.FormatId && bytes.HasPrefix(branch.context, filter.CoordinatorContextPrefix)
}

// auditStore reads every row in pages and asks for the state of a fraction of the branches. No branch may be undecided.
func auditStore(branchFraction float64) {
	isReverse := sampleChance(0.5)
	for start, end := int32(0), int32(len(keys)); start < end; {
		operation, request := createScan(Operation{kind: operationScan, key: start, endKey: end, limit: 500, isReverse: isReverse})
		call := runRead(nil, []Operation{operation}, []*pb.Operation{request}, 1000)
		if call == nil || call.code == codeOverloaded {
			time.Sleep(50 * time.Millisecond)
		} else if call.code == codeDataCorrupted && permitsCorruption() {
			for key := range keys {
				operation, request := createScan(Operation{kind: operationScan, key: int32(key), endKey: int32(key + 1)})
				runRead(nil, []Operation{operation}, []*pb.Operation{request}, 1000)
			}
			break
		} else if call.code != 0 {
			reportAnomaly("AuditRefused", "%v", call)
			break
		} else if isReverse {
			end = call.results[0].startKey
		} else {
			start = call.results[0].endKey
		}
	}
	for !runRecoverSweep() {
	}
	var group sync.WaitGroup
	branches := history.branches
	for offset := range 64 {
		group.Go(func() {
			for index := offset; index < len(branches); index += 64 {
				if branches[index].xid != nil && sampleChance(branchFraction) {
					sendControlCall(branches[index], Call{kind: callGetBranch})
				}
			}
		})
	}
	group.Wait()
}
