// Package placesim runs the planner and the view that ship against simulated storage nodes, in simulated
// time and from one seed. Reports are late, links are limited, and every verdict comes from the simulated
// truth, never from what the planner believes.
package placesim

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/atlas"
	"github.com/ledgerline/meridian/internal/planner"
)

const (
	// tick is how often the leader calls its planner.
	tick     = 100 * time.Millisecond
	megabyte = 1_000_000
	gigabyte = 1000 * megabyte
	// keysPerRange is how far apart ranges begin when they are laid out. A key is a number.
	keysPerRange = 1 << 32
)

// Options are what a run takes besides its scenario.
type Options struct {
	Seed uint64
	// Nodes and Ranges replace the scenario's, unless zero. Racks keep their size.
	Nodes, Ranges int
	// Out gets what the scenario's commands print, and each new step if Trace is set.
	Out   io.Writer
	Trace bool
}

// A World is a simulated cluster and its coordinator.
type World struct {
	Options
	shape  clusterCmd
	random *rand.Rand
	now    time.Duration
	// agenda has what is to happen, by tick.
	agenda      map[time.Duration][]func()
	interrupted <-chan struct{}

	nodes   []*node // node i+1
	racks   []*rack
	ranges  []*keyRange // range i+1, or nil once it is merged away
	copies  []*copying
	cluster flow
	// unreported ranges changed while their leader had no coordinator.
	unreported map[*node][]*keyRange

	coordinator coordinator
	policy      planner.Policy
	judge       judge
	report      Report
}

type node struct {
	atlas.NodeRecord
	rack          *rack
	capacityBytes int64
	// otherBytes is what fills its disk besides ranges.
	otherBytes int64
	// diedAt is when it died, if it is dead. A stalled node is alive, but copies to it get nowhere.
	dead, slow, stalled bool
	diedAt              time.Duration

	// These sum its replicas.
	replicas, leaders int
	bytes, load       int64
	out, in           flow

	link link
}

type rack struct {
	number  int
	out, in flow
}

type keyRange struct {
	id         atlas.RangeID
	start, end uint64
	epoch      atlas.Epoch
	term       uint64
	leader     *node
	replicas   []replica
	bytes      int64
	// reads and writes are keys a second. With oneKey they are all for its first key.
	reads, writes int64
	oneKey        bool
	// measuredAt is when its leader will have seen enough traffic to report any.
	measuredAt time.Duration
	// vouchedIn is the last coordinator's term in which a fresh report of it arrived.
	vouchedIn uint64
}

type replica struct {
	node            *node
	learner, behind bool
	// brokenAt is when the replica failed on a node that lives on, or zero.
	brokenAt time.Duration
}

// NewWorld returns an empty world, which the cluster command fills.
func NewWorld(options Options) *World {
	return &World{
		Options: options,
		random:  rand.New(rand.NewPCG(options.Seed, 1)),
		agenda:  map[time.Duration][]func(){},
		policy:  planner.DefaultPolicy(),
		judge:   judge{left: map[placement]time.Duration{}},
		report:  Report{Seed: options.Seed, Applied: map[planner.Kind]int{}},

		unreported: map[*node][]*keyRange{},
	}
}

func (w *World) after(delay time.Duration, do func()) {
	at := (w.now + delay).Truncate(tick) + tick
	w.agenda[at] = append(w.agenda[at], do)
}

func (w *World) upTo(longest time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(longest) + 1))
}

// runUntil lets time pass until done, which is asked once a second, and says whether that was within limit.
func (w *World) runUntil(limit time.Duration, done func() bool) bool {
	for end := w.now + limit; w.now < end; {
		w.now += tick
		for _, do := range w.agenda[w.now] {
			do()
		}
		delete(w.agenda, w.now)
		w.advanceCopies()
		w.sendHeartbeats()
		w.plan()
		if w.now%time.Second == 0 {
			if w.sample(); done() {
				return true
			}
			select {
			case <-w.interrupted:
				return false
			default:
			}
		}
	}
	return false
}

func (w *World) run(d time.Duration) { w.runUntil(d, func() bool { return false }) }

func (w *World) addNode(rackNumber int, capacityBytes int64) {
	for len(w.racks) < rackNumber {
		w.racks = append(w.racks, &rack{number: len(w.racks) + 1})
	}
	n := &node{rack: w.racks[rackNumber-1], capacityBytes: capacityBytes}
	n.NodeRecord = atlas.NodeRecord{
		ID: atlas.NodeID(len(w.nodes) + 1), Addr: fmt.Sprint("n", len(w.nodes)+1), State: atlas.Serving,
		Labels: map[string]string{"rack": fmt.Sprint("r", rackNumber)},
	}
	if w.shape.Zones > 0 {
		n.Labels["zone"] = fmt.Sprint("z", (rackNumber-1)%w.shape.Zones+1)
	}
	w.nodes = append(w.nodes, n)
	w.record(n)
}

// layOut makes ranges of uneven size and heat, each on three nodes in different racks.
func (w *World) layOut() {
	s := &w.shape
	homes := w.homes()
	for i := range s.Ranges {
		size := math.Exp(s.Uneven * (0.4*min(max(w.random.NormFloat64(), -2.5), 2.5) - 0.08))
		heat := math.Exp(s.Uneven * (1.5*w.random.NormFloat64() - 1.125))
		r := &keyRange{
			id: atlas.RangeID(i + 1), start: uint64(i) * keysPerRange, end: uint64(i+1) * keysPerRange,
			epoch: atlas.Epoch{Version: 1, ConfVer: 1}, term: 1, bytes: int64(s.RangeMB * megabyte * size),
			reads: int64(0.8*s.Load*heat + w.random.Float64()), writes: int64(0.2*s.Load*heat + w.random.Float64()),
			replicas: make([]replica, 0, 3),
		}
		for _, n := range homes() {
			r.replicas = append(r.replicas, replica{node: n})
			if r.leader == nil || n.leaders < r.leader.leaders {
				r.leader = n
			}
		}
		w.ranges = append(w.ranges, r)
		r.count(+1)
	}
	w.ranges[len(w.ranges)-1].end = math.MaxUint64
}

// homes returns a source of sets of three nodes. It deals them from shuffled decks of all nodes, so each
// node gets as many as any other. With copysets, the same few decks are dealt over and over.
func (w *World) homes() func() []*node {
	var dealt [][]*node
	next, decks := 0, 0
	return func() []*node {
		if next == len(dealt) {
			if next = 0; w.shape.Copysets == 0 || decks == 0 {
				dealt = dealt[:0]
				for decks = 0; decks < max(w.shape.Copysets, 1); decks++ {
					dealt = append(dealt, w.deal()...)
				}
			}
		}
		next++
		return dealt[next-1]
	}
}

// deal splits the nodes into threes that are as far apart as can be. The last may reuse some.
func (w *World) deal() (homes [][]*node) {
	deck := slices.Clone(w.nodes)
	w.random.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
	for spare := slices.Clone(deck); len(deck) > 0; {
		var home []*node
		apart := func(n *node) bool {
			return !slices.ContainsFunc(home, func(other *node) bool {
				return n == other || len(w.racks) >= 3 && n.rack == other.rack || w.shape.Zones >= 3 && n.Labels["zone"] == other.Labels["zone"]
			})
		}
		for len(home) < 3 {
			if i := slices.IndexFunc(deck, apart); i >= 0 {
				home, deck = append(home, deck[i]), slices.Delete(deck, i, i+1)
			} else {
				home = append(home, spare[slices.IndexFunc(spare, apart)])
			}
		}
		homes = append(homes, home)
	}
	return homes
}

// count adds a range to its nodes' sums, or takes it out of them. A write costs every replica one, and a
// read or a write costs the leader one more.
func (r *keyRange) count(times int) {
	for _, replica := range r.replicas {
		n := replica.node
		n.replicas += times
		n.bytes += int64(times) * r.bytes
		n.load += int64(times) * r.writes
	}
	if r.leader != nil {
		r.leader.leaders += times
		r.leader.load += int64(times) * (r.reads + r.writes)
	}
}

func (r *keyRange) on(n *node) *replica {
	for i := range r.replicas {
		if r.replicas[i].node == n {
			return &r.replicas[i]
		}
	}
	return nil
}

// downSince is when a replica stopped, if it has.
func (r replica) downSince() (_ time.Duration, down bool) {
	if r.brokenAt > 0 {
		return r.brokenAt, true
	}
	return r.node.diedAt, r.node.dead
}

func (r replica) healthy() bool {
	_, down := r.downSince()
	return !down && !r.behind
}

func hasMajority(replicas []replica, healthy func(replica) bool) bool {
	margin := 0
	for _, replica := range replicas {
		switch {
		case replica.learner:
		case healthy(replica):
			margin++
		default:
			margin--
		}
	}
	return margin > 0
}

func encodeKey(key uint64) []byte {
	if key == 0 || key == math.MaxUint64 {
		return nil
	}
	return binary.BigEndian.AppendUint64(nil, key)
}
