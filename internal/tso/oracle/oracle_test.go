package oracle

import (
	"slices"
	"sync"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/ledgerline/meridian/client/timestamp"
)

func TestBatchesRiseStayInOneMillisecondAndStayBelowTheCeiling(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		floor := timestamp.At(rapid.Int64Range(0, 5000).Draw(t, "floor"))
		ceiling := CeilingAbove(floor, rapid.Int64Range(-5000, 5000).Draw(t, "clock"))
		o := New(floor, ceiling)
		previous := floor
		for range 100 {
			count := rapid.Uint32Range(1, timestamp.MaxCount).Draw(t, "count")
			last, ok := o.Take(count, rapid.Int64Range(-1e13, 1e13).Draw(t, "clock"))
			first := last - timestamp.Timestamp(count) + 1
			if ok && (first <= previous || first.Millis() != last.Millis() || last >= ceiling) {
				t.Fatalf("%d to %d, after %d and below %d", first, last, previous, ceiling)
			}
			previous = max(previous, last)
		}
	})
}

func TestConcurrentTakersShareNothing(t *testing.T) {
	o := New(0, timestamp.At(1000))
	taken := make([]timestamp.Timestamp, 8*10_000)
	var takers sync.WaitGroup
	for share := range slices.Chunk(taken, 10_000) {
		takers.Go(func() {
			for i := range share {
				share[i], _ = o.Take(1, int64(i/100))
			}
		})
	}
	takers.Wait()
	slices.Sort(taken)
	if taken[0] == 0 || len(slices.Compact(slices.Clone(taken))) != len(taken) {
		t.Fatal("a timestamp was refused, or given twice")
	}
}

func TestAGreedyClientCannotPushTimeAway(t *testing.T) {
	o := New(0, CeilingAbove(0, 0))
	var last timestamp.Timestamp
	var proposedAt time.Duration
	for now := time.Duration(0); now < time.Minute; now += time.Millisecond {
		for ts, ok := o.Take(
			timestamp.MaxCount, now.Milliseconds(),
		); ok; ts, ok = o.Take(timestamp.MaxCount, now.Milliseconds()) {
			last = ts
		}
		if ceiling, due := Wanted(o.Issued(), timestamp.Timestamp(o.ceiling.Load()),
			now.Milliseconds(), now-proposedAt); due {
			o.Raise(ceiling)
			proposedAt = now
		}
	}
	ahead := last.Millis() - time.Minute.Milliseconds()
	if ahead > WindowMillis+MarginMillis || ahead < 0 {
		t.Fatalf("timestamps are %d ms ahead", ahead)
	}
}

func TestTheClockBelievesAMajorityThatInsists(t *testing.T) {
	const (
		start = earliestMillis * 2
		hour  = 3_600_000
	)
	var c Clock
	c.Resume(0, start, []int64{start, start, start + hour}, 2)
	ahead := func(now time.Duration, step int64) int64 {
		wall := start + now.Milliseconds()
		c.Steer(now, []int64{wall, wall + step, wall + step}, 2, 0)
		return c.Millis(now) - wall
	}
	for _, step := range []struct {
		at         time.Duration
		by, leaves int64
	}{
		{time.Second, 500, 500},
		{time.Minute, hour, 500},
		{10 * time.Minute, 2 * AbsurdStepMillis, 500},
		{11 * time.Minute, hour, hour},
		{20 * time.Minute, 0, hour - 1},
	} {
		if got := ahead(step.at, step.by); got != step.leaves {
			t.Errorf("at %v a step of %d ms leaves the clock %d ms ahead, not %d",
				step.at, step.by, got, step.leaves)
		}
	}
}
