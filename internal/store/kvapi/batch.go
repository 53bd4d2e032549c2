package kvapi

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/protolimit"
)

// maxInFlight bounds the requests of one stream that are running or waiting to be sent. At the
// bound the stream is not read, which holds back that client alone.
const maxInFlight = 1024

// These estimate the memory of a stream's channels, and of the goroutine that serves one request.
const (
	streamOverheadBytes  = 24 * maxInFlight
	requestOverheadBytes = 4 << 10
)

// sendTimeout ends the stream of a client that does not read its replies, since those count
// against the share that all clients have for large replies.
const sendTimeout = 20 * time.Second

type (
	batchRequest = tikvpb.BatchCommandsRequest_Request
	batchReply   = tikvpb.BatchCommandsResponse_Response
)

// batchStream runs a stream's requests side by side, so that a slow write holds up no other.
type batchStream struct {
	tikvpb.Tikv_BatchCommandsServer
	slots chan struct{}
	// finished has room for every slot, so a request never waits to put its reply there.
	finished chan finished
	// stalled runs while a message is being sent.
	stalled *time.Timer

	chargeMu     sync.Mutex
	requestBytes int
	replyBytes   int
	released     bool
}

type finished struct {
	id    uint64
	reply *batchReply
	// sent ends the request's context.
	sent context.CancelFunc
}

func (s *server) BatchCommands(stream tikvpb.Tikv_BatchCommandsServer) error {
	b := &batchStream{
		Tikv_BatchCommandsServer: stream,
		slots:                    make(chan struct{}, maxInFlight),
		finished:                 make(chan finished, maxInFlight),
		stalled:                  time.NewTimer(sendTimeout),
	}
	b.stalled.Stop()
	b.charge(streamOverheadBytes, 0)
	defer b.release()
	// Only the handler's return can interrupt a send, so another goroutine does those.
	ended := make(chan error, 1)
	go func() { ended <- b.run(s) }()
	select {
	case err := <-ended:
		return err
	case <-b.stalled.C:
		return status.Error(codes.ResourceExhausted, "this stream's replies are not being read")
	}
}

func (b *batchStream) run(s *server) error {
	ended := make(chan error, 1)
	go func() { ended <- b.receive(s) }()
	for {
		select {
		case first := <-b.finished:
			if err := b.send(first); err != nil {
				return err
			}
		case err := <-ended:
			if !errors.Is(err, io.EOF) {
				return err
			}
			for err = nil; err == nil && len(b.slots) > 0; {
				err = b.send(<-b.finished)
			}
			return err
		}
	}
}

func (b *batchStream) receive(s *server) error {
	ctx := b.Context()
	for {
		var batch tikvpb.BatchCommandsRequest
		omitted, err := port.RecvList(b, &batch)
		if err != nil {
			return err
		}
		if len(batch.RequestIds) != len(batch.Requests) {
			return status.Errorf(codes.InvalidArgument, "a batch has %d requests but %d IDs",
				len(batch.Requests), len(batch.RequestIds))
		}
		for i, request := range batch.Requests {
			select {
			case b.slots <- struct{}{}:
			case <-ctx.Done():
				return ctx.Err()
			}
			if len(omitted) == 0 || omitted[0].Index != i {
				go b.serve(s, batch.RequestIds[i], request)
				continue
			}
			reply := refuseOmitted(request, omitted[0])
			omitted = omitted[1:]
			b.charge(0, reply.Size())
			b.finished <- finished{batch.RequestIds[i], reply, func() {}}
		}
	}
}

// serve charges a request, and then its reply, to the caller's memory for as long as each is held.
func (b *batchStream) serve(s *server, id uint64, request *batchRequest) {
	ctx, sent := context.WithCancel(b.Context())
	requestBytes := requestOverheadBytes + request.Size() + protolimit.Excess(request)
	b.charge(requestBytes, 0)
	reply := s.serveBatched(ctx, request)
	b.charge(-requestBytes, reply.Size())
	b.finished <- finished{id, reply, sent}
}

// charge counts memory against the caller's limit, or returns it if the sizes are negative. It does
// nothing once the call has ended, because release has then returned everything.
func (b *batchStream) charge(requestBytes, replyBytes int) {
	b.chargeMu.Lock()
	defer b.chargeMu.Unlock()
	if !b.released {
		b.requestBytes += requestBytes
		b.replyBytes += replyBytes
		port.ChargeCall(b.Context(), requestBytes, replyBytes)
	}
}

func (b *batchStream) release() {
	b.chargeMu.Lock()
	defer b.chargeMu.Unlock()
	b.released = true
	port.ChargeCall(b.Context(), -b.requestBytes, -b.replyBytes)
}

// send sends a reply together with all others that are ready.
func (b *batchStream) send(next finished) error {
	var batch tikvpb.BatchCommandsResponse
	for {
		batch.RequestIds = append(batch.RequestIds, next.id)
		batch.Responses = append(batch.Responses, next.reply)
		defer next.sent()
		if len(b.finished) == 0 {
			break
		}
		next = <-b.finished
	}
	for _, reply := range batch.Responses {
		b.charge(0, -reply.Size()) // The port charges what is being sent.
	}
	b.stalled.Reset(sendTimeout)
	err := b.Send(&batch)
	b.stalled.Stop()
	for range batch.Responses {
		<-b.slots
	}
	return err
}

// serveBatched returns an empty reply where the call on its own would fail. The client then fails
// that request alone, and knows nothing of its outcome.
func (s *server) serveBatched(ctx context.Context, request *batchRequest) *batchReply {
	var reply batchReply
	var err error
	switch r := request.GetCmd().(type) {
	case *tikvpb.BatchCommandsRequest_Request_Get:
		c := new(tikvpb.BatchCommandsResponse_Response_Get)
		c.Get, err = s.KvGet(ctx, r.Get)
		reply.Cmd = c
	case *tikvpb.BatchCommandsRequest_Request_BatchGet:
		c := new(tikvpb.BatchCommandsResponse_Response_BatchGet)
		c.BatchGet, err = s.KvBatchGet(ctx, r.BatchGet)
		reply.Cmd = c
	case *tikvpb.BatchCommandsRequest_Request_Scan:
		c := new(tikvpb.BatchCommandsResponse_Response_Scan)
		c.Scan, err = s.KvScan(ctx, r.Scan)
		reply.Cmd = c
	case *tikvpb.BatchCommandsRequest_Request_ScanLock:
		c := new(tikvpb.BatchCommandsResponse_Response_ScanLock)
		c.ScanLock, err = s.KvScanLock(ctx, r.ScanLock)
		reply.Cmd = c
	case *tikvpb.BatchCommandsRequest_Request_Prewrite:
		c := new(tikvpb.BatchCommandsResponse_Response_Prewrite)
		c.Prewrite, err = s.KvPrewrite(ctx, r.Prewrite)
		reply.Cmd = c
	case *tikvpb.BatchCommandsRequest_Request_Commit:
		c := new(tikvpb.BatchCommandsResponse_Response_Commit)
		c.Commit, err = s.KvCommit(ctx, r.Commit)
		reply.Cmd = c
	case *tikvpb.BatchCommandsRequest_Request_BatchRollback:
		c := new(tikvpb.BatchCommandsResponse_Response_BatchRollback)
		c.BatchRollback, err = s.KvBatchRollback(ctx, r.BatchRollback)
		reply.Cmd = c
	case *tikvpb.BatchCommandsRequest_Request_CheckTxnStatus:
		c := new(tikvpb.BatchCommandsResponse_Response_CheckTxnStatus)
		c.CheckTxnStatus, err = s.KvCheckTxnStatus(ctx, r.CheckTxnStatus)
		reply.Cmd = c
	case *tikvpb.BatchCommandsRequest_Request_ResolveLock:
		c := new(tikvpb.BatchCommandsResponse_Response_ResolveLock)
		c.ResolveLock, err = s.KvResolveLock(ctx, r.ResolveLock)
		reply.Cmd = c
	case *tikvpb.BatchCommandsRequest_Request_TxnHeartBeat:
		c := new(tikvpb.BatchCommandsResponse_Response_TxnHeartBeat)
		c.TxnHeartBeat, err = s.KvTxnHeartBeat(ctx, r.TxnHeartBeat)
		reply.Cmd = c
	case *tikvpb.BatchCommandsRequest_Request_RawGet:
		c := new(tikvpb.BatchCommandsResponse_Response_RawGet)
		c.RawGet, err = s.RawGet(ctx, r.RawGet)
		reply.Cmd = c
	case *tikvpb.BatchCommandsRequest_Request_RawBatchGet:
		c := new(tikvpb.BatchCommandsResponse_Response_RawBatchGet)
		c.RawBatchGet, err = lackInReply(s.RawBatchGet(ctx, r.RawBatchGet))
		reply.Cmd = c
	case *tikvpb.BatchCommandsRequest_Request_RawScan:
		c := new(tikvpb.BatchCommandsResponse_Response_RawScan)
		c.RawScan, err = lackInReply(s.RawScan(ctx, r.RawScan))
		reply.Cmd = c
	case *tikvpb.BatchCommandsRequest_Request_RawPut:
		c := new(tikvpb.BatchCommandsResponse_Response_RawPut)
		c.RawPut, err = s.RawPut(ctx, r.RawPut)
		reply.Cmd = c
	case *tikvpb.BatchCommandsRequest_Request_RawBatchPut:
		c := new(tikvpb.BatchCommandsResponse_Response_RawBatchPut)
		c.RawBatchPut, err = s.RawBatchPut(ctx, r.RawBatchPut)
		reply.Cmd = c
	case *tikvpb.BatchCommandsRequest_Request_RawDelete:
		c := new(tikvpb.BatchCommandsResponse_Response_RawDelete)
		c.RawDelete, err = s.RawDelete(ctx, r.RawDelete)
		reply.Cmd = c
	case *tikvpb.BatchCommandsRequest_Request_RawBatchDelete:
		c := new(tikvpb.BatchCommandsResponse_Response_RawBatchDelete)
		c.RawBatchDelete, err = s.RawBatchDelete(ctx, r.RawBatchDelete)
		reply.Cmd = c
	case *tikvpb.BatchCommandsRequest_Request_RawDeleteRange:
		c := new(tikvpb.BatchCommandsResponse_Response_RawDeleteRange)
		c.RawDeleteRange, err = s.RawDeleteRange(ctx, r.RawDeleteRange)
		reply.Cmd = c
	case *tikvpb.BatchCommandsRequest_Request_Coprocessor:
		c := new(tikvpb.BatchCommandsResponse_Response_Coprocessor)
		c.Coprocessor, err = s.Coprocessor(ctx, r.Coprocessor)
		reply.Cmd = c
	case *tikvpb.BatchCommandsRequest_Request_PessimisticLock:
		c := new(tikvpb.BatchCommandsResponse_Response_PessimisticLock)
		c.PessimisticLock, err = s.KvPessimisticLock(ctx, r.PessimisticLock)
		reply.Cmd = c
	case *tikvpb.BatchCommandsRequest_Request_PessimisticRollback:
		c := new(tikvpb.BatchCommandsResponse_Response_PessimisticRollback)
		c.PessimisticRollback, err = s.KVPessimisticRollback(ctx, r.PessimisticRollback)
		reply.Cmd = c
	case *tikvpb.BatchCommandsRequest_Request_DeleteRange:
		c := new(tikvpb.BatchCommandsResponse_Response_DeleteRange)
		c.DeleteRange, err = s.KvDeleteRange(ctx, r.DeleteRange)
		reply.Cmd = c
	case *tikvpb.BatchCommandsRequest_Request_Flush:
		c := new(tikvpb.BatchCommandsResponse_Response_Flush)
		c.Flush, err = decline[kvrpcpb.FlushResponse](noPipelining)
		reply.Cmd = c
	case *tikvpb.BatchCommandsRequest_Request_BufferBatchGet:
		c := new(tikvpb.BatchCommandsResponse_Response_BufferBatchGet)
		c.BufferBatchGet, err = decline[kvrpcpb.BufferBatchGetResponse](noPipelining)
		reply.Cmd = c
	case *tikvpb.BatchCommandsRequest_Request_GetHealthFeedback:
		reply.Cmd = &tikvpb.BatchCommandsResponse_Response_GetHealthFeedback{
			GetHealthFeedback: new(kvrpcpb.GetHealthFeedbackResponse),
		}
	}
	if err != nil {
		reply.Cmd = nil
	}
	return &reply
}
