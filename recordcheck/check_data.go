package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
)

// Under strict two-phase locking, all reads of a branch are still valid at the instant of its decision, and at the instant at which any
// of its requests ends. Each such instant is an Event, and the events of each bucket of keys must be linearizable.

// Action is one operation on one key. A Get or Check compares the value; failure is the error that the operation must produce.
type Action struct {
	operation *Operation
	key       int32
	kind      OperationKind
	value     Value
	failure   uint8
}

type Event struct {
	start, end     int64
	actions        []Action
	isWrite        bool
	keyMask        uint16
	hash           uint64
	branch         *Branch
	previous, next *Event
}

type BucketState [bucketSize]Value

type LockMode uint8

const (
	lockShared LockMode = iota
	lockExclusive
	lockWrite
	lockEscrow
	lockObserver
)

// Hold is a lock that was granted within [sendTime, grantTime] and certainly held until releaseTime.
type Hold struct {
	sendTime, grantTime, releaseTime int64
	mode                             LockMode
	branch                           *Branch
}

var (
	tallies      = map[string]int{}
	bucketEvents [][]*Event
	keyHolds     [][]Hold
)

func applyActions(state *BucketState, actions []Action) bool {
	for _, action := range actions {
		value, failure := &state[action.key%bucketSize], uint8(0)
		switch action.kind {
		case operationGet, operationCheck:
			if *value != action.value {
				failure = uint8(codeConditionFailed)
			}
		case operationPut, operationDelete:
			*value = action.value
		default:
			if !value.isPresent {
				*value = Value{length: 8, isPresent: true}
			}
			operation := action.operation
			sum := value.head + operation.delta
			if action.kind == operationIncrement && value.length != 8 {
				failure = uint8(codeInvalidArgument)
			} else if value.length < 8 || (sum < value.head) != (operation.delta < 0) || sum < operation.minimum || sum > operation.maximum || action.value.isPresent && action.value.head != sum {
				failure = uint8(codeConditionFailed)
			}
			value.head = sum
		}
		if failure != action.failure {
			return false
		}
	}
	return true
}

func addEvents(branch *Branch, actions []Action, start, end int64, isCommit bool) {
	events := map[int32]*Event{}
	for _, action := range actions {
		bucket := action.key / bucketSize
		event := events[bucket]
		if event == nil {
			event = &Event{start: start, end: end, branch: branch, hash: rand.Uint64()}
			events[bucket], bucketEvents[bucket] = event, append(bucketEvents[bucket], event)
		}
		event.actions = append(event.actions, action)
		event.keyMask |= 1 << (action.key % bucketSize)
		event.isWrite = event.isWrite || isCommit && isWriteKind(action.kind)
	}
}

// appendActions converts operations, whose results may be nil. Reads that hold no lock become separate events if call is set.
func appendActions(branch *Branch, actions []Action, lockedKeys map[int32]bool, operations []Operation, results []Result, call *Call, releaseTime int64) []Action {
	addHold := func(key int32, mode LockMode) {
		if call != nil {
			keyHolds[key] = append(keyHolds[key], Hold{call.sendTime, call.receiveTime, releaseTime, mode, branch})
		}
	}
	for index := range operations {
		operation := &operations[index]
		addRead := func(key int32, value Value) {
			action := Action{operation: operation, key: key, kind: operationGet, value: value}
			if !operation.readCommitted || lockedKeys[key] {
				if actions = append(actions, action); operation.forUpdate {
					addHold(key, lockExclusive)
				} else if !operation.readCommitted {
					addHold(key, lockShared)
				}
			} else if call != nil {
				addEvents(branch, []Action{action}, call.sendTime, call.receiveTime, false)
				addHold(key, lockObserver)
			}
		}
		switch {
		case operation.kind == operationScan && results != nil:
			rows := results[index].rows
			for key := results[index].startKey; key < results[index].endKey; key++ {
				var value Value
				if len(rows) > 0 && rows[0].key == key {
					value, rows = rows[0].value, rows[1:]
				}
				addRead(key, value)
			}
		case operation.kind == operationGet && results != nil:
			addRead(operation.key, results[index].value)
		case operation.kind != operationGet && operation.kind != operationScan:
			action := Action{operation: operation, key: operation.key, kind: operation.kind, value: operation.value}
			if operation.kind == operationAdd && results != nil {
				action.value = results[index].value
			}
			actions = append(actions, action)
			addHold(operation.key, map[OperationKind]LockMode{operationCheck: lockShared, operationIncrement: lockEscrow, operationPut: lockWrite, operationDelete: lockWrite, operationAdd: lockWrite}[operation.kind])
		}
		if operation.kind != operationScan && !operation.readCommitted {
			lockedKeys[operation.key] = true
		}
	}
	return actions
}

func collectEvents(branch *Branch, summary Summary) {
	isRequest := func(call *Call) bool { return call.kind == callExecute || call.kind == callRead }
	// The owner's chain of tokens certainly held its locks until this time.
	releaseTime := int64(0)
	for _, call := range branch.calls {
		if call.isSuccess() && (call.kind == callExecute && call.isOwner || call.kind == callPrepare && call.isOwner && call.state == statePrepared) {
			releaseTime = max(releaseTime, min(call.sendTime, summary.decisionSend))
		}
	}
	if summary.preparedReceive != never {
		releaseTime = summary.decisionSend
	}
	var actions []Action
	lockedKeys := map[int32]bool{}
	for stepIndex, step := range branch.steps {
		var chosen *Call
		for _, call := range branch.calls {
			if isRequest(call) && call.stepIndex == stepIndex && call.isSuccess() && call.results != nil && (call.isOwner || chosen == nil) {
				chosen = call
			}
		}
		for _, call := range branch.calls {
			if isRequest(call) && call.stepIndex == stepIndex && (call.code == codeConditionFailed || call.code == codeInvalidArgument) {
				if call.operationIndex < 0 {
					reportAnomaly("NoOperationIndex", "%v", call)
					continue
				}
				copied := map[int32]bool{}
				failed := appendActions(branch, slices.Clone(actions), copied, step.operations[:call.operationIndex+1], nil, nil, 0)
				if kind := step.operations[call.operationIndex].kind; kind != operationCheck && kind != operationAdd && kind != operationIncrement {
					reportAnomaly("WrongOperationIndex", "%v\n  %s", call, branch.describe())
					continue
				}
				failed[len(failed)-1].failure = uint8(call.code)
				addEvents(branch, failed, call.sendTime, call.receiveTime, false)
			}
		}
		if chosen == nil {
			actions = appendActions(branch, actions, lockedKeys, step.operations, nil, nil, 0)
			continue
		}
		actions = appendActions(branch, actions, lockedKeys, step.operations, chosen.results, chosen, releaseTime)
		if step.completion != completionCommit {
			addEvents(branch, actions, chosen.sendTime, chosen.receiveTime, false)
		}
	}
	if summary.outcome == stateCommitted {
		tallies["branches committed"]++
		addEvents(branch, actions, min(summary.commitSend, summary.outcomeReceive), summary.outcomeReceive, true)
	} else if summary.outcome == stateRolledBack && summary.preparedReceive != never {
		addEvents(branch, actions, min(summary.rollbackSend, summary.outcomeReceive), summary.outcomeReceive, false)
	} else if summary.outcome == stateReadOnly {
		addEvents(branch, actions, min(getFirstSend(branch, func(call *Call) bool { return call.kind == callPrepare }), summary.outcomeReceive), summary.outcomeReceive, false)
	}
}

func checkHolds(key int, holds []Hold) {
	conflicts := func(holder, other LockMode) bool {
		if holder == lockObserver || other == lockObserver {
			return holder == lockWrite || holder == lockEscrow
		}
		return holder != other || holder == lockExclusive || holder == lockWrite
	}
	slices.SortFunc(holds, func(left, right Hold) int { return cmp.Compare(left.grantTime, right.grantTime) })
	var held []Hold
	for _, hold := range holds {
		held = slices.DeleteFunc(held, func(other Hold) bool { return other.releaseTime <= hold.grantTime })
		for _, other := range held {
			if other.branch != hold.branch && conflicts(other.mode, hold.mode) && (other.grantTime < hold.sendTime || hold.mode != lockObserver && hold.releaseTime > hold.grantTime) {
				reportAnomaly(fmt.Sprintf("LockConflictMissed-%d-%d", other.mode, hold.mode), "key %d\n  %s\n  %s", key, other.branch.describe(), hold.branch.describe())
			}
		}
		if hold.releaseTime > hold.grantTime && hold.mode != lockObserver {
			held = append(held, hold)
		}
	}
}

type Search struct {
	head              Event
	visited           map[uint64]bool
	budget, bestDepth int
	bestState         BucketState
	bestCandidates    []*Event
}

func unlinkEvent(event *Event) { event.previous.next, event.next.previous = event.next, event.previous }
func relinkEvent(event *Event) { event.previous.next, event.next.previous = event, event }

func (search *Search) findOrder(state BucketState, hash uint64, depth int) bool {
	var removed, candidates []*Event
	for isChanged := true; isChanged; {
		isChanged, candidates = false, candidates[:0]
		earliestEnd := never
		for event := search.head.next; event != &search.head && event.start <= earliestEnd; event = event.next {
			if copied := state; !event.isWrite && applyActions(&copied, event.actions) {
				unlinkEvent(event)
				removed, hash, depth = append(removed, event), hash^event.hash, depth+1
			} else {
				candidates, earliestEnd = append(candidates, event), min(earliestEnd, event.end)
			}
		}
	}
	if len(candidates) == 0 {
		return true
	}
	stateHash := hash
	for _, value := range state {
		stateHash = (stateHash^uint64(value.head)^uint64(value.length)<<40^uint64(value.tail))*0x9e3779b97f4a7c15 + stateHash>>29
		if value.isPresent {
			stateHash++
		}
	}
	if search.budget--; !search.visited[stateHash] && search.budget > 0 {
		search.visited[stateHash] = true
		slices.SortFunc(candidates, func(left, right *Event) int { return cmp.Compare(left.end, right.end) })
		if depth > search.bestDepth {
			search.bestDepth, search.bestState, search.bestCandidates = depth, state, candidates
		}
		// Events that share no key with the earliest one, even transitively, can be ordered after it.
		keyMask := candidates[0].keyMask
		for previous := uint16(0); previous != keyMask; {
			previous = keyMask
			for _, event := range candidates {
				if event.keyMask&keyMask != 0 {
					keyMask |= event.keyMask
				}
			}
		}
		for _, event := range candidates {
			if copied := state; event.isWrite && event.keyMask&keyMask != 0 && applyActions(&copied, event.actions) {
				unlinkEvent(event)
				if search.findOrder(copied, hash^event.hash, depth+1) {
					return true
				}
				relinkEvent(event)
			}
		}
	}
	for _, event := range slices.Backward(removed) {
		relinkEvent(event)
	}
	return false
}

func checkBucket(bucket int, events []*Event) {
	slices.SortFunc(events, func(left, right *Event) int { return cmp.Compare(left.start, right.start) })
	search := &Search{visited: map[uint64]bool{}, budget: len(events) + 3_000_000, bestDepth: -1}
	last := &search.head
	for _, event := range events {
		last.next, event.previous, last = event, last, event
	}
	last.next, search.head.previous = &search.head, last
	if search.findOrder(BucketState{}, 0, 0) {
		return
	}
	blocked := search.bestCandidates[0]
	text := fmt.Sprintf("bucket %d (first key %d), event %d of %d, state %v", bucket, bucket*bucketSize, search.bestDepth, len(events), search.bestState)
	for _, event := range search.bestCandidates[:min(3, len(search.bestCandidates))] {
		text += fmt.Sprintf("\n  pending %s..%s write=%t %s", formatTime(event.start), formatTime(event.end), event.isWrite, event.branch.describe())
	}
	recent := slices.DeleteFunc(slices.Clone(events), func(event *Event) bool {
		return !event.isWrite || event.start > blocked.end || event.keyMask&blocked.keyMask == 0
	})
	for _, event := range recent[max(len(recent)-4, 0):] {
		text += "\n  earlier " + event.branch.describe()
	}
	if search.budget <= 0 {
		reportAnomaly("SearchBudgetExhausted", "%s", text)
	} else {
		reportAnomaly("NotLinearizable", "%s", text)
	}
}

func checkHistory() {
	bucketEvents, keyHolds = make([][]*Event, *bucketCount), make([][]Hold, len(keys))
	slices.SortFunc(history.sweeps, func(left, right *Sweep) int { return cmp.Compare(left.sendTime, right.sendTime) })
	summaries := map[*Branch]Summary{}
	for _, branch := range history.branches {
		summary := checkBranch(branch)
		if branch.xid != nil {
			summaries[branch] = summary
			checkSweeps(branch, summary)
		}
		tallies["requests"] += len(branch.calls)
		collectEvents(branch, summary)
	}
	for _, branch := range history.branches {
		checkBlockingXid(branch, summaries)
	}
	var group sync.WaitGroup
	for offset := range 3 {
		group.Go(func() {
			for bucket := offset; bucket < *bucketCount; bucket += 3 {
				checkBucket(bucket, bucketEvents[bucket])
				for key := bucket * bucketSize; key < (bucket+1)*bucketSize; key++ {
					checkHolds(key, keyHolds[key])
				}
			}
		})
	}
	group.Wait()
}
