package port

// A write is copied three or four times while it is served, but costs only its length until it is
// read. If it is longer than a stream's window, it does not even arrive before its handler asks for
// it. So a large request waits for its share of the budget before it is read. That holds up no
// other stream, and cannot deadlock: a request that has its share needs nothing more.

import (
	"context"
	"slices"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/workgate"
)

// A request of up to smallRequestBytes does not wait. Its copies are about what a stream costs.
const smallRequestBytes = 16 << 10

// lane bounds some large requests of a process, or of one identity.
type lane struct {
	servedBytes int64
	// served is for the requests that are being read or served. queued is for what may arrive
	// unasked of all the lane's requests, so it bounds those that wait.
	served, queued *semaphore.Weighted
	// refused is for the requests that will be refused within workgate.RetryAfter.
	refused *semaphore.Weighted
}

// lanes are two, so that no batch waits behind values that take minutes to cross a slow link.
type lanes struct{ batches, values lane }

func newLanes(servedBytes int64) *lanes {
	newLane := func() lane {
		return lane{
			servedBytes: servedBytes,
			served:      semaphore.NewWeighted(servedBytes),
			queued:      semaphore.NewWeighted(2 * servedBytes),
			refused:     semaphore.NewWeighted(servedBytes),
		}
	}
	return &lanes{newLane(), newLane()}
}

// lanesFor returns the lanes that a request must pass, in order. An identity has at most half of
// the process's, so one that stops sending cannot hold up the rest.
func (c *accountedConn) lanesFor(length int64) []lane {
	all := c.table.budget.lanes
	if c.account.lanes.Load() == nil {
		// Its lanes then hold at most five times the share, which is within its limit.
		shareBytes := min(all.values.servedBytes/2, c.table.memory[requests].identityBytes/6)
		c.account.lanes.CompareAndSwap(nil, newLanes(shareBytes))
	}
	own := c.account.lanes.Load()
	if length > streamWindowBytes {
		return []lane{own.values, all.values}
	}
	return []lane{own.batches, all.batches}
}

// enqueue takes a place for a unary call's request, or refuses it. Unless it fails, the caller must
// call leave.
func (c *accountedConn) enqueue(ctx context.Context, length int64) (leave func(), err error) {
	route := c.lanesFor(length)
	unaskedBytes := min(length, streamWindowBytes)
	release := func(taken []lane) {
		for _, l := range taken {
			l.queued.Release(unaskedBytes)
		}
	}
	for i, l := range route {
		if !l.queued.TryAcquire(unaskedBytes) {
			release(route[:i])
			return nil, l.refuse(ctx, length)
		}
	}
	return func() { release(route) }, nil
}

// refuse drops a request as it arrives, and is slow to say so. Gateways repeat a refused request
// within 128 ms, and those repeats would leave no time or bandwidth for the requests that were
// taken. So a lane refuses at most servedBytes in each workgate.RetryAfter.
func (l lane) refuse(ctx context.Context, length int64) error {
	if err := discardRequest(ctx, length); err != nil {
		return err
	}
	weight := min(length, l.servedBytes)
	if l.refused.Acquire(ctx, weight) == nil {
		machine.Sleep(ctx, workgate.RetryAfter)
		l.refused.Release(weight)
	}
	return status.Error(codes.ResourceExhausted, errBusy.Error())
}

// discardRequest reads a call's first message, and keeps nothing of it.
func discardRequest(ctx context.Context, length int64) error {
	call := beginCall(ctx)
	defer call.end()
	stream := grpc.ServerTransportStreamFromContext(ctx).(transportStream)
	if err := stream.ReadMessageHeader(make([]byte, messagePrefixBytes)); err != nil {
		return amidMessage(err)
	}
	for left := int(length); left > 0; left -= listChunkBytes {
		chunk, err := stream.Read(min(left, listChunkBytes))
		if err != nil {
			return amidMessage(err)
		}
		call.update(func(s *meteredStream) { s.discarded(chunk.Len()) })
		chunk.Free()
	}
	return nil
}

// awaitShare waits until a message of some length may be read. The caller must then call done.
func (c *accountedConn) awaitShare(ctx context.Context, length int64) (done func(), err error) {
	if c == nil || length <= smallRequestBytes {
		return func() {}, nil
	}
	route := c.lanesFor(length)
	weight := min(length, maxMessageBytes, route[0].servedBytes)
	release := func(taken []lane) {
		for _, l := range taken {
			l.served.Release(weight)
		}
	}
	for i, l := range route {
		if l.served.TryAcquire(weight) {
			continue
		}
		stopWaiting := c.table.noteWaiter(requests)
		err := l.served.Acquire(ctx, weight)
		stopWaiting()
		if err != nil {
			release(route[:i])
			return nil, status.FromContextError(err).Err()
		}
	}
	return func() { release(route) }, nil
}

// PaceLargeRequests returns a service whose unary calls wait for their share before a large request
// is read, or are refused as busy. An interceptor would be too late for that.
func PaceLargeRequests(service grpc.ServiceDesc) *grpc.ServiceDesc {
	service.Methods = slices.Clone(service.Methods)
	for i, method := range service.Methods {
		service.Methods[i].Handler = paced(method.Handler)
	}
	return &service
}

func paced(handle grpc.MethodHandler) grpc.MethodHandler {
	return func(
		server any, ctx context.Context, decode func(any) error, in grpc.UnaryServerInterceptor,
	) (any, error) {
		m := meterFrom(ctx)
		if m == nil || m.accounted == nil {
			return handle(server, ctx, decode, in)
		}
		// grpc-go refuses a message that is too long without reading it.
		if length := m.firstLength(ctx); length > smallRequestBytes && length <= maxMessageBytes {
			leave, err := m.accounted.enqueue(ctx, length)
			if err != nil {
				return nil, err
			}
			defer leave()
			done, err := m.accounted.awaitShare(ctx, length)
			if err != nil {
				return nil, err
			}
			defer done()
			arrived := m.accounted.expectRequest(length)
			defer arrived()
			return handle(server, ctx, func(request any) error {
				defer arrived()
				return decode(request)
			}, in)
		}
		return handle(server, ctx, decode, in)
	}
}

// firstLength waits for a call's first message to begin, and returns its length. That is zero if
// the call has ended, and the largest possible if the meter cannot tell.
func (m *meter) firstLength(ctx context.Context) int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	s := m.streams[streamID(ctx)]
	if s != nil && !s.hasBegun() {
		begun := make(chan struct{})
		s.begun = begun
		m.mu.Unlock()
		select {
		case <-begun:
		case <-ctx.Done():
		}
		m.mu.Lock()
	}
	switch {
	case s != nil && len(s.unreceived) > 0:
		return int64(s.unreceived[0])
	case s != nil && s.padded:
		return maxMessageBytes
	}
	return 0
}

// hasBegun says that the meter will learn nothing more about the length of the first message.
func (s *meteredStream) hasBegun() bool { return len(s.unreceived) > 0 || s.padded || s.isSent }

// tellIfBegun wakes firstLength.
func (s *meteredStream) tellIfBegun() {
	if s.begun != nil && s.hasBegun() {
		close(s.begun)
		s.begun = nil
	}
}
