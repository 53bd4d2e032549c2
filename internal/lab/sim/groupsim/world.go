// Package groupsim is a deterministic simulator of a coordinator group. It runs the shipped cores
// (leadership, oracle and batch) on simulated clocks, disks and networks, in one goroutine. One
// seed decides everything, so a failure can be replayed exactly.
//
// A [World] has the members, a relay, and a client at each frontend. A checker sees every answer
// and every state, and compares them with the promises. A storm is a run with faults drawn at
// random ([Storm]). The tests add scenarios that set up one hard case each, and mutants that show
// that each safeguard is needed.
package groupsim

import (
	"container/heap"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/version"
)

// beginMillis is the true time at which every world begins.
const beginMillis = 1_800_000_000_000

// World is a group, a relay, and a client at each frontend.
type World struct {
	// Trace, if set, gets a line for each fault and each change of leader.
	Trace io.Writer
	// A message takes between Latency and twice that. Loss is the chance that it is lost, and also
	// the chance that a copy of it arrives up to 2 s late.
	Latency time.Duration
	Loss    float64
	// Apart, if set, adds to Latency the time that a message takes between two hosts, by name.
	Apart func(from, to string) time.Duration
	// BitsPerSecond, if set, gives the members' messages a cost by their size (wire.go).
	BitsPerSecond float64
	// BlocksUDP makes small messages wait behind large ones. It needs BitsPerSecond.
	BlocksUDP bool
	// HeartbeatsOnly keeps the frontends' unanswered polls from the failure detector.
	HeartbeatsOnly bool
	// RelayWaited, if set, is told how long each request at the relay has waited.
	RelayWaited func(time.Duration)
	// Paired makes the relay's traffic and delays depend on the time alone, so that they are the
	// same in two runs whose members behave differently.
	Paired bool
	// Quiet stops the clients' requests.
	Quiet bool
	// Origin is what the cluster is founded with. It must be set before any time passes.
	Origin leadership.Origin

	random *rand.Rand
	now    time.Duration
	events events
	posted uint64
	// firstLevel is the MaxFormatLevel of each new machine.
	firstLevel int
	// newestFormatLevel is the highest MaxFormatLevel that any member has been started with.
	newestFormatLevel int
	// advised says that the group came to need an operator at the end of a storm.
	advised bool

	// Members are the machines at the members' addresses. displaced are second machines that run
	// copies of the same members. They can send to the others, and frontends reach them, but no
	// member's message does.
	Members   []*Member
	displaced []*Member
	relay     *host
	cuts      map[[2]*host]bool
	wires     map[[2]*host]*wire
	checker   checker
	// keepers is empty unless AddKeepers has been called.
	keepers []*keeper
	// watch, if set, sees everything that a process asks its shell to do.
	watch func(*Member, leadership.Ready)
	// loses, if set, decides on arrival which of the members' messages are lost.
	loses func(from, to *Member, message leadership.Message) bool
	// rewrites, if set, may change a message on arrival, as into one of an earlier release.
	rewrites func(from, to *Member, message *leadership.Message)
	// waitEnds is when the last wait of a recovery or a restore is over.
	waitEnds time.Duration
	// nodesWallOffset is the error of the storage nodes' clocks, in a world without keepers.
	nodesWallOffset time.Duration
	// watchLag is how slow the clock is from which an operator reads the time.
	watchLag time.Duration
}

// machines are all that may run a member.
func (w *World) machines() []*Member {
	if len(w.displaced) == 0 {
		return w.Members
	}
	return slices.Concat(w.Members, w.displaced)
}

// host is what members and the relay have in common.
type host struct {
	world *World
	name  string
	// Lag is added to all that the host sends, as by the queue of a congested link.
	Lag time.Duration
	// life counts starts and kills, so that a dead process's timers do not fire in its successor.
	life     int
	frontend *plainFrontend
	frozen   bool
	// deferred are the events that came while the host was frozen. They happen when it thaws.
	deferred []deferredEvent
	// The monotonic clock runs at rate times the true time, and is behind by missed, the time for
	// which it has stood still.
	rate   float64
	missed time.Duration
}

// deferredEvent is a message from a host, or a timer of that host itself.
type deferredEvent struct {
	from *host
	do   func()
}

func (h *host) monotonic() time.Duration {
	return time.Hour + time.Duration(float64(h.world.now-h.missed)*h.rate)
}

// New starts a group with empty disks.
func New(seed uint64, size int) *World { return NewAtLevel(seed, size, version.MaxFormatLevel) }

// NewAtLevel is New with members that read formats only up to a level.
func NewAtLevel(seed uint64, size, level int) *World {
	w := &World{
		firstLevel: level,
		random:     rand.New(rand.NewPCG(seed, 0)),
		Latency:    200 * time.Microsecond,
		cuts:       map[[2]*host]bool{},
		wires:      map[[2]*host]*wire{},
		checker:    newChecker(),
	}
	var peers leadership.Members
	for range size {
		m := w.addMember()
		peers = append(peers, m.listed())
	}
	for _, m := range w.Members {
		m.peers = peers
		m.Start()
	}
	w.relay = &host{world: w, name: "relay", rate: 1}
	w.relay.openFrontend(nil)
	w.Init(w.Members[0])
	return w
}

// Init is an operator's `meridian init`, which asks a member until the group has formed.
func (w *World) Init(m *Member) {
	if len(w.checker.leaders) > 0 {
		return
	}
	m.Do(func(n *leadership.Node, t leadership.Time) { _ = n.Found(t, w.Origin) })
	w.after(20*time.Millisecond, func() { w.Init(m) })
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
		h.run(h, func() {
			if h.life == life {
				do()
			}
		})
	})
}

// run has an event happen on the host: now if its process runs, later if it is frozen, and never if
// it is down.
func (h *host) run(from *host, do func()) {
	if h.frozen {
		h.deferred = append(h.deferred, deferredEvent{from, do})
	} else if h.frontend != nil {
		do()
	}
}

// send delivers to whichever process is there when the message arrives, even one that started
// later.
func (w *World) send(from, to *host, deliver func()) {
	if w.cuts[[2]*host{from, to}] {
		return
	}
	arrive := func() { to.run(from, deliver) }
	least := from.Lag + w.Latency
	if w.Apart != nil {
		least += w.Apart(from.name, to.name)
	}
	if w.random.Float64() >= w.Loss {
		w.after(least+w.jitter(w.Latency, from, to), arrive)
	}
	if w.random.Float64() < w.Loss {
		w.after(w.upTo(2*time.Second), arrive)
	}
}

// jitter is a random delay of up to d in something that two hosts take part in.
func (w *World) jitter(d time.Duration, from, to *host) time.Duration {
	if !w.Paired || (from != w.relay && to != w.relay) {
		return w.upTo(d)
	}
	hosts := uint64(from.name[0])<<8 | uint64(to.name[0])
	draw := rand.New(rand.NewPCG(uint64(w.now/time.Millisecond), hosts))
	return time.Duration(draw.Int64N(int64(d) + 1))
}

func (w *World) upTo(d time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(d) + 1))
}

// Cut drops all that one member sends to another, until Heal.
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
	for _, m := range w.machines() {
		if m.node != nil && m.serving.Leads() && m.serving.Fence() == w.checker.newest {
			return m
		}
	}
	return nil
}

// Holder is the member that grants timestamps under the highest fence so far, or nil.
func (w *World) Holder() *Member {
	for _, m := range w.machines() {
		if m.node == nil {
			continue
		}
		if fence, grants := m.serving.Grants(); grants && fence == w.checker.newestGrant {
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
	return e[i].at < e[j].at || (e[i].at == e[j].at && e[i].order < e[j].order)
}
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(*event)) }
func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}
