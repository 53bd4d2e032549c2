package linkmap

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/quorum"
	"github.com/ledgerline/meridian/internal/lab/mutant"
)

// burdenLeaders makes whoever leads slow for 2 s in every 15 s, by 4 to 18 ms.
func (w *world) burdenLeaders() {
	w.spoil(func() string { return w.group.Leader }, func(l *quorum.Link) {
		const period = 15 * time.Second
		if w.now%period < 2*time.Second {
			burst := rand.New(rand.NewPCG(uint64(w.now/period), 0))
			l.RoundTrip += 4*ms + time.Duration(burst.Int64N(int64(14*ms)))
		}
	})
}

func TestLeadershipStaysThoughLeadingIsSlowInBursts(t *testing.T) {
	t.Parallel()
	w := newWorld(4)
	w.burdenLeaders()
	for range 10 {
		w.run(time.Minute)
		w.group.Leader = map[string]string{"a": "b", "b": "c", "c": "a"}[w.group.Leader]
		w.group.Fence.Term++
	}
	w.expect(t, "with an election each minute", 1, 2)
}

func TestAFaultyLeaderGoesDespiteTheBackoff(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		fault  func(*quorum.Link)
		within time.Duration
	}{
		"cut off": {silent, 600 * ms},
		"slow":    {slow(10 * ms), firstPatience + time.Second},
	} {
		w := newWorld(4)
		w.spoil(func() string { return w.group.Leader }, slow(200*ms))
		w.condition = onlyToMembers(w.condition)
		w.run(10 * time.Second)
		w.expect(t, "leading is very slow", 1, 1)
		w.condition = nil
		w.run(time.Minute)
		w.spoil(is(w.group.Leader), c.fault)
		w.run(c.within)
		w.expect(t, name, 2, 2)
	}
}

// onlyToMembers leaves a condition's victim its own view of the others.
func onlyToMembers(condition func(string, *quorum.Link)) func(string, *quorum.Link) {
	return func(_ string, l *quorum.Link) { condition("", l) }
}

func TestOneSickLeaderAfterAnotherGoesAtOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(4)
	pausing := func(l *quorum.Link) {
		if w.now%(400*ms) < 100*ms {
			l.RoundTrip += 40 * ms
		}
	}
	faults := []func(*quorum.Link){slow(20 * ms), w.lossy(0.19), pausing, slow(5 * ms)}
	for i, fault := range faults {
		w.spoil(is(w.group.Leader), fault)
		for began := w.now; len(w.moves) == i && w.now-began < 5*time.Second; {
			w.run(BusyEvery)
		}
		w.run(4 * time.Second)
		w.expect(t, "a sick leader", i+1, i+1)
		w.condition = nil
		w.run(20 * time.Second)
	}
}

func TestAHandoverThatFailsRaisesNoBackoff(t *testing.T) {
	var m Map
	group := Group{Self: "a", Leader: "a", Members: Members{{Name: "a"}, {Name: "b"}}}
	m.Observe(0, group)
	before := m.judge.backoff(0)
	failing := Handover{To: "b", Slow: "a", Automatic: true, Backoff: before.raised(20 * ms)}
	m.Announce(time.Minute, failing)
	now := time.Minute + probationEnd + BusyEvery
	m.Review(now)
	if after := m.judge.backoff(now); after != before {
		t.Errorf("the backoff is %+v, and %+v was expected", after, before)
	}
}

func TestASmallGainMovesNoLeaderThatIsSettlingOrHasLittleLoad(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*world){
		"settling":    func(w *world) { w.group.IsSettling = true },
		"little load": func(w *world) { w.alter = func(r *Report) { r.Load = 10 } },
	} {
		w := newWorld(4)
		prepare(w)
		w.spoil(is("a"), slow(7*ms))
		w.run(10 * time.Second)
		w.expect(t, name, 0, 0)
		w.spoil(is("a"), silent)
		w.run(600 * ms)
		w.expect(t, name+", and cut off", 1, 1)
	}
}

func TestEachLapseInTheBackoffIsCaught(t *testing.T) {
	caught := func(by, file, old, edited string) {
		mutant.Caught(t, "./internal/consensus/linkmap", by, "expected",
			mutant.Edit{File: "internal/consensus/linkmap/" + file, Old: old, New: edited})
	}
	caught("TestLeadershipStaysThough", "backoff.go", "j.setBackoff(now, handover.Backoff)", "")
	caught("TestOneSickLeader", "backoff.go", "j.setBackoff(now, j.probation.before)", "")
	caught("TestASmallGain", "backoff.go", "if m.group.IsSettling {", "if false {")
	caught("TestASmallGain", "judge.go", "if load < busyLoad {", "if false {")
	caught("TestAFaultyLeader", "judge.go", "isUrgent := isCutOff ||", "_ = isCutOff; isUrgent :=")
}
