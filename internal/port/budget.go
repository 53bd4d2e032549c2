package port

// Limits for each identity do not add up to a limit for the process: thousands of honest gateways,
// each far within its own, can ask for a hundred times its memory. So what all callers hold is
// counted together too, against a budget that follows the process's memory. As that fills:
//
//   - large requests wait before they are read (large.go), and large answers before they are built;
//   - new calls are refused as busy, except on connections that hold next to nothing;
//   - the identity that holds the most loses its largest connection.
//
// The first two keep honest load away from the third. Only the third is a bound whatever callers
// do. See journal/one-budget.md.

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/internal/machine"
)

// MaxAnswerBytes is the largest answer that a server may build for a caller who is not trusted.
const MaxAnswerBytes = 64 << 20

// errBusy says that nothing of a request has been done.
var errBusy = errors.New("the server is busy, and has no memory for this request: " +
	"try again, or give the server more memory")

// budget is the memory that all of a port's callers may hold, apart from the trusted ones.
type budget struct {
	limitBytes [memoryKinds]int64
	// heldBytes is the sum over their accounts.
	heldBytes [memoryKinds]atomic.Int64
	lanes     *lanes

	mu sync.Mutex
	// freed is nil unless a call waits for room. It is closed when a large answer has left.
	freed chan struct{}
}

// newBudget gives requests less than answers, because a write is copied about three times on its
// way to the disk. However small the process is, the largest message must fit.
func newBudget(memoryBytes int64) *budget {
	b := &budget{limitBytes: [memoryKinds]int64{
		requests: max(memoryBytes/6, 4*maxMessageBytes),
		answers:  max(memoryBytes/4, 2*MaxAnswerBytes),
	}}
	b.lanes = newLanes(b.limitBytes[requests] / 8)
	return b
}

// confine lowers an identity's limits, so that it cannot make the process busy all by itself.
func (b *budget) confine(limits [memoryKinds]memoryLimit) [memoryKinds]memoryLimit {
	for k := range limits {
		limits[k].identityBytes = min(limits[k].identityBytes, b.limitBytes[k]/8*5)
	}
	return limits
}

func (b *budget) isNearlySpent(k memoryKind) bool {
	return b.heldBytes[k].Load() >= b.limitBytes[k]/4*3
}

func (b *budget) isOverspent(k memoryKind) bool { return b.heldBytes[k].Load() > b.limitBytes[k] }

func (b *budget) add(k memoryKind, bytes int64) {
	b.heldBytes[k].Add(bytes)
	if k == answers && bytes < 0 {
		b.mu.Lock()
		defer b.mu.Unlock()
		if b.freed != nil {
			close(b.freed)
			b.freed = nil
		}
	}
}

// whenFreed returns a channel that is closed when some memory for answers is next given back.
func (b *budget) whenFreed() <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.freed == nil {
		b.freed = make(chan struct{})
	}
	return b.freed
}

// holdsLittle says that a connection holds no more than its price in the table covers.
func (c *accountedConn) holdsLittle(k memoryKind) bool { return c.heldBytes[k].Load() <= freeBytes }

// refuseIfBusy runs when a call's headers arrive, so a call that it refuses is never read.
func refuseIfBusy(ctx context.Context) error {
	c := connFrom(ctx)
	if c == nil || c.account.isTrusted() {
		return nil
	}
	for k := range memoryKinds {
		if c.table.budget.isNearlySpent(k) && !c.holdsLittle(k) {
			return status.Error(codes.ResourceExhausted, errBusy.Error())
		}
	}
	return nil
}

// BuildingBytes is how much a server may put into large answers at once, after AwaitRoom has let
// them begin. They then fit in what is left of the budget.
func BuildingBytes() int64 {
	limitBytes := newBudget(memoryBytes()).limitBytes[answers]
	return min(max(limitBytes/4, MaxAnswerBytes), 4*MaxAnswerBytes)
}

func memoryBytes() int64 { return int64(min(machine.MemoryBytes(), math.MaxInt64)) }

// HasRoom says whether to build a large answer to a gRPC call now. An identity that has much unread
// is held back first on the connections that have some of it.
func HasRoom(ctx context.Context) bool {
	c := connFrom(ctx)
	if c == nil || c.account.isTrusted() {
		return true
	}
	allowed := c.table.memory[answers].identityBytes
	line := allowed / 4
	if c.holdsLittle(answers) {
		line = max(allowed-MaxAnswerBytes, line)
	}
	return c.account.heldBytes[answers].Load() < line && !c.table.budget.isNearlySpent(answers)
}

// AwaitRoom waits until HasRoom, or fails when the call ends.
func AwaitRoom(ctx context.Context) error {
	if HasRoom(ctx) {
		return nil
	}
	// One call of each connection watches the budget, so that a change wakes few.
	m := meterFrom(ctx)
	defer m.accounted.table.noteWaiter(answers)()
	if err := m.watching.Acquire(ctx, 1); err != nil {
		return err
	}
	defer m.watching.Release(1)
	for {
		freed := m.accounted.table.budget.whenFreed()
		if HasRoom(ctx) {
			return nil
		}
		select {
		case <-freed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
