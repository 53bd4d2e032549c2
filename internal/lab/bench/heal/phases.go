package heal

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

const (
	// RepairWait leaves time for new range leaders to be elected, and for the bank to find them.
	RepairWait = 15 * time.Second
	// electFor is how long ranges are given to elect new leaders after a node dies.
	electFor = 5 * time.Second
	// The cluster counts as settled when no copy has run for stillFor, or after maxSettling.
	stillFor    = 15 * time.Second
	maxSettling = 2 * time.Minute
	// quietFor is the length of a quiet phase, in which the bank's normal wait is measured.
	quietFor = 20 * time.Second
	// awaitTimeout bounds each wait for the cluster.
	awaitTimeout = 10 * time.Minute
	pollEvery    = 250 * time.Millisecond
)

// A Phase is a stretch of the run. A phase of repair lasts from the end of RepairWait until every
// range has three voters on live nodes.
type Phase struct {
	Name    string  `json:"name"`
	Seconds float64 `json:"seconds"`
	Commits int64   `json:"commits"`
	P50Ms   float64 `json:"p50_ms"`
	P99Ms   float64 `json:"p99_ms"`
	// OverQuiet is P99Ms divided by that of the first quiet phase. It is zero before that phase.
	OverQuiet float64 `json:"over_quiet,omitempty"`
	// LostBytes is what the dead or drained nodes held, both declared and real bytes, but not those
	// that were appended. BoundSeconds is the least time in which the budgets let the other nodes
	// copy that. OverBound is Seconds divided by BoundSeconds.
	LostBytes    int64   `json:"lost_bytes,omitempty"`
	BoundSeconds float64 `json:"bound_seconds,omitempty"`
	OverBound    float64 `json:"over_bound,omitempty"`
	// These are as the storage nodes count them. The peak rate is that of one whole second.
	CopiedBytes   int64 `json:"copied_bytes"`
	PeakCopies    int   `json:"peak_copies"`
	PeakBytesPerS int64 `json:"peak_bytes_per_s"`
	AppendedBytes int64 `json:"appended_bytes,omitempty"`
	// Ranges is the number of ranges at the end of the phase, which shows whether any split.
	Ranges int `json:"ranges"`
}

func (r *run) playPhases(ctx context.Context) error {
	err := r.measure(ctx, Phase{Name: "settling"}, r.settled())
	if err != nil {
		return err
	}
	quietEnds := after(quietFor)
	if r.cluster == nil && r.Faults[0] != Drain {
		quietEnds = func(s snapshot) bool { return len(s.live()) < r.Stores }
	}
	err = r.measure(ctx, Phase{Name: "quiet"}, quietEnds)
	live := r.Stores
	for _, fault := range r.Faults {
		if err != nil {
			return err
		}
		if fault == Drain {
			err = r.drain(ctx)
		} else {
			live, err = r.repair(ctx, fault, live)
		}
	}
	if err != nil {
		return err
	}
	// If this differs much from the first quiet phase, the bank is behind, or the machine is
	// shared.
	return r.measure(ctx, Phase{Name: "quiet again"}, after(quietFor))
}

// repair has some of the live nodes die, and returns how many are left.
func (r *run) repair(ctx context.Context, fault Fault, live int) (int, error) {
	r.kill(fault)
	err := r.await(ctx, "a "+string(fault)+" dies", func(s snapshot) bool {
		return len(s.live()) < live
	})
	if err != nil {
		return 0, err
	}
	diedAt := r.observer.lastDeath
	err = r.await(ctx, "leaders are elected", after(time.Until(diedAt.Add(electFor))))
	if err != nil {
		return 0, err
	}
	before := r.observer.latest
	stays := func(n storageNode) bool { return !n.dead }
	phase := r.phaseWithBound("repair of a "+string(fault), before, stays)
	// This phase, before repair starts, shows what the loss itself costs. It ends a little early,
	// so that it includes no copy.
	waitLeft := time.Until(diedAt.Add(RepairWait - 2*pollEvery))
	err = r.measure(ctx, Phase{Name: "without a " + string(fault)}, after(waitLeft))
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go r.handOverRepeatedly(ctx)
	err = r.measure(ctx, phase, func(s snapshot) bool { return s.isFullyReplicated(stays) })
	return len(before.live()), err
}

func (r *run) kill(fault Fault) {
	switch {
	case r.cluster == nil:
		// Whoever runs the cluster does it.
	case fault == DeadNode:
		// A laid-out node's ID is its place in the list, counted from 1.
		leader := r.observer.latest.leaderOf(r.appender.endPosition())
		r.cluster.Stores[max(leader, 1)-1].Kill()
	default:
		for _, n := range r.cluster.Rack(r.intactRack()) {
			n.Kill()
		}
	}
}

// intactRack returns a rack in which no node has died, if there is one.
func (r *run) intactRack() (rack string) {
	isDead := func(n *cluster.Node) bool { return !n.Running() }
	for _, n := range r.cluster.Stores {
		rack = n.Rack
		if !slices.ContainsFunc(r.cluster.Rack(rack), isDead) {
			break
		}
	}
	return rack
}

func (r *run) handOverRepeatedly(ctx context.Context) {
	for r.HandoverEvery > 0 && machine.Sleep(ctx, r.HandoverEvery) {
		// A handover that is refused is made up for by the next one.
		_ = r.admin.Post(ctx, "/api/handover", admin.Handover{}, new(any))
	}
}

func (r *run) drain(ctx context.Context) error {
	before := r.observer.latest
	drained := before.leaderOf(r.appender.endPosition())
	stays := func(n storageNode) bool { return !n.dead && n.id != drained }
	action := admin.NodeAction{Nodes: []rangemap.NodeID{rangemap.NodeID(drained)}}
	err := r.admin.Post(ctx, "/api/drain", action, new(any))
	if err != nil {
		return err
	}
	phase := r.phaseWithBound("drain of a node", before, stays)
	return r.measure(ctx, phase, func(s snapshot) bool { return s.isFullyReplicated(stays) })
}

// phaseWithBound returns a phase in which the replicas on all nodes that do not stay are replaced,
// with the least time that the budgets allow for that.
func (r *run) phaseWithBound(name string, s snapshot, stays func(storageNode) bool) Phase {
	phase := Phase{Name: name}
	var staying []storageNode
	for _, n := range s.nodes {
		if stays(n) {
			staying = append(staying, n)
		} else if s.isNeeded(n.id) {
			phase.LostBytes += n.declaredBytes + int64(n.replicas)*r.FillerBytes
		}
	}
	phase.BoundSeconds = float64(phase.LostBytes) / float64(r.allowedBytesPerS(staying))
	return phase
}

// settled returns a condition that holds once the planner has finished balancing the initial layout
// and the bank's hot ranges.
func (r *run) settled() func(snapshot) bool {
	rested := after(stillFor)
	tooLong := after(maxSettling)
	return func(s snapshot) bool {
		// A range that is appended to keeps the planner busy for good.
		if s.copies > 0 && r.AppendBytesPerS == 0 {
			rested = after(stillFor)
		}
		return rested(s) || tooLong(s) || len(s.live()) < len(s.nodes)
	}
}

// after returns a condition that holds once d has passed.
func after(d time.Duration) func(snapshot) bool {
	end := time.Now().Add(d)
	return func(snapshot) bool { return time.Now().After(end) }
}

// measure runs a phase from now until over is true, fills in its figures, and reports it.
func (r *run) measure(ctx context.Context, phase Phase, over func(snapshot) bool) error {
	r.waits.take()
	began := time.Now()
	copiedBefore := r.observer.latest.copiedBytes
	appendedBefore := r.appender.bytes.Load()
	err := r.await(ctx, phase.Name+" is over", func(s snapshot) bool {
		phase.PeakCopies = max(phase.PeakCopies, s.copies)
		phase.PeakBytesPerS = max(phase.PeakBytesPerS, r.observer.copiedIn[time.Now().Unix()-1])
		return over(s)
	})
	if err != nil {
		return err
	}
	waitsMicros := r.waits.take()
	phase.Seconds = time.Since(began).Seconds()
	phase.Commits = waitsMicros.TotalCount()
	phase.P50Ms = float64(waitsMicros.ValueAtPercentile(50)) / 1000
	phase.P99Ms = float64(waitsMicros.ValueAtPercentile(99)) / 1000
	phase.CopiedBytes = r.observer.latest.copiedBytes - copiedBefore
	phase.AppendedBytes = r.appender.bytes.Load() - appendedBefore
	phase.Ranges = len(r.observer.latest.ranges)
	if phase.Name == "quiet" {
		r.quietMs = phase.P99Ms
	}
	if r.quietMs > 0 {
		phase.OverQuiet = phase.P99Ms / r.quietMs
	}
	if phase.BoundSeconds > 0 {
		phase.OverBound = phase.Seconds / phase.BoundSeconds
	}
	r.report.Phases = append(r.report.Phases, phase)
	r.Progress(phase)
	return nil
}

// await polls the cluster until done.
func (r *run) await(ctx context.Context, what string, done func(snapshot) bool) error {
	ctx, cancel := context.WithTimeout(ctx, awaitTimeout)
	defer cancel()
	for {
		err := r.observer.poll(ctx)
		if err == nil && done(r.observer.latest) {
			return nil
		}
		if !machine.Sleep(ctx, pollEvery) {
			return fmt.Errorf("gave up waiting until %s: %w", what, errors.Join(ctx.Err(), err))
		}
	}
}

// waits collects the times that transfers took. It is safe for concurrent use.
type waits struct {
	mu     sync.Mutex
	micros *hdrhistogram.Histogram
}

func newWaits() *waits {
	return &waits{micros: hdrhistogram.New(1, awaitTimeout.Microseconds(), 3)}
}

func (w *waits) add(wait time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	_ = w.micros.RecordValue(min(wait, awaitTimeout).Microseconds()) // It is within the bounds.
}

// take returns the waits since the last call.
func (w *waits) take() *hdrhistogram.Histogram {
	w.mu.Lock()
	defer w.mu.Unlock()
	taken := w.micros
	w.micros = newWaits().micros
	return taken
}
