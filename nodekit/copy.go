package nodekit

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/ledgerline/meridian/nodekit/copygrant"
	"github.com/ledgerline/meridian/nodekit/model"
	"github.com/ledgerline/meridian/nodekit/protocol"
	"github.com/ledgerline/meridian/nodekit/reporter"
)

const (
	// burstBytes is the most that a copy may get ahead of its rate.
	burstBytes = 256 << 10
	// The planner waits for as long as a copy is listed as advancing. It is listed for
	// advancesFor after its last bytes, which is 5 s, and not at all after maxTries at one learner.
	advancesFor = 10 * protocol.HeartbeatInterval
	maxTries    = 4
)

// ErrCopyAbandoned says that the coordinator no longer wants a copy. If the range keeps the learner
// and this leader, begin again: BeginCopy then waits for new leave.
var ErrCopyAbandoned = errors.New("the coordinator has stopped granting this copy")

// Copy paces the sending of a range's data to a learner. The coordinator reserves a rate for it, so
// that repairs do not crowd out clients, and renews that every few seconds.
type Copy struct {
	of      *copies
	key     copyKey
	to      NodeID
	bytes   int64
	limiter *rate.Limiter

	// The rest needs the lock of copies.
	sentBytes int64
	// waiting counts the calls that only a rate holds back, which may outlast advancesFor.
	waiting       int
	advancesUntil time.Duration
}

// tries counts the copies to one learner that have ended, and has the time of the last end.
type tries struct {
	count   int
	endedAt time.Duration
}

// copyKey has the range's term, since a grant is for one leader.
type copyKey struct {
	r             RangeID
	term, learner uint64
}

// copies is a node's grants, and the copies that use them.
type copies struct {
	now func() time.Duration
	// limiter is for all the node's copies together.
	limiter *rate.Limiter

	mu         sync.Mutex
	fence      model.Fence
	heartbeats uint64
	grants     map[copyKey]copygrant.Grant
	running    map[copyKey]*Copy
	tried      map[copyKey]tries
}

func newCopies(bytesPerS uint64, now func() time.Duration) *copies {
	return &copies{
		now:     now,
		limiter: rate.NewLimiter(limitOf(bytesPerS), burstBytes),
		grants:  map[copyKey]copygrant.Grant{},
		running: map[copyKey]*Copy{},
		tried:   map[copyKey]tries{},
	}
}

func limitOf(bytesPerS uint64) rate.Limit {
	if bytesPerS == 0 {
		return rate.Inf
	}
	return rate.Limit(bytesPerS)
}

// BeginCopy waits until the coordinator lets this node, as the leader of r in r.Term, send a
// learner its data. That is at once after an AddLearner, and within seconds for a learner that an
// earlier leader added. End ctx if the node ceases to lead, or the learner leaves. The caller must
// End the copy.
func (n *Node) BeginCopy(ctx context.Context, r Range, learner Replica) (*Copy, error) {
	c := &Copy{of: n.copies, key: copyKey{r.ID, r.Term, learner.ID}, to: learner.Node}
	c.bytes = r.Bytes
	for !n.copies.begin(c) {
		if err := pause(ctx); err != nil {
			return nil, err
		}
	}
	return c, nil
}

// Pace waits until so many more bytes may be sent. Count them as Range.Bytes does. Call it for each
// piece as the learner takes them: a copy that has not called it for 5 s counts as stalled, and the
// coordinator may give it up.
func (c *Copy) Pace(ctx context.Context, bytes int) error {
	for bytes > 0 {
		isGranted, err := c.of.mayGoOn(c)
		if err == nil && !isGranted {
			err = pause(ctx)
		} else if err == nil {
			part := min(bytes, burstBytes)
			bytes -= part
			err = c.send(ctx, part)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *Copy) send(ctx context.Context, bytes int) error {
	c.of.mu.Lock()
	c.waiting++
	c.of.mu.Unlock()
	err := errors.Join(c.limiter.WaitN(ctx, bytes), c.of.limiter.WaitN(ctx, bytes))
	c.of.mu.Lock()
	defer c.of.mu.Unlock()
	c.waiting--
	if err != nil {
		return err
	}
	c.sentBytes += int64(bytes)
	c.advancesUntil = c.of.now() + advancesFor
	return nil
}

// End says that the copy is over, whether or not it succeeded. A grant is for one copy.
func (c *Copy) End() {
	c.of.mu.Lock()
	defer c.of.mu.Unlock()
	if c.of.running[c.key] == c {
		delete(c.of.running, c.key)
		delete(c.of.grants, c.key)
		c.of.tried[c.key] = tries{c.of.tried[c.key].count + 1, c.of.now()}
	}
}

func pause(ctx context.Context) error {
	select {
	case <-time.After(reporter.TickInterval):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (cs *copies) begin(c *Copy) bool {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	g := cs.grants[c.key]
	if cs.running[c.key] != nil || cs.isPaused(g) || copygrant.IsStale(g.Under, cs.fence) {
		return false
	}
	c.limiter = rate.NewLimiter(limitOf(g.BytesPerS), burstBytes)
	cs.running[c.key] = c
	return true
}

// isPaused is never true under PD, which grants nothing.
func (cs *copies) isPaused(g copygrant.Grant) bool {
	return cs.fence != model.Fence{} && g.HasLapsed(cs.now())
}

func (cs *copies) mayGoOn(c *Copy) (bool, error) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	g := cs.grants[c.key]
	if cs.isPaused(g) && g.IsAbandoned(cs.heartbeats) {
		return false, ErrCopyAbandoned
	}
	return !cs.isPaused(g), nil
}

// grant begins or renews the leave for a copy, which may have yet to begin.
func (cs *copies) grant(r Range, learner, bytesPerS uint64) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	key := copyKey{r.ID, r.Term, learner}
	cs.grants[key] = copygrant.New(bytesPerS, cs.fence, cs.now(), cs.heartbeats)
	if c := cs.running[key]; c != nil {
		c.limiter.SetLimit(limitOf(bytesPerS))
	}
}

func (cs *copies) noteFence(fence model.Fence) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.fence = fence
}

// noteHeartbeat counts one that was accepted, and forgets the grants that no copy has used, and the
// tries that none has followed.
func (cs *copies) noteHeartbeat() {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.heartbeats++
	for key, g := range cs.grants {
		if cs.running[key] == nil && g.HasLapsed(cs.now()) {
			delete(cs.grants, key)
		}
	}
	for key, earlier := range cs.tried {
		if cs.running[key] == nil && cs.now() >= earlier.endedAt+model.GrantLasts {
			delete(cs.tried, key)
		}
	}
}

func (cs *copies) isSending(r Range) bool {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return slices.ContainsFunc(r.Replicas, func(to Replica) bool {
		return cs.running[copyKey{r.ID, r.Term, to.ID}] != nil
	})
}

func (cs *copies) advances(c *Copy) bool {
	isMoving := c.waiting > 0 || cs.now() < c.advancesUntil
	return isMoving && cs.tried[c.key].count < maxTries
}

// list adds the copies to a heartbeat. It leaves out a paused one, whose rate may have been given
// to another.
func (cs *copies) list(self NodeID, f *protocol.Figures) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	f.Stats.SendingSnapCount = uint32(len(cs.running))
	// Even an empty list is sent, since a missing one says that the node does not tell.
	f.Inherited = []model.Copy{}
	f.Advancing = []model.CopyProgress{}
	for key, c := range cs.running {
		g := cs.grants[key]
		if cs.isPaused(g) {
			continue
		}
		if cs.advances(c) {
			f.Advancing = append(f.Advancing,
				model.CopyProgress{Range: key.r, SentBytes: c.sentBytes, Bytes: c.bytes})
		}
		if copygrant.IsStale(g.Under, cs.fence) {
			f.Inherited = append(f.Inherited, model.Copy{
				Range: key.r, From: self, To: c.to, Bytes: c.bytes, BytesPerS: int64(g.BytesPerS),
			})
		}
	}
}
