package groupsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// sites are the round trips in milliseconds from the leader to each follower, and between those.
type sites [3]time.Duration

// stall is the longest wait through a fault of the leader, at the followers' frontends and at a
// relay in the leader's site. Each of those gets a request every millisecond.
func (r sites) stall(seed uint64, fault func(*World, *Member)) (longest time.Duration, w *World) {
	s := newService(seed, "r")
	s.sharesPolls = true
	s.Latency = 20 * time.Microsecond
	leader := s.Leader()
	siteOf := map[string]int{}
	for i, m := range (scene{World: s.World}).followers() {
		siteOf[m.name] = i + 1
	}
	// The sites drift apart slowly, since the detector would learn a sudden step as noise.
	const drift = 4 * time.Second
	s.Apart = func(from, to string) time.Duration {
		if siteOf[from] == siteOf[to] {
			return 0
		}
		return r[siteOf[from]+siteOf[to]-1] * time.Millisecond / 2 * min(s.now, drift) / drift
	}
	s.Run(5 * time.Second)
	var request func(*frontend)
	request = func(f *frontend) {
		sent := s.newRequest()
		f.queue.Add(f.monotonic(), sent.count, func(last timestamp.Timestamp, by leadership.Fence) {
			s.receive(f.name, sent, last, by)
			longest = max(longest, s.now-sent.sent)
		})
		f.tick()
		f.after(time.Millisecond, func() { request(f) })
	}
	for _, f := range s.frontends {
		if f.member != leader {
			request(f)
		}
	}
	s.Run(2*time.Second + s.upTo(100*time.Millisecond))
	longest = 0
	fault(s.World, leader)
	s.Run(3 * time.Second)
	return longest, s.World
}

// BenchmarkStall reports simulated time, so it needs only -benchtime 1x.
func BenchmarkStall(b *testing.B) {
	faults := []struct {
		name string
		do   func(*World, *Member)
	}{
		{"frozen", func(_ *World, m *Member) { m.Freeze(2*time.Second, false) }},
		{"killed", func(_ *World, m *Member) { m.Crash() }},
		{"stopped", func(_ *World, m *Member) { m.Do((*leadership.Node).Retire) }},
		{"hiccup", func(_ *World, m *Member) { m.Freeze(hiccup, false) }},
	}
	for _, fault := range faults {
		for _, r := range []sites{{2, 2, 2}, {20, 20, 20}, {60, 60, 60}, {10, 70, 60}} {
			b.Run(fmt.Sprintf("%s/%d-%d-%d", fault.name, r[0], r[1], r[2]), func(b *testing.B) {
				var stalls []time.Duration
				for seed := range uint64(9) {
					stall, w := r.stall(seed, fault.do)
					if w.Violations() != nil {
						b.Fatal(w.Violations())
					}
					stalls = append(stalls, stall)
				}
				slices.Sort(stalls)
				b.ReportMetric(stalls[len(stalls)/2].Seconds()*1000, "median-ms")
				b.ReportMetric(slices.Max(stalls).Seconds()*1000, "worst-ms")
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}
