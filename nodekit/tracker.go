package nodekit

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/meridian/nodekit/coord"
	"github.com/ledgerline/meridian/nodekit/model"
	"github.com/ledgerline/meridian/nodekit/protocol"
	"github.com/ledgerline/meridian/nodekit/reporter"
)

const (
	// A range reports its load when that has changed by 1/loadShare, but at most once in
	// loadTicks, which is 5 s.
	loadShare = 4
	loadTicks = 50
)

// tracker shows an Engine to a Reporter: it is a reporter.Node. Its lock stands in for the event
// loop that package uplink expects, and all its methods without a context, but do, need that lock.
type tracker struct {
	node   *Node
	engine Engine
	// spawn starts a goroutine, which ends with Run.
	spawn func(func(context.Context))

	mu      sync.Mutex
	reports *reporter.Reporter[RangeID]
	ticks   reporter.Tick
	fence   model.Fence
	level   int
	cut     cut
	// notes has the ranges that are led here. It is nil until they have been looked at.
	notes map[RangeID]*notes
	// current is the range that the Reporter is asking about. The engine goes on meanwhile, and
	// all the answers must be about one state of the range.
	current Range
}

// notes is what the tracker remembers of a range.
type notes struct {
	marks reporter.Marks
	// fingerprint and load are those that the coordinator was last told.
	fingerprint uint64
	load        Load
	loadAt      reporter.Tick
	check       *check
	// patience is the time for a scan of the range, or 0 if none has overrun.
	patience time.Duration
}

// check is a quorum check for one coordinator, in one term of the range.
type check struct {
	fence  model.Fence
	term   uint64
	passed bool
}

func newTracker(n *Node, engine Engine, spawn func(func(context.Context))) *tracker {
	t := &tracker{node: n, engine: engine, spawn: spawn, fence: n.state.Fence}
	if t.fence != (model.Fence{}) {
		n.client.NoteFenced(n.state.Founding)
	}
	t.reports = reporter.New(uint64(n.id), t)
	n.copies.noteFence(t.fence)
	return t
}

// do runs an event under the lock.
func (t *tracker) do(event func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for id := range t.node.takeChanged() {
		t.reports.Add(id)
	}
	event()
	if t.reports.HasReports() {
		t.reports.Wake()
	}
}

func (t *tracker) tick(context.Context) error {
	t.do(func() {
		t.ticks++
		t.reports.Tick()
	})
	return nil
}

// raiseFence stores the fence of a later coordinator, before anything is said or refused under it.
func (t *tracker) raiseFence(fence model.Fence) (isRaised bool, err error) {
	if !t.fence.Before(fence) {
		return false, nil
	}
	next := t.node.state
	next.Fence = fence
	if err := next.save(t.node.config.Dir); err != nil {
		return false, err
	}
	t.fence = fence
	t.node.copies.noteFence(fence)
	t.reports.Wake()
	return true, nil
}

// survey queues the ranges that differ from their last reports, and returns those that serve.
func (t *tracker) survey() (served []uint64) {
	add := t.reports.Add
	if t.notes == nil {
		add = t.reports.AddInBulk // A digest takes the place of these.
	}
	kept := make(map[RangeID]*notes, len(t.notes))
	for id, r := range t.Led() {
		told := t.notesOn(r)
		kept[r] = told
		described := t.current.toModel()
		isLoadDue := t.ticks-told.loadAt >= loadTicks && differsMuch(told.load, described.Load)
		if described.Fingerprint() != told.fingerprint || isLoadDue {
			add(r)
		}
		if t.current.Serves {
			served = append(served, id)
		}
	}
	t.notes = kept
	return served
}

func differsMuch(a, b Load) bool {
	differs := func(x, y int64) bool { return max(x, y)-min(x, y) > max(x, y)/loadShare }
	return differs(a.ReadBytes, b.ReadBytes) || differs(a.WriteBytes, b.WriteBytes) ||
		differs(a.ReadKeys, b.ReadKeys) || differs(a.WriteKeys, b.WriteKeys)
}

func (t *tracker) notesOn(id RangeID) *notes {
	if t.notes == nil {
		t.notes = map[RangeID]*notes{}
	}
	if t.notes[id] == nil {
		t.notes[id] = new(notes)
	}
	return t.notes[id]
}

func (t *tracker) Now() reporter.Tick               { return t.ticks }
func (t *tracker) Fence() model.Fence               { return t.fence }
func (t *tracker) FormatLevel() int                 { return t.level }
func (t *tracker) Find(id uint64) (RangeID, bool)   { return RangeID(id), true }
func (t *tracker) Marks(id RangeID) *reporter.Marks { return &t.notesOn(id).marks }
func (t *tracker) MayReport(RangeID) bool           { return t.current.Serves }

func (t *tracker) Led() iter.Seq2[uint64, RangeID] {
	return func(yield func(uint64, RangeID) bool) {
		for _, r := range t.engine.Led() {
			t.current = r
			if r.Leader == t.node.id && !yield(uint64(r.ID), r.ID) {
				return
			}
		}
	}
}

func (t *tracker) Leads(id RangeID) bool {
	r, isHere := t.engine.Range(id)
	t.current = r
	return isHere && r.Leader == t.node.id
}

func (t *tracker) Busiest(count int) (ids []uint64) {
	traffic := func(r Range) int64 { return r.Load.ReadBytes + r.Load.WriteBytes }
	led := slices.SortedFunc(slices.Values(t.engine.Led()), func(a, b Range) int {
		return cmp.Compare(traffic(b), traffic(a))
	})
	for _, r := range led[:min(count, len(led))] {
		if traffic(r) > 0 {
			ids = append(ids, uint64(r.ID))
		}
	}
	return ids
}

func (t *tracker) IsMoving(id RangeID) bool {
	r, _ := t.engine.Range(id)
	return slices.ContainsFunc(r.Replicas, func(each Replica) bool { return each.Learner })
}

// HasOwnDownTime is false, although the kit cannot tell which nodes are alive. A digest then gives
// the shortest down time on each node, which can only delay a repair.
func (t *tracker) HasOwnDownTime(RangeID) bool { return false }

func (t *tracker) Describe(id RangeID) model.Range {
	described := t.current.toModel()
	t.notesOn(id).fingerprint = described.Fingerprint()
	return described
}

func (t *tracker) Report(id RangeID) reporter.Report {
	told := t.notesOn(id)
	told.load = t.current.Load
	told.loadAt = t.ticks
	return reporter.Report{RegionHeartbeatRequest: protocol.ReportOf(t.Describe(id))}
}

// PassesCheck has at most one check of a range under way for a coordinator and a term.
func (t *tracker) PassesCheck(id RangeID) bool {
	r := t.current
	told := t.notesOn(id)
	if c := told.check; c != nil && c.fence == t.fence && c.term == r.Term {
		return c.passed
	}
	begun := &check{fence: t.fence, term: r.Term}
	told.check = begun
	t.spawn(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, coord.CallTimeout)
		defer cancel()
		err := t.engine.CheckLeader(ctx, r)
		t.do(func() {
			if told.check == begun && err == nil {
				begun.passed = true
				t.reports.NoteChecked(id)
			} else if told.check == begun {
				told.check = nil
			}
		})
	})
	return false
}
