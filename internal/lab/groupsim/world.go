// Package groupsim runs the shipped cores of a coordinator group (leadership, oracle and batch) on simulated
// clocks, disks and networks. One seed decides everything, so a failure can be replayed exactly.
package groupsim

import (
	"container/heap"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/ledgerline/meridian/internal/leadership"
)

// epochMillis is the true time at which every world begins.
const epochMillis = 1_800_000_000_000

// World is a group, a relay, and a client at each door.
type World struct {
	// Trace, if set, gets a line for each fault and each change of leader.
	Trace io.Writer
	// Latency is one way, and up to as much again. Loss is also the chance of a copy that is up to two seconds late.
	Latency time.Duration
	Loss    float64

	random *rand.Rand
	now    time.Duration
	events events
	posted uint64

	Members []*Member
	relay   *host
	cuts    map[[2]*host]bool
	judge   judge
}

// host is what members and the relay have in common.
type host struct {
	world *World
	name  string
	// life counts starts and kills, so that a dead process's timers do not fire in its successor.
	life   int
	door   *door
	frozen bool
	// deferred happens at the thaw.
	deferred []func()
	// The steady clock runs at rate, and has missed what passed while it stood still.
	rate   float64
	missed time.Duration
}

func (h *host) steady() time.Duration {
	return time.Hour + time.Duration(float64(h.world.now-h.missed)*h.rate)
}

// New starts a group with empty disks.
func New(seed uint64, size int, leaseOnly bool) *World {
	w := &World{random: rand.New(rand.NewPCG(seed, 0)), Latency: 200 * time.Microsecond, cuts: map[[2]*host]bool{}, judge: newJudge()}
	var peers leadership.Members
	for range size {
		m := w.addMember()
		m.LeaseOnly = leaseOnly
		peers = append(peers, m.listed())
	}
	for _, m := range w.Members {
		m.peers = peers
		m.Start()
	}
	w.relay = &host{world: w, name: "relay", rate: 1}
	w.relay.openDoor(nil)
	return w
}

// Now is the true time since the world began.
func (w *World) Now() time.Duration { return w.now }

// Run lets time pass.
func (w *World) Run(d time.Duration) { w.RunUntil(d, func() bool { return false }) }

// RunUntil lets time pass until a condition holds, and reports whether it did within the limit.
func (w *World) RunUntil(limit time.Duration, reached func() bool) bool {
	end := w.now + limit
	for !reached() {
		if len(w.events) == 0 || w.events[0].at > end {
			w.now = end
			return false
		}
		e := heap.Pop(&w.events).(*event)
		w.now = e.at
		e.do()
	}
	return true
}

func (w *World) after(d time.Duration, do func()) {
	w.posted++
	heap.Push(&w.events, &event{w.now + max(d, 0), w.posted, do})
}

// after is a timer of the host's present process.
func (h *host) after(d time.Duration, do func()) {
	life := h.life
	h.world.after(d, func() {
		h.run(func() {
			if h.life == life {
				do()
			}
		})
	})
}

func (h *host) run(do func()) {
	if h.frozen {
		h.deferred = append(h.deferred, do)
	} else if h.door != nil {
		do()
	}
}

// send delivers to whichever process is there when the message arrives, even one that started later.
func (w *World) send(from, to *host, deliver func()) {
	if w.cuts[[2]*host{from, to}] {
		return
	}
	arrive := func() { to.run(deliver) }
	if w.random.Float64() >= w.Loss {
		w.after(w.Latency+w.upTo(w.Latency), arrive)
	}
	if w.random.Float64() < w.Loss {
		w.after(w.upTo(2*time.Second), arrive)
	}
}

func (w *World) upTo(d time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(d) + 1))
}

// Cut loses what one member sends to another.
func (w *World) Cut(from, to *Member) {
	w.tracef("cut %s -> %s", from.name, to.name)
	w.cuts[[2]*host{&from.host, &to.host}] = true
}

// Isolate cuts members off from the others, both ways. The relay still reaches everyone.
func (w *World) Isolate(side ...*Member) {
	inside := map[*Member]bool{}
	for _, m := range side {
		inside[m] = true
	}
	for _, a := range w.Members {
		for _, b := range w.Members {
			if inside[a] != inside[b] {
				w.Cut(a, b)
			}
		}
	}
}

// Heal ends every cut.
func (w *World) Heal() {
	w.tracef("heal")
	clear(w.cuts)
}

// Leader is the member that serves in the highest term so far, or nil.
func (w *World) Leader() *Member {
	for _, m := range w.Members {
		if m.node != nil && m.stance.Leads() && m.stance.Fence() == w.judge.newest {
			return m
		}
	}
	return nil
}

func (w *World) tracef(format string, args ...any) {
	if w.Trace != nil {
		fmt.Fprintf(w.Trace, "%9.4fs %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

type event struct {
	at    time.Duration
	order uint64
	do    func()
}

type events []*event

func (e events) Len() int { return len(e) }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].order < e[j].order
}
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(*event)) }
func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}
