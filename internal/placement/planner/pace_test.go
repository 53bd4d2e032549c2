package planner

import (
	"encoding/binary"
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// zones is a cluster of three zones, with one replica of each range in each. The nodes of the third
// lead nothing, and send no heartbeat after the first round.
type zones struct {
	*Planner
	tb            testing.TB
	nodeCount     int
	rangeCount    int
	clock         time.Duration
	thirdZoneRuns bool
}

func newZones(tb testing.TB, nodeCount, rangeCount int, spread string) *zones {
	policy := DefaultPolicy()
	policy.Rules[0].Spread = spread
	z := &zones{Planner: New(rangemap.New(), policy, 1), tb: tb, rangeCount: rangeCount}
	for range nodeCount / 3 * 3 {
		z.addNode()
	}
	for i := range rangeCount {
		z.report(i, i%(nodeCount/3), 1)
	}
	z.thirdZoneRuns = true
	for z.ranges.Backlog() > 0 || z.clock < time.Second {
		z.run(100*time.Millisecond, nil)
	}
	z.thirdZoneRuns = false
	return z
}

func (z *zones) addNode() {
	labels := map[string]string{
		"zone": fmt.Sprint(z.nodeCount % 3), "rack": fmt.Sprint(z.nodeCount / 60),
	}
	z.nodeCount++
	id := rangemap.NodeID(z.nodeCount)
	z.ranges.PutNode(rangemap.NodeRecord{ID: id, Labels: labels, State: rangemap.Serving}, z.clock)
}

// report puts range i on the three nodes of a row.
func (z *zones) report(i, row int, confVer uint64) {
	bound := func(i int) []byte {
		if i%z.rangeCount == 0 {
			return nil
		}
		return binary.BigEndian.AppendUint32(nil, uint32(i))
	}
	r := rangemap.Range{
		ID: rangemap.RangeID(i + 1), Start: bound(i), End: bound(i + 1), Bytes: 90e6, Fresh: true,
		Epoch: rangemap.Epoch{Version: 1, ConfVer: confVer}, Leader: rangemap.NodeID(3*row + 1),
	}
	for zone := range rangemap.NodeID(3) {
		node := r.Leader + zone
		r.Replicas = append(r.Replicas, rangemap.Replica{ID: uint64(node), Node: node})
	}
	if err := z.ranges.Report(r); err != nil {
		z.tb.Fatal(err)
	}
}

func (z *zones) run(span time.Duration, pacer Pacer) {
	for end := z.clock + span; z.clock < end; z.clock += 100 * time.Millisecond {
		for _, n := range z.ranges.Nodes() {
			if z.thirdZoneRuns || n.ID%3 != 0 {
				stats := rangemap.NodeStats{CapacityBytes: 1 << 43, Inherited: []rangemap.Copy{}}
				_ = z.ranges.Heartbeat(n.ID, stats, true, z.clock) // The node is known.
			}
		}
		if timer, isTimed := pacer.(*sliceTimer); isTimed {
			for rounds := 0; rounds == 0 || (rounds < 5 && z.WasCutShort()); rounds++ {
				timer.time(func() { z.PlanInSlices(z.clock, pacer) })
			}
		} else {
			z.PlanInSlices(z.clock, pacer)
		}
	}
}

// endWaits makes every repair due, which only waking the held tasks can show.
func (z *zones) endWaits() {
	policy := z.Policy()
	policy.Settings.RepairWait = 10 * time.Second
	policy.Settings.RackWait = 10 * time.Second
	policy.Settings.ZoneWait = 10 * time.Second
	z.SetPolicy(policy)
}

// meddler pauses at every chance.
type meddler func()

func (meddler) BeginSlice()       {}
func (meddler) IsSliceOver() bool { return true }
func (meddler) SlicesUsed() int   { return 0 }
func (m meddler) Pause([]Step)    { m() }

func TestEveryRangeOfADeadZoneIsWokenByOneChangeOfPolicy(t *testing.T) {
	const ranges = 12 * wakeStride
	z := newZones(t, 9, ranges, "zone")
	z.run(20*time.Second, nil)
	z.endWaits()
	z.run(5*time.Second, nil)
	if progress := z.Progress(); progress.Blocked+progress.Moves != ranges {
		t.Errorf("not every range has been woken: %+v", progress)
	}
}

// During the pauses nodes join, ranges move to them, and the operator wakes all tasks again.
func TestEveryRangeOfADeadZoneIsReviewedWhateverHappensInThePauses(t *testing.T) {
	const ranges = 40 * wakeStride
	z := newZones(t, 9, ranges, "zone")
	pauses := 0
	pacer := meddler(func() {
		pauses++
		if pauses%5000 == 0 && pauses < 10*ranges {
			for range 3 {
				z.addNode()
			}
		}
		if pauses%71 == 0 || pauses%5000 == 0 {
			z.report(pauses%ranges, z.nodeCount/3-1, uint64(pauses))
		}
	})
	z.run(20*time.Second, pacer)
	z.run(time.Second, nil)
	if got := z.Progress().Waiting; got < ranges/2 {
		t.Fatalf("only %d ranges wait for the zone, so this shows nothing", got)
	}
	z.endWaits()
	z.run(20*time.Second, pacer)
	z.run(20*time.Second, nil)
	progress := z.Progress()
	if progress.Waiting != 0 || progress.Degraded != ranges {
		t.Errorf("not every range has been woken: %+v", progress)
	}
	if why := z.Explain()[0]; why.Cause != NoTarget || why.Ranges != progress.Blocked {
		t.Errorf("%d ranges are blocked, and %d wait because %v", progress.Blocked, why.Ranges, why)
	}
}

// sliceTimer measures the longest round, and the longest slice if those are to take 2 ms.
type sliceTimer struct {
	began                      time.Time
	longestSlice, longestRound time.Duration
	slices                     int
}

func (s *sliceTimer) SlicesUsed() int { return s.slices }

func (s *sliceTimer) IsSliceOver() bool { return time.Since(s.began) >= 2*time.Millisecond }

func (s *sliceTimer) Pause([]Step) {
	s.slices++
	s.longestSlice = max(s.longestSlice, time.Since(s.began))
	s.began = time.Now()
}

func (*sliceTimer) BeginSlice() {} // No node joins in its pauses.

func (s *sliceTimer) time(round func()) {
	began := time.Now()
	s.began = began
	s.slices = 0
	round()
	s.Pause(nil)
	s.longestRound = max(s.longestRound, time.Since(began))
}

func liveHeapBytes() float64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

func BenchmarkADeadZone(b *testing.B) {
	for _, size := range []struct{ nodes, ranges int }{{501, 4e6}, {1002, 2e6}} {
		for _, spread := range []string{"zone", ""} {
			b.Run(fmt.Sprintf("nodes=%d/spread=%s", size.nodes, spread), func(b *testing.B) {
				var timer sliceTimer
				for b.Loop() {
					z := newZones(b, size.nodes, size.ranges, spread)
					before := liveHeapBytes()
					z.run(70*time.Second, &timer)
					b.ReportMetric((liveHeapBytes()-before)/(1<<20), "MiB-of-tasks")
					timer.time(z.endWaits)
					z.run(70*time.Second, &timer)
					timer.time(func() { z.Explain() })
				}
				b.ReportMetric(timer.longestSlice.Seconds()*1e3, "ms/longest-slice")
				b.ReportMetric(timer.longestRound.Seconds()*1e3, "ms/longest-round")
			})
		}
	}
}

func TestANodeCountsAsSlowOnlyWhileFewAre(t *testing.T) {
	for slowNodes, counts := range map[rangemap.NodeID]bool{4: true, 7: false} {
		z := newZones(t, 12, 40, "")
		for id := range slowNodes {
			stats := rangemap.NodeStats{CapacityBytes: 1 << 43, Slow: true}
			_ = z.ranges.Heartbeat(id+1, stats, true, z.clock)
		}
		z.Plan(z.clock + surveyEvery)
		if isSlow := z.Trouble(1).Cause == Slow; isSlow != counts {
			t.Errorf("with %d slow nodes of 12, one counts as slow: %v", slowNodes, isSlow)
		}
	}
}

// sliceCounter pauses at every chance, and counts each pause as a slice.
type sliceCounter int

func (*sliceCounter) BeginSlice()       {}
func (*sliceCounter) IsSliceOver() bool { return true }
func (c *sliceCounter) SlicesUsed() int { return int(*c) }
func (c *sliceCounter) Pause([]Step)    { *c++ }

func TestARoundBesideADeadZoneIsShortAndLeavesNothingOut(t *testing.T) {
	const ranges = 300
	z := newZones(t, 9, ranges, "zone")
	policy := z.Policy()
	policy.Paused = true // Balancing takes slices of its own.
	z.SetPolicy(policy)
	cutShort := 0
	for range 400 {
		var pauses sliceCounter
		moves := z.Progress().Moves
		z.run(100*time.Millisecond, &pauses)
		if int(pauses) > 9+moves {
			t.Fatalf("a round had %d slices", pauses)
		}
		if z.WasCutShort() {
			cutShort++
		}
	}
	if degraded := z.Progress().Degraded; degraded != ranges || cutShort == 0 {
		t.Errorf("%d ranges are degraded, after %d rounds were cut short", degraded, cutShort)
	}
}

func TestWalksThatAreCutShortGiveEveryNodeItsTurn(t *testing.T) {
	const nodes = 9
	z := newZones(t, nodes, 30, "")
	z.Plan(z.clock)
	turns := map[*node]int{}
	next := 0
	for range nodes {
		z.pacer = new(sliceCounter)
		for n := range z.walkNodes(&next) {
			turns[n]++
			z.mayPause()
		}
	}
	for _, n := range z.Planner.nodes.all {
		if turns[n] != slicesForWalk {
			t.Errorf("node %d had %d turns", n.ID, turns[n])
		}
	}
}

// joiner lets a node join in each pause. Only its first slice, and a survey, take any time.
type joiner struct {
	*zones
	pauses, nodesAtBeginning int
}

func (j *joiner) BeginSlice()       { j.nodesAtBeginning = len(j.Planner.nodes.all) }
func (j *joiner) IsSliceOver() bool { return j.nodesAtBeginning != len(j.Planner.nodes.all) }
func (j *joiner) SlicesUsed() int   { return j.pauses }

func (j *joiner) Pause([]Step) {
	j.pauses++
	j.addNode()
}

func TestTheSurveyOfJoiningNodesDoesNotUseASliceUp(t *testing.T) {
	pacer := &joiner{zones: newZones(t, 60, 60, "")}
	pacer.PlanInSlices(pacer.clock+surveyEvery, pacer)
	if pacer.pauses != 1 {
		t.Errorf("a round with one long slice paused %d times, each for a survey", pacer.pauses)
	}
}
