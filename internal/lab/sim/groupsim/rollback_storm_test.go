package groupsim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

func millisBelow(random *rand.Rand, limit int) time.Duration {
	return time.Duration(random.IntN(limit)) * time.Millisecond
}

// disturb makes short faults. Only the victim restarts, so the others keep the time.
func (w *World) disturb(random *rand.Rand, victim *Member, span time.Duration) {
	for end := w.Now() + span; w.Now() < end; {
		m := w.Members[random.IntN(len(w.Members))]
		other := w.Members[random.IntN(len(w.Members))]
		switch fault := random.IntN(10); {
		case fault < 2:
			w.Isolate(m)
		case fault == 2 && m != other:
			w.Cut(m, other)
		case fault == 3 || fault == 4:
			w.Heal()
		case fault == 5 && w.Leader() != nil:
			w.Leader().Do(func(n *leadership.Node, now leadership.Time) { _ = n.Handover(now, "") })
		case fault == 6 && m != victim && !m.frozen:
			m.Freeze(millisBelow(random, 300), false)
		case fault == 7 && end-w.Now() > 50*time.Millisecond:
			victim.Kill()
			victim.Start()
		}
		w.Run(min(millisBelow(random, 600), end-w.Now()))
	}
}

// takeForSame tells the checker that a process has been resumed as another.
func (c *checker) takeForSame(earlier, resumed process) {
	for held, p := range c.granters {
		if p == earlier {
			c.granters[held] = resumed
		}
	}
	for fence, p := range c.leaders {
		if p == earlier {
			c.leaders[fence] = resumed
		}
	}
}

// rollbackStorm puts one member back with its memory by 2 to 4 s, amid other faults.
func rollbackStorm(seed uint64) *World {
	random := rand.New(rand.NewPCG(seed, 1))
	size := 3 + 2*random.IntN(2)
	level := 1 + min(random.IntN(4), 1)
	place := random.IntN(size)
	prelude := random.Uint64()
	runPrelude := func() *World {
		w := NewAtLevel(seed, size, level)
		w.Serves(time.Second)
		w.Run(4 * time.Second)
		span := time.Duration(prelude%1000) * time.Millisecond
		w.disturb(rand.New(rand.NewPCG(prelude, 2)), w.Members[place], span)
		return w
	}
	w := runPrelude()
	victim := w.Members[place]
	snapshot := runPrelude().Members[place]
	w.disturb(random, victim, 2100*time.Millisecond+millisBelow(random, 2000))
	w.checker.takeForSame(process{victim.name, snapshot.life}, process{victim.name, victim.life})
	victim.putBackTo(snapshot, time.Duration(random.IntN(2))*millisBelow(random, 200))
	if dying := random.IntN(2 * size); dying < size && dying != place {
		w.Members[dying].Kill()
	}
	if random.IntN(2) == 0 {
		w.Heal()
	}
	w.Run(time.Second)
	w.Heal()
	w.Run(2 * time.Second)
	return w
}

func TestRollbackStorms(t *testing.T) {
	all := []uint64{103, 336, 1078, 9200400, 9200456, 9200457, 9200580} // These once failed.
	for i := range *seeds / 20 {
		all = append(all, *first+i)
	}
	for _, seed := range all {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if v := rollbackStorm(seed).Violations(); v != nil {
				t.Fatal(strings.Join(v, "\n"))
			}
		})
	}
}

// jostle makes faults in quick succession, so that they meet elections and takeovers halfway.
func (w *World) jostle(random *rand.Rand, victim *Member, span time.Duration) {
	for end := w.Now() + span; w.Now() < end; {
		if random.IntN(6) == 0 {
			slow := w.Members[random.IntN(len(w.Members))]
			slow.DiskTime = time.Millisecond + millisBelow(random, 1+200*random.IntN(2))
		}
		w.disturb(random, victim, min(millisBelow(random, 150), end-w.Now()))
	}
}

// roughRollbackStorm adds distance, lost and late messages, slow disks, a hypervisor that sets the
// clocks, and faults that go on after the rollback.
func roughRollbackStorm(seed uint64, trace io.Writer) *World {
	random := rand.New(rand.NewPCG(seed, 3))
	size := 3 + 2*random.IntN(2)
	level := 1 + min(random.IntN(4), 1)
	place := random.IntN(size)
	prelude := random.Uint64()
	runPrelude := func(trace io.Writer) *World {
		random := rand.New(rand.NewPCG(prelude, 4))
		w := NewAtLevel(seed, size, level)
		w.Trace = trace
		w.Serves(time.Second)
		w.Latency += time.Duration(random.IntN(2)) * millisBelow(random, 15)
		w.Loss = float64(random.IntN(2)) * random.Float64() / 20
		w.Run(500 * time.Millisecond)
		w.jostle(random, w.Members[place], millisBelow(random, 500))
		return w
	}
	w := runPrelude(trace)
	victim := w.Members[place]
	snapshot := runPrelude(nil).Members[place]
	w.tracef("take a snapshot of %s", victim.name)
	w.disturb(random, victim, 1100*time.Millisecond+millisBelow(random, 1000))
	w.jostle(random, victim, time.Second)
	victim.DiskTime = time.Millisecond // The rollback waits for a moment between two writes.
	w.checker.takeForSame(process{victim.name, snapshot.life}, process{victim.name, victim.life})
	victim.putBackTo(snapshot, time.Duration(random.IntN(2))*millisBelow(random, 200))
	clocksSet := random.IntN(3)
	w.tracef("put %s back, and set %d of its clocks", victim.name, clocksSet)
	if clocksSet >= 1 {
		victim.WallOffset = 0
	}
	if clocksSet == 2 {
		victim.missed = 0
	}
	if dying := random.IntN(2 * size); dying < size && dying != place {
		w.Members[dying].Kill()
	}
	if random.IntN(2) == 0 {
		w.Heal()
	}
	w.jostle(random, victim, millisBelow(random, 2500))
	w.Heal()
	w.Run(1500 * time.Millisecond)
	return w
}

func TestRoughRollbackStorms(t *testing.T) {
	for i := range *seeds / 20 {
		seed := *first + i
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var trace strings.Builder
			if v := roughRollbackStorm(seed, &trace).Violations(); v != nil {
				t.Fatal(trace.String())
			}
		})
	}
}
