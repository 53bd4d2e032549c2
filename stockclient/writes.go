package stockclient

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/tikv/client-go/v2/tikvrpc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/peer"
)

// rawkv sends a write again whenever a call fails, and the second copy can undo a later write. A
// node cannot always tell it from a new call. But an error inside a reply is final. So the guard
// lets no call fail whose write may have reached a node, and makes up such a reply in its place.
//
// The client also has a timer of its own, which the guard cannot see. So the guard gives up first.
// If the process was paused, both give up at once and the reply may come too late. The guard
// therefore also refuses the next write of the same content, however much later that comes.
//
// A write whose outcome is unknown may still be on its way, and arrive after its caller has
// repeated it. So that repeat gets the retry mark, after which the nodes refuse the late one. On a
// stream the guard cannot see that a caller has given up. So a write waits briefly for the answers
// to equal ones, and treats those that get none like lost ones, until they do. To mark it at once
// would fail callers that merely write the same at the same time.
//
// The client closes its connections to a node that answers any request with StoreNotMatch, and then
// waits for no replies on them. Their writes are treated like those of a paused process.
//
// The client takes a reply that is made up for a sign of life, and would never leave a leader
// whose disk hangs. So after a long wait, the guard turns the next write to that replica away
// unsent, with NotLeader. The client then asks the other replicas.
//
// See journal/bugs/raw-swap.md and late-first-try.md.

var errNoAnswer = errors.New("a storage node has not answered this write, or the last one like it")

func outcomeUnknown(why error) string {
	return fmt.Sprintf("the outcome is unknown: %v: "+
		"the write may have taken effect, or may yet do so, even after a read", why)
}

// answerTimeout leaves 10 s of client-go's 30 s for the wait in its queue, before a write is sent.
const answerTimeout = 20 * time.Second

// equalTimeout is the age up to which a write is waited for by an equal one. That wait holds up all
// requests to the node, so it is short, yet many times what a write takes. It was not tuned.
const equalTimeout = 250 * time.Millisecond

// lostFor is how long a write that was given up is taken to be on its way.
const lostFor = 15 * time.Minute

type (
	batchedRequest = tikvpb.BatchCommandsRequest_Request
	batchedReply   = tikvpb.BatchCommandsResponse_Response
)

// rawWrite is a request that must not be sent twice.
type rawWrite struct {
	request interface{ GetContext() *kvrpcpb.Context }
}

// writeIn has no request if the one in the batch is no raw write.
func writeIn(one *batchedRequest) rawWrite {
	switch c := one.Cmd.(type) {
	case *tikvpb.BatchCommandsRequest_Request_RawPut:
		return rawWrite{c.RawPut}
	case *tikvpb.BatchCommandsRequest_Request_RawDelete:
		return rawWrite{c.RawDelete}
	case *tikvpb.BatchCommandsRequest_Request_RawBatchPut:
		return rawWrite{c.RawBatchPut}
	case *tikvpb.BatchCommandsRequest_Request_RawBatchDelete:
		return rawWrite{c.RawBatchDelete}
	case *tikvpb.BatchCommandsRequest_Request_RawDeleteRange:
		return rawWrite{c.RawDeleteRange}
	}
	return rawWrite{}
}

// replyWith returns a reply of the write's kind, with a final error or else a region error.
func (w rawWrite) replyWith(failure string, refusal *errorpb.Error) *batchedReply {
	reply := new(batchedReply)
	switch w.request.(type) {
	case *kvrpcpb.RawPutRequest:
		reply.Cmd = &tikvpb.BatchCommandsResponse_Response_RawPut{
			RawPut: &kvrpcpb.RawPutResponse{Error: failure, RegionError: refusal}}
	case *kvrpcpb.RawDeleteRequest:
		reply.Cmd = &tikvpb.BatchCommandsResponse_Response_RawDelete{
			RawDelete: &kvrpcpb.RawDeleteResponse{Error: failure, RegionError: refusal}}
	case *kvrpcpb.RawBatchPutRequest:
		reply.Cmd = &tikvpb.BatchCommandsResponse_Response_RawBatchPut{
			RawBatchPut: &kvrpcpb.RawBatchPutResponse{Error: failure, RegionError: refusal}}
	case *kvrpcpb.RawBatchDeleteRequest:
		reply.Cmd = &tikvpb.BatchCommandsResponse_Response_RawBatchDelete{
			RawBatchDelete: &kvrpcpb.RawBatchDeleteResponse{Error: failure, RegionError: refusal}}
	case *kvrpcpb.RawDeleteRangeRequest:
		reply.Cmd = &tikvpb.BatchCommandsResponse_Response_RawDeleteRange{
			RawDeleteRange: &kvrpcpb.RawDeleteRangeResponse{Error: failure, RegionError: refusal}}
	}
	return reply
}

var seed = maphash.MakeSeed()

// fingerprints has one for each key of a batch, since the client may divide that anew.
func (w rawWrite) fingerprints() (all []uint64) {
	add := func(kind string, key, value []byte) {
		all = append(all, maphash.Comparable(seed, [3]string{kind, string(key), string(value)}))
	}
	switch r := w.request.(type) {
	case *kvrpcpb.RawCASRequest:
		add("swap from "+string(r.PreviousValue), r.Key, r.Value)
	case *kvrpcpb.RawPutRequest:
		add("put", r.Key, r.Value)
	case *kvrpcpb.RawDeleteRequest:
		add("delete", r.Key, nil)
	case *kvrpcpb.RawBatchPutRequest:
		for _, pair := range r.Pairs {
			add("batch put", pair.Key, pair.Value)
		}
	case *kvrpcpb.RawBatchDeleteRequest:
		for _, key := range r.Keys {
			add("batch delete", key, nil)
		}
	case *kvrpcpb.RawDeleteRangeRequest:
		add("delete range", r.StartKey, nil)
	}
	return all
}

// rawWrites is what the guard knows of one client's writes, on all its streams.
type rawWrites struct {
	mu sync.Mutex
	// unanswered has a *try for each write that awaits its reply, oldest first.
	unanswered list.List
	// onTheWay has those of them that have been sent and not given up, by their fingerprints.
	// A slow one is no longer listed under a fingerprint that a leader has seen with the mark.
	onTheWay map[uint64][]*try
	// overdue has the fingerprints of writes that the client may have given up on by itself.
	overdue map[uint64]bool
	// lost has the fingerprints of writes that may still arrive, and when each was given up.
	lost map[uint64]time.Time
	// sweptAt is when lost was last cleared of old ones.
	sweptAt time.Time
	// silent has the IDs of replicas that have left a write unanswered for answerTimeout.
	silent map[uint64]bool
}

func newRawWrites() *rawWrites {
	return &rawWrites{
		overdue: map[uint64]bool{}, lost: map[uint64]time.Time{}, silent: map[uint64]bool{},
		onTheWay: map[uint64][]*try{},
	}
}

// routeOf returns nil for a request that is no raw write.
func routeOf(request any) *kvrpcpb.Context {
	switch request.(type) {
	case *kvrpcpb.RawCASRequest, *kvrpcpb.RawPutRequest, *kvrpcpb.RawDeleteRequest,
		*kvrpcpb.RawBatchPutRequest, *kvrpcpb.RawBatchDeleteRequest, *kvrpcpb.RawDeleteRangeRequest:
		return request.(interface{ GetContext() *kvrpcpb.Context }).GetContext()
	}
	return nil
}

// noteSilence is for a write that has had no answer in time. The caller holds the lock.
func (w *rawWrites) noteSilence(request any) {
	if replica := routeOf(request).GetPeer(); replica != nil {
		w.silent[replica.Id] = true
	}
}

// turnAway returns the region error for a write to a silent replica, and otherwise nil. It does so
// once, since the replica may be well and still lead. The caller holds the lock.
func (w *rawWrites) turnAway(request any) *errorpb.Error {
	route := routeOf(request)
	if !w.silent[route.GetPeer().GetId()] {
		return nil
	}
	delete(w.silent, route.GetPeer().GetId())
	return &errorpb.Error{NotLeader: &errorpb.NotLeader{RegionId: route.GetRegionId()}}
}

// try is a write on a stream.
type try struct {
	rawWrite
	stream *writeStream
	id     uint64
	sentAt time.Time
	// isAnswered says that the guard has made up its reply.
	isAnswered bool
	// isRepeat says that the guard has marked it.
	isRepeat bool
	// isSlow says that an equal write has waited for it in vain.
	isSlow bool
	// ended is closed when it is answered or given up. It is nil before it is sent, and after that.
	ended chan struct{}
}

func isSlow(t *try) bool { return t.isSlow }

// guardCall is for a swap, and for every write of a client that is set to use no streams.
func (w *rawWrites) guardCall(
	ctx context.Context, method string, request, reply any, conn *grpc.ClientConn,
	invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	var write rawWrite
	write.request, _ = request.(interface{ GetContext() *kvrpcpb.Context })
	w.mu.Lock()
	refusal := w.turnAway(request)
	isRepeat := w.markRepeat(write)
	w.mu.Unlock()
	if refusal != nil && fillReply(reply, "", refusal) {
		return nil
	}
	var reached peer.Peer // It stays empty if the call had no connection.
	// The options that were passed are the connection's own, which all its calls share.
	options = append(slices.Clip(options), grpc.Peer(&reached))
	began := time.Now()
	err := invoke(ctx, method, request, reply, conn, options...)
	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil && isRepeat {
		w.noteReplyToRepeat(write, reply)
	}
	if err == nil || reached.Addr == nil {
		return err
	}
	w.noteLost(write)
	if ctx.Err() == context.Canceled || !fillReply(reply, outcomeUnknown(err), nil) {
		return err
	}
	if time.Since(began) >= answerTimeout {
		w.noteSilence(request)
	}
	return nil
}

// fillReply is like replyWith, for a call. It says whether the reply is that of a raw write.
func fillReply(reply any, failure string, refusal *errorpb.Error) bool {
	switch r := reply.(type) {
	case *kvrpcpb.RawCASResponse:
		*r = kvrpcpb.RawCASResponse{Error: failure, RegionError: refusal}
	case *kvrpcpb.RawPutResponse:
		*r = kvrpcpb.RawPutResponse{Error: failure, RegionError: refusal}
	case *kvrpcpb.RawDeleteResponse:
		*r = kvrpcpb.RawDeleteResponse{Error: failure, RegionError: refusal}
	case *kvrpcpb.RawBatchPutResponse:
		*r = kvrpcpb.RawBatchPutResponse{Error: failure, RegionError: refusal}
	case *kvrpcpb.RawBatchDeleteResponse:
		*r = kvrpcpb.RawBatchDeleteResponse{Error: failure, RegionError: refusal}
	case *kvrpcpb.RawDeleteRangeResponse:
		*r = kvrpcpb.RawDeleteRangeResponse{Error: failure, RegionError: refusal}
	default:
		return false
	}
	return true
}

func (w *rawWrites) guardStream(
	ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string,
	open grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	stream, err := open(ctx, desc, conn, method, options...)
	if err != nil || method != "/tikvpb.Tikv/BatchCommands" {
		return stream, err
	}
	return &writeStream{
		ClientStream: stream,
		writes:       w,
		conn:         conn,
		tries:        map[uint64]*list.Element{},
		wake:         make(chan struct{}, 1),
	}, nil
}

// noteOverdue gives up on the writes that have waited too long. The caller holds the lock.
func (w *rawWrites) noteOverdue() {
	for e := w.unanswered.Front(); e != nil; e = w.unanswered.Front() {
		t := e.Value.(*try)
		if time.Since(t.sentAt) < answerTimeout {
			return
		}
		w.expectCopy(t.rawWrite)
		w.noteSilence(t.request)
		t.stream.answerUnknown(t, errNoAnswer)
		t.stream.forget(t.id)
	}
}

// expectCopy is for a write that the client may send again by itself. The caller holds the lock.
func (w *rawWrites) expectCopy(write rawWrite) {
	for _, f := range write.fingerprints() {
		w.overdue[f] = true
	}
}

// takeOverdue says whether a write may be a copy of an overdue one. It says so once, so that the
// caller's own next try is sent. The caller holds the lock.
func (w *rawWrites) takeOverdue(write rawWrite) (found bool) {
	if len(w.overdue) == 0 {
		return false
	}
	for _, f := range write.fingerprints() {
		found = found || w.overdue[f]
		delete(w.overdue, f)
	}
	return found
}

// noteLost is for a write that may still arrive. The caller holds the lock.
func (w *rawWrites) noteLost(write rawWrite) {
	for _, f := range write.fingerprints() {
		w.lost[f] = time.Now()
	}
}

// markRepeat marks a write if it is like a lost one, or like a slow one that is still on the way,
// and says so. The caller holds the lock.
func (w *rawWrites) markRepeat(write rawWrite) bool {
	if time.Since(w.sweptAt) > time.Minute {
		w.sweptAt = time.Now()
		isOld := func(_ uint64, at time.Time) bool { return time.Since(at) > lostFor }
		maps.DeleteFunc(w.lost, isOld)
	}
	mayArrive := func(f uint64) bool {
		return !w.lost[f].IsZero() || slices.ContainsFunc(w.onTheWay[f], isSlow)
	}
	route := routeOf(write.request)
	if route == nil || !slices.ContainsFunc(write.fingerprints(), mayArrive) {
		return false
	}
	route.IsRetryRequest = true
	return true
}

// noteReplyToRepeat ends the marking once a leader has seen the mark. It does so after an error
// too, since a leader that has refused the mark would refuse it again, and expects the first try
// all the same. The caller holds the lock.
func (w *rawWrites) noteReplyToRepeat(write rawWrite, reply any) {
	if regionErrorOf(reply) != nil {
		return
	}
	for _, f := range write.fingerprints() {
		delete(w.lost, f)
		w.dropFromTheWay(f, isSlow)
	}
}

// noteSent puts a write in onTheWay. The caller holds the lock.
func (w *rawWrites) noteSent(t *try) {
	t.ended = make(chan struct{})
	for _, f := range t.fingerprints() {
		w.onTheWay[f] = append(w.onTheWay[f], t)
	}
}

// noteEnded takes a write out of onTheWay, if it is there. The caller holds the lock.
func (w *rawWrites) noteEnded(t *try) {
	if t.ended == nil {
		return
	}
	close(t.ended)
	t.ended = nil
	for _, f := range t.fingerprints() {
		w.dropFromTheWay(f, func(u *try) bool { return u == t })
	}
}

// dropFromTheWay takes some writes out of one entry of onTheWay. The caller holds the lock.
func (w *rawWrites) dropFromTheWay(fingerprint uint64, isDropped func(*try) bool) {
	w.onTheWay[fingerprint] = slices.DeleteFunc(w.onTheWay[fingerprint], isDropped)
	if len(w.onTheWay[fingerprint]) == 0 {
		delete(w.onTheWay, fingerprint)
	}
}

// awaitEqual returns once each write on the way that is like one in a batch has been answered, or
// is noted as slow. The caller holds the lock, which is released during the wait.
func (w *rawWrites) awaitEqual(batch []*batchedRequest) {
	var equal []*try
	for _, one := range batch {
		for _, f := range writeIn(one).fingerprints() {
			equal = append(equal, w.onTheWay[f]...)
		}
	}
	for _, t := range equal {
		ended := t.ended
		if ended == nil || t.isSlow {
			continue
		}
		w.mu.Unlock()
		select {
		case <-ended:
		case <-time.After(equalTimeout - time.Since(t.sentAt)):
		}
		w.mu.Lock()
		t.isSlow = t.ended != nil
	}
}

// writeStream is a stream of batches that gives every write on it a reply, even if it breaks.
type writeStream struct {
	grpc.ClientStream
	writes *rawWrites
	conn   *grpc.ClientConn
	// wake tells RecvMsg that there is a reply in madeUp, or a first write to time.
	wake chan struct{}
	// receiving gets the result of the node's next message. It is nil if none is being read.
	receiving chan received

	// The rest is guarded by the lock of writes. tries has this stream's part of unanswered, by ID.
	tries  map[uint64]*list.Element
	madeUp tikvpb.BatchCommandsResponse
	// handedOver lists the last replies. They have reached their callers by the next RecvMsg.
	handedOver []uint64
	broken     error
}

type received struct {
	batch *tikvpb.BatchCommandsResponse
	err   error
}

func (s *writeStream) wakeReceiver() {
	select {
	case s.wake <- struct{}{}:
	default: // It has been woken already.
	}
}

func (s *writeStream) answerUnknown(t *try, why error) {
	if !t.isAnswered {
		s.writes.noteLost(t.rawWrite)
		s.answer(t, outcomeUnknown(why), nil)
	}
}

func (s *writeStream) answer(t *try, failure string, refusal *errorpb.Error) {
	t.isAnswered = true
	s.madeUp.RequestIds = append(s.madeUp.RequestIds, t.id)
	s.madeUp.Responses = append(s.madeUp.Responses, t.replyWith(failure, refusal))
	s.wakeReceiver()
}

func (s *writeStream) forget(id uint64) {
	if e := s.tries[id]; e != nil {
		s.writes.noteEnded(s.writes.unanswered.Remove(e).(*try))
		delete(s.tries, id)
	}
}

func (s *writeStream) SendMsg(message any) error {
	batch := message.(*tikvpb.BatchCommandsRequest)
	requests := make([]*batchedRequest, len(batch.Requests))
	for i, one := range batch.Requests {
		decoded, err := decode(one)
		if err != nil {
			return err
		}
		requests[i] = decoded
	}
	admitted, hasWrites, err := s.admit(batch, requests)
	if err != nil || len(admitted.Requests) == 0 {
		return err
	}
	err = s.ClientStream.SendMsg(admitted)
	if hasWrites {
		return nil // An error has ended the stream, so RecvMsg deals with all its requests.
	}
	return err
}

// admit notes the writes of a batch, and returns what is to be sent of it.
func (s *writeStream) admit(
	batch *tikvpb.BatchCommandsRequest, decoded []*batchedRequest,
) (admitted *tikvpb.BatchCommandsRequest, hasWrites bool, _ error) {
	s.writes.mu.Lock()
	defer s.writes.mu.Unlock()
	s.writes.awaitEqual(decoded)
	if s.broken != nil {
		return nil, false, s.broken // Nothing has been sent, so the client may try again.
	}
	s.writes.noteOverdue()
	admitted = new(tikvpb.BatchCommandsRequest)
	for i, id := range batch.RequestIds {
		request := batch.Requests[i]
		if write := writeIn(decoded[i]); write.request != nil {
			hasWrites = true
			t := &try{rawWrite: write, stream: s, id: id, sentAt: time.Now()}
			s.tries[id] = s.writes.unanswered.PushBack(t)
			if len(s.tries) == 1 {
				s.wakeReceiver()
			}
			if s.writes.takeOverdue(t.rawWrite) {
				s.answerUnknown(t, errNoAnswer)
				continue
			}
			if refusal := s.writes.turnAway(write.request); refusal != nil {
				s.answer(t, "", refusal)
				continue
			}
			if s.writes.markRepeat(write) {
				t.isRepeat = true
				request = decoded[i]
			}
			s.writes.noteSent(t)
		}
		admitted.RequestIds = append(admitted.RequestIds, id)
		admitted.Requests = append(admitted.Requests, request)
	}
	return admitted, hasWrites, nil
}

// RecvMsg returns the node's next message, or replies that the guard has made up. If the stream has
// broken, its error comes after the replies to all its writes.
func (s *writeStream) RecvMsg(message any) error {
	into := message.(*tikvpb.BatchCommandsResponse)
	for {
		isWaiting, err := s.takeMadeUp(into)
		if len(into.RequestIds) > 0 || err != nil {
			return err
		}
		if s.receiving == nil {
			s.receiving = make(chan received, 1)
			go func(to chan<- received) {
				batch := new(tikvpb.BatchCommandsResponse)
				err := s.ClientStream.RecvMsg(batch)
				to <- received{batch, err}
			}(s.receiving)
		}
		var tick <-chan time.Time
		if isWaiting {
			tick = time.After(answerTimeout / 40)
		}
		select {
		case got := <-s.receiving:
			s.receiving = nil
			s.noteReceived(got)
			if got.err == nil {
				*into = *got.batch
				return nil
			}
		case <-s.wake: // The next round takes the replies.
		case <-tick: // The next round looks for overdue writes.
		}
	}
}

// takeMadeUp also says whether any write awaits its reply.
func (s *writeStream) takeMadeUp(into *tikvpb.BatchCommandsResponse) (isWaiting bool, _ error) {
	s.writes.mu.Lock()
	defer s.writes.mu.Unlock()
	s.writes.noteOverdue()
	for _, id := range s.handedOver {
		s.forget(id)
	}
	*into = s.madeUp
	s.madeUp = tikvpb.BatchCommandsResponse{}
	s.handedOver = into.RequestIds
	if len(into.RequestIds) > 0 {
		return false, nil
	}
	return len(s.tries) > 0, s.broken
}

func (s *writeStream) noteReceived(got received) {
	s.writes.mu.Lock()
	defer s.writes.mu.Unlock()
	s.writes.noteOverdue()
	if got.err != nil {
		s.broken = got.err
		isClosedByClient := s.conn != nil && s.conn.GetState() == connectivity.Shutdown
		for _, e := range s.tries {
			t := e.Value.(*try)
			if isClosedByClient {
				s.writes.expectCopy(t.rawWrite)
			}
			s.answerUnknown(t, got.err)
		}
		return
	}
	s.handedOver = got.batch.RequestIds
	for i, id := range s.handedOver[:min(len(s.handedOver), len(got.batch.Responses))] {
		e := s.tries[id]
		if e == nil {
			continue
		}
		t := e.Value.(*try)
		s.writes.noteEnded(t)
		if !t.isRepeat {
			continue
		}
		var reply any
		if decoded, err := tikvrpc.FromBatchCommandsResponse(got.batch.Responses[i]); err == nil {
			reply = decoded.Resp
		}
		s.writes.noteReplyToRepeat(t.rawWrite, reply)
	}
}
