package main

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"recordcheck/pb"
)

const responseTimeout = 2500 * time.Millisecond

// Stream is one Multiplex stream on its own connection.
type Stream struct {
	member                int
	connection            *grpc.ClientConn
	multiplex             pb.ResourceManager_MultiplexClient
	sendQueue             chan *pb.MultiplexRequest
	closed                chan struct{}
	mutex                 sync.Mutex
	pending               map[uint64]func(*pb.MultiplexResponse)
	requestCount          uint64
	incarnation           atomic.Uint64
	isClosed, isAbandoned atomic.Bool
}

var (
	pointMutex  sync.Mutex
	latestPoint *pb.HistoryPoint
	allStreams  sync.Map
)

func getKnownPoint() *pb.HistoryPoint {
	pointMutex.Lock()
	defer pointMutex.Unlock()
	if *omitKnownPoint {
		return nil
	}
	return latestPoint
}

func updateKnownPoint(storeID []byte, incarnation, position uint64) {
	pointMutex.Lock()
	defer pointMutex.Unlock()
	if latestPoint != nil && storeID == nil {
		storeID = latestPoint.StoreId
	}
	if latestPoint == nil || position > latestPoint.SyncedPosition {
		latestPoint = &pb.HistoryPoint{StoreId: storeID, Incarnation: incarnation, SyncedPosition: position}
	}
}

func createConnection(address string) *grpc.ClientConn {
	connection, err := grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(),
		grpc.WithInitialWindowSize(8<<20), grpc.WithInitialConnWindowSize(16<<20), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(80<<20)))
	requireSuccess(err)
	return connection
}

// openStream returns nil unless the member answers GetStoreInfo within timeout.
func openStream(member int, timeout time.Duration, session *pb.Session) *Stream {
	connection := createConnection(members[member].address)
	timer := time.AfterFunc(timeout, func() { connection.Close() })
	defer timer.Stop()
	multiplex, err := pb.NewResourceManagerClient(connection).Multiplex(context.Background())
	if err != nil {
		connection.Close()
		return nil
	}
	stream := &Stream{member: member, connection: connection, multiplex: multiplex, pending: map[uint64]func(*pb.MultiplexResponse){}, sendQueue: make(chan *pb.MultiplexRequest, 1<<14), closed: make(chan struct{})}
	allStreams.Store(stream, true)
	go stream.receiveResponses()
	go func() {
		for {
			select {
			case request := <-stream.sendQueue:
				multiplex.Send(request)
			case <-stream.closed:
				return
			}
		}
	}()
	responses := make(chan *pb.MultiplexResponse, 1)
	stream.sendRequest(&pb.MultiplexRequest{Request: &pb.MultiplexRequest_GetStoreInfo{GetStoreInfo: &pb.GetStoreInfoRequest{KnownPoint: getKnownPoint(), SkipStaleMark: true, Session: session}}}, func(response *pb.MultiplexResponse) { responses <- response })
	response := <-responses
	if response.GetError().GetCode() == pb.ErrorCode_ERROR_CODE_STALE_STORE {
		reportAnomaly("KnownPointMissing", "member %d: %v", member, response)
	}
	point := response.GetGetStoreInfo().GetPoint()
	if point == nil {
		connection.Close()
		return nil
	}
	stream.incarnation.Store(point.Incarnation)
	updateKnownPoint(point.StoreId, point.Incarnation, point.SyncedPosition)
	return stream
}

func (stream *Stream) receiveResponses() {
	for {
		response, err := stream.multiplex.Recv()
		stream.mutex.Lock()
		if err != nil {
			stream.isClosed.Store(true)
			pending := stream.pending
			stream.pending = nil
			stream.mutex.Unlock()
			for _, callback := range pending {
				callback(nil)
			}
			close(stream.closed)
			stream.connection.Close()
			allStreams.Delete(stream)
			return
		}
		callback := stream.pending[response.RequestId]
		delete(stream.pending, response.RequestId)
		stream.mutex.Unlock()
		if callback == nil {
			reportAnomaly("UnexpectedResponse", "request_id %d is not pending: %v", response.RequestId, response)
			continue
		}
		if incarnation := stream.incarnation.Load(); incarnation != 0 {
			updateKnownPoint(nil, incarnation, response.SyncedPosition)
		}
		callback(response)
	}
}

// sendRequest calls callback once, with nil if the stream ends first.
func (stream *Stream) sendRequest(request *pb.MultiplexRequest, callback func(*pb.MultiplexResponse)) {
	stream.mutex.Lock()
	if stream.isClosed.Load() {
		stream.mutex.Unlock()
		callback(nil)
		return
	}
	stream.requestCount++
	numbered := &pb.MultiplexRequest{RequestId: stream.requestCount, Request: request.Request}
	stream.pending[numbered.RequestId] = callback
	stream.mutex.Unlock()
	stream.sendQueue <- numbered
}

// sendUnary makes the unary call that equals request, and converts its result.
func (stream *Stream) sendUnary(request *pb.MultiplexRequest, timeout time.Duration, callback func(*pb.MultiplexResponse)) {
	requestMessage := request.ProtoReflect()
	field := requestMessage.WhichOneof(requestMessage.Descriptor().Oneofs().Get(0))
	method := string(field.Message().Name())
	response := &pb.MultiplexResponse{}
	reply := response.ProtoReflect().Mutable(response.ProtoReflect().Descriptor().Fields().ByName(field.Name())).Message().Interface()
	timeoutContext, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	var trailer metadata.MD
	err := stream.connection.Invoke(timeoutContext, "/xalog.v1.ResourceManager/"+method[:len(method)-len("Request")], requestMessage.Get(field).Message().Interface(), reply, grpc.Trailer(&trailer))
	if err != nil {
		refusal := &pb.Error{}
		if encoded := trailer.Get("xalog-error-bin"); len(encoded) == 1 && proto.Unmarshal([]byte(encoded[0]), refusal) == nil {
			response.Response = &pb.MultiplexResponse_Error{Error: refusal}
		} else {
			response = nil
		}
	}
	callback(response)
}

var pool [6]struct {
	sync.Mutex
	stream *Stream
}

// getStream blocks until some member accepts a stream. An abandoned stream stays open, so its late responses are recorded.
func getStream() *Stream {
	entry := &pool[rand.IntN(len(pool))]
	entry.Lock()
	defer entry.Unlock()
	for entry.stream == nil || entry.stream.isClosed.Load() || entry.stream.isAbandoned.Load() {
		if previous := entry.stream; previous != nil {
			time.AfterFunc(12*time.Second, func() { previous.connection.Close() })
		}
		if entry.stream = openStream(rand.IntN(len(members)), 700*time.Millisecond, nil); entry.stream == nil {
			time.Sleep(5 * time.Millisecond)
		}
	}
	return entry.stream
}

// abandonStreams makes each later call of getStream search for the leader.
func abandonStreams() {
	allStreams.Range(func(stream, _ any) bool {
		stream.(*Stream).isAbandoned.Store(true)
		return true
	})
}

// sendCall records a copy of template in branch. It returns nil for an unanswered request and for NOT_LEADER.
func sendCall(stream *Stream, branch *Branch, template Call, request *pb.MultiplexRequest) (*Call, *pb.MultiplexResponse) {
	isUnary := stream == nil && rand.IntN(20) == 0 && !request.GetExecute().GetBindToStream()
	if stream == nil {
		stream = getStream()
	}
	call := &template
	call.member, call.receiveTime, call.operationIndex, call.sendTime = stream.member, never, -1, getTime()
	branch.mutex.Lock()
	branch.calls = append(branch.calls, call)
	branch.mutex.Unlock()
	responses := make(chan *pb.MultiplexResponse, 1)
	callback := func(response *pb.MultiplexResponse) {
		code := response.GetError().GetCode()
		if code == pb.ErrorCode_ERROR_CODE_UNAVAILABLE {
			response = nil
		}
		if response != nil {
			recordResponse(branch, call, request, response, getTime())
		}
		if code == pb.ErrorCode_ERROR_CODE_NOT_LEADER || code == pb.ErrorCode_ERROR_CODE_UNAVAILABLE {
			stream.isAbandoned.Store(true)
			response = nil
		}
		responses <- response
	}
	if isUnary {
		timeout := responseTimeout
		if rand.IntN(5) == 0 {
			timeout = time.Duration(rand.IntN(5000)) * time.Microsecond
		}
		stream.sendUnary(request, timeout, callback)
	} else {
		call.incarnation = stream.incarnation.Load()
		stream.sendRequest(request, callback)
	}
	timer := time.NewTimer(responseTimeout)
	defer timer.Stop()
	select {
	case response := <-responses:
		if response == nil {
			return nil, nil
		}
		return call, response
	case <-timer.C:
		stream.isAbandoned.Store(true)
		return nil, nil
	}
}
