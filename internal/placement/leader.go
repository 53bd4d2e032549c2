package placement

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/internal/atlas"
	"github.com/ledgerline/meridian/internal/leadership"
	"github.com/ledgerline/meridian/internal/placement/mirror"
	"github.com/ledgerline/meridian/internal/planner"
)

// The keys of placement's records in the log. Values are JSON.
const (
	recordPrefix  = "placement/"
	firstRangeKey = recordPrefix + "first-range"
	nodePrefix    = recordPrefix + "node/"
	silencesKey   = recordPrefix + "silences"
	policyKey     = recordPrefix + "policy"
	safePointsKey = recordPrefix + "safe-points"
	etcdPrefix    = "etcd/"
)

// maxLearnedID keeps an absurd ID in a report from using up all the rest.
const maxLearnedID = 1 << 62

// Leader is placement during one term.
type Leader struct {
	member    Member
	term      Term
	fence     leadership.Fence
	clusterID uint64
	mirror    *mirror.Mirror
	now       func() time.Duration
	wall      func() time.Time
	// ctx ends with the term, for the cause ErrNotLeader.
	ctx context.Context
	end context.CancelCauseFunc
	// unreadable says why the log's records make no sense here. Then nothing is answered or planned.
	unreadable error
	// gathered is closed once the view has every route that an earlier leader may have given out, or else
	// once unsure is set: then only the routes reported in this term are given out, until the rest have been gathered.
	gathered     chan struct{}
	unsure       atomic.Bool
	bootstrapped atomic.Bool
	// reporting has, once each and in turn, the sessions with reports in their inboxes.
	reporting          chan *Session
	reported, rejected atomic.Uint64

	// writing is held from the check of a change of records until it is committed and in the view. It is
	// taken before the view's lock.
	writing sync.Mutex
	// silences is what the log holds under silencesKey.
	silences map[atlas.NodeID]time.Duration

	// The view's lock guards the rest.
	nodes    map[atlas.NodeID]*nodeExtras
	sessions map[atlas.NodeID]*Session
	// missed has the sessions that could not be told that a report named an unknown node, and that node.
	missed map[*Session]atlas.NodeID
	// highestID is the highest that any report has used, and raisedID the highest that the log is known to be above.
	highestID, raisedID uint64
	planner             *planner.Planner
}

func newLeader(s *Service, term Term) *Leader {
	l := &Leader{
		member: s.member, term: term, clusterID: s.member.Group().ClusterID, mirror: s.mirror, now: s.machine.Now, wall: s.machine.Wall,
		gathered: make(chan struct{}), reporting: make(chan *Session, maxNodes),
		nodes: map[atlas.NodeID]*nodeExtras{}, sessions: map[atlas.NodeID]*Session{}, missed: map[*Session]atlas.NodeID{},
	}
	l.fence = term.Fence()
	l.ctx, l.end = context.WithCancelCause(context.Background())
	records := s.member.Records(recordPrefix)
	l.mirror.With(func(v *atlas.View) {
		v.BeginTerm(l.now())
		l.unreadable = l.load(v, records)
	})
	return l
}

func (l *Leader) load(v *atlas.View, records map[string][]byte) error {
	if err := l.loadNodes(v, records); err != nil {
		return err
	}
	var first atlas.Range
	if err := decodeRecord(records, firstRangeKey, &first); err != nil {
		return err
	}
	l.bootstrapped.Store(first.ID != 0)
	// Any route at all descends from the first range. After a restore those may have been lost, and it is long out of date.
	if v.Len() == 0 && l.fence.Generation == 1 {
		v.Learn(first)
	}
	return l.loadPlanner(v, records)
}

// decodeRecord leaves value as it is if there is no such record.
func decodeRecord(records map[string][]byte, key string, value any) error {
	encoded, ok := records[key]
	if !ok {
		return nil
	}
	if err := json.Unmarshal(encoded, value); err != nil {
		return fmt.Errorf("cannot read the record %s (%w): run the version of meridian that wrote it", key, err)
	}
	return nil
}

// run does the term's background work, and returns when the term is over and that work has stopped.
func (l *Leader) run(ctx context.Context) {
	l.mirror.Lead(true)
	defer l.mirror.Lead(false)
	var tasks sync.WaitGroup
	if l.unreadable == nil {
		tasks.Go(l.absorbReports)
		tasks.Go(l.keepPlanning)
		tasks.Go(l.keepNodeRecords)
		tasks.Go(l.gather)
	}
	select {
	case <-l.term.Done():
	case <-ctx.Done():
	}
	l.end(ErrNotLeader)
	tasks.Wait()
	l.mirror.With(func(v *atlas.View) { v.BeginTerm(l.now()) })
}

// withView lends out the view, unless the term is over: a call that outlives it must not touch the next one's.
func (l *Leader) withView(use func(*atlas.View) error) (err error) {
	l.mirror.With(func(v *atlas.View) {
		if err = ErrNotLeader; l.ctx.Err() == nil {
			err = use(v)
		}
	})
	return err
}

// ClusterID names the cluster.
func (l *Leader) ClusterID() uint64 { return l.clusterID }

// Fence is what this leader's commands and answers carry.
func (l *Leader) Fence() leadership.Fence { return l.fence }

// Bootstrapped says whether the cluster has its first range.
func (l *Leader) Bootstrapped() bool { return l.bootstrapped.Load() }

// Confirm proves that this member still led at some moment after the call began. Whatever was read before
// the call may be answered after it, a refusal included.
func (l *Leader) Confirm(ctx context.Context) error { return l.ofTerm(ctx, l.term.Confirm(ctx)) }

// ofTerm makes a failure of the term look the same to callers, whatever its reason: they look for the leader.
func (l *Leader) ofTerm(ctx context.Context, err error) error {
	if err == nil || ctx.Err() != nil && ctx != l.ctx {
		return err
	}
	return fmt.Errorf("%w (%v)", ErrNotLeader, err)
}

// Confirmed returns outcome once it is confirmed.
func (l *Leader) Confirmed(ctx context.Context, outcome error) error {
	if err := l.Confirm(ctx); err != nil {
		return err
	}
	return outcome
}

// change runs one change of records at a time, and returns its outcome once that is confirmed.
func (l *Leader) change(ctx context.Context, do func() error) error {
	l.writing.Lock()
	err := ctx.Err()
	if err == nil {
		err = do()
	}
	l.writing.Unlock()
	return l.Confirmed(ctx, err)
}

// commit waits for the term and not for a caller, who could leave with the outcome unknown, and so leave
// the view at odds with the log. It deletes a record whose value is nil.
func (l *Leader) commit(values map[string]any) error {
	records := make(map[string][]byte, len(values))
	for key, value := range values {
		if records[key] = nil; value == nil {
			continue
		}
		encoded, err := json.Marshal(value)
		if err != nil {
			return fmt.Errorf("%w: %v", ErrInvalid, err)
		}
		records[key] = encoded
	}
	return l.ofTerm(l.ctx, l.term.Commit(l.ctx, records))
}

// AllocIDs returns the first of n new IDs. They are above every ID in the view, also those that a storage
// node made up, or that came from an allocator since lost.
func (l *Leader) AllocIDs(ctx context.Context, n uint64) (first uint64, err error) {
	var floor, raised uint64
	l.mirror.With(func(*atlas.View) { floor, raised = l.highestID, l.raisedID })
	if floor > raised {
		if err := l.term.RaiseIDs(ctx, floor); err != nil {
			return 0, l.ofTerm(ctx, err)
		}
	}
	if first, err = l.term.AllocIDs(ctx, n); err != nil {
		return 0, l.ofTerm(ctx, err)
	}
	l.mirror.With(func(*atlas.View) { l.raisedID = max(l.raisedID, first+n-1) })
	return first, nil
}

func (l *Leader) noteID(id uint64) {
	if id < maxLearnedID {
		l.highestID = max(l.highestID, id)
	}
}
