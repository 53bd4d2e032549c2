package port

// A request that is longer than a stream's window stops arriving until its handler asks for it. So
// it can wait for its share of the budget without being read, and without being sent twice. That
// holds up no other stream, and cannot deadlock: a request that has its share needs nothing more.
// A waiting request still holds one window, so there are only so many places to wait in.

import (
	"context"
	"slices"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// largeRequests bounds the large requests of a process, or of one identity.
type largeRequests struct {
	limitBytes int64
	// bytes is for those that are being read or served, and places for all, even if they wait.
	bytes, places *semaphore.Weighted
}

func newLargeRequests(limitBytes int64) *largeRequests {
	return &largeRequests{
		limitBytes: limitBytes,
		bytes:      semaphore.NewWeighted(limitBytes),
		places:     semaphore.NewWeighted(max(limitBytes/streamWindowBytes, 1)),
	}
}

// largeLimits returns the limits that a connection's large requests must pass, in order. An
// identity has at most half of the process's, so one that stops sending cannot hold up the rest.
func (c *accountedConn) largeLimits() []*largeRequests {
	all := c.table.budget.large
	if c.account.large.Load() == nil {
		shareBytes := min(all.limitBytes/2, c.table.memory[requests].identityBytes/3)
		c.account.large.CompareAndSwap(nil, newLargeRequests(shareBytes))
	}
	return []*largeRequests{c.account.large.Load(), all}
}

// awaitShare waits until a message of some length may be read. The caller must then call done.
func (c *accountedConn) awaitShare(ctx context.Context, length int64) (done func(), err error) {
	if c == nil || length <= streamWindowBytes {
		return func() {}, nil
	}
	limits := c.largeLimits()
	weight := min(length, maxMessageBytes, limits[0].limitBytes)
	release := func(taken []*largeRequests) {
		for _, l := range taken {
			l.bytes.Release(weight)
		}
	}
	for i, l := range limits {
		if err := l.bytes.Acquire(ctx, weight); err != nil {
			release(limits[:i])
			return nil, status.FromContextError(err).Err()
		}
	}
	return func() { release(limits) }, nil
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
		if length := m.firstLength(ctx); length > streamWindowBytes && length <= maxMessageBytes {
			for _, l := range m.accounted.largeLimits() {
				if !l.places.TryAcquire(1) {
					return nil, status.Error(codes.ResourceExhausted, errBusy.Error())
				}
				defer l.places.Release(1)
			}
			done, err := m.accounted.awaitShare(ctx, length)
			if err != nil {
				return nil, err
			}
			defer done()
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
