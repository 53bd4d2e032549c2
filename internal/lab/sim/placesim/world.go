package placesim

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

const (
	// tick is the step of simulated time. The planner runs once in each.
	tick     = 100 * time.Millisecond
	megabyte = 1_000_000
	gigabyte = 1000 * megabyte
	// A key is a number. When ranges are laid out, each has keysPerRange of them.
	keysPerRange = 1 << 32
)

// Options are what a run takes besides its scenario.
type Options struct {
	Seed uint64
	// Nodes and Ranges replace the scenario's numbers, unless they are zero. The number of racks is
	// scaled with Nodes, so that each keeps its size.
	Nodes, Ranges int
	// Out gets what the scenario's commands print, and each new step if Trace is set.
	Out   io.Writer
	Trace bool
}

// A World is a simulated cluster and its coordinator.
type World struct {
	Options
	config clusterCmd
	random *rand.Rand
	now    time.Duration
	// events has what is to happen at each future tick, in order.
	events      map[time.Duration][]func()
	interrupted <-chan struct{}

	// Nodes, racks and ranges are numbered from 1, so number i+1 is at index i. A range that has
	// been merged into another is nil.
	nodes   []*node
	racks   []*rack
	ranges  []*keyRange
	copies  []*copying
	cluster flow
	// paused has the copies whose grant has lapsed for want of a coordinator. They are in no flow.
	paused []*copying
	// written has the ranges that grow.
	written []*keyRange
	// unreported has, for each node, the ranges that changed while it could not reach a
	// coordinator.
	unreported map[*node][]*keyRange

	noise noise
	// severed is nil unless a link between two nodes is cut.
	severed *severedLink

	coordinator   coordinator
	commandDelays commandDelays
	policy        planner.Policy
	// parts are the ranges of the last spread.
	parts []*keyRange
	// namedLeavers outlasts every coordinator, as the policy does.
	namedLeavers []planner.NamedLeaver
	judge        judge
	orders       orders
	report       Report
}

// node is a storage node as it really is.
type node struct {
	rangemap.NodeRecord
	rack *rack
	// zone is the number of its zone, or 0.
	zone          int
	capacityBytes int64
	// otherBytes is what fills its disk besides ranges.
	otherBytes int64
	// A slow node says so in its heartbeats. A stalled node is alive, but copies to it make no
	// progress.
	dead, slow, stalled bool
	diedAt              time.Duration
	// isUnanswering makes it fail the coordinator's probes.
	isUnanswering bool
	// cutAt is when it was cut off from the coordinator, or zero if it is not.
	cutAt time.Duration
	// copyBytesPerS replaces the cluster's link speed, unless it is zero. The node reports it only
	// with declaresRate.
	copyBytesPerS int64
	declaresRate  bool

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

// keyRange is a range as it really is. Its leader is nil while it has none.
type keyRange struct {
	id         rangemap.RangeID
	start, end uint64
	epoch      rangemap.Epoch
	term       uint64
	leader     *node
	replicas   []replica
	bytes      int64
	// paddingBytes is what a copy carries beyond bytes, because the range is compressed on disk.
	paddingBytes int64
	// reads and writes are keys a second. With oneKey they are all for its first key.
	reads, writes int64
	oneKey        bool
	// writeBytesPerS makes it grow. grownBytes is the part of its size that came that way.
	writeBytesPerS, grownBytes int64
	writtenAnywhere            bool
	// measuredAt is when its leader will have seen enough traffic to report a load. It reports none
	// before then.
	measuredAt time.Duration
	// freshIn is the last term in which the coordinator truly got a fresh description of it, by a
	// report or by a digest.
	freshIn uint64
}

type replica struct {
	node            *node
	learner, behind bool
	// brokenAt is when the replica failed on a node that lives on, or zero.
	brokenAt time.Duration
	// addedAt is when it became a learner.
	addedAt time.Duration
}

// NewWorld returns an empty world, which the cluster command fills.
func NewWorld(options Options) *World {
	return &World{
		Options: options,
		random:  rand.New(rand.NewPCG(options.Seed, 1)),
		events:  map[time.Duration][]func(){},
		policy:  planner.DefaultPolicy(),
		judge:   judge{movedOffAt: map[position]time.Duration{}},
		orders:  newOrders(),
		report: Report{
			Seed: options.Seed, Applied: map[planner.Kind]int{}, Disobeyed: map[string]int{},
		},

		unreported: map[*node][]*keyRange{},
	}
}

// after schedules do for the first tick that is more than delay from now.
func (w *World) after(delay time.Duration, do func()) {
	at := (w.now + delay).Truncate(tick) + tick
	w.events[at] = append(w.events[at], do)
}

func (w *World) randomUpTo(longest time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(longest) + 1))
}

// runUntil lets time pass until done returns true, or for limit at most. It calls done once a
// second, and reports whether it returned true.
func (w *World) runUntil(limit time.Duration, done func() bool) bool {
	for end := w.now + limit; w.now < end; {
		w.now += tick
		for _, do := range w.events[w.now] {
			do()
		}
		delete(w.events, w.now)
		w.grow()
		w.advanceCopies()
		w.advanceNoise()
		w.sendHeartbeats()
		w.plan()
		if w.now%time.Second == 0 {
			w.sample()
			if done() {
				return true
			}
			select {
			case <-w.interrupted:
				return false
			default: // Nobody has interrupted the run.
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
	n.NodeRecord = rangemap.NodeRecord{
		ID:     rangemap.NodeID(len(w.nodes) + 1),
		Addr:   fmt.Sprint("n", len(w.nodes)+1),
		State:  rangemap.Serving,
		Labels: map[string]string{"rack": fmt.Sprint("r", rackNumber)},
	}
	if w.config.Zones > 0 {
		n.zone = (rackNumber-1)%w.config.Zones + 1
		n.Labels["zone"] = fmt.Sprint("z", n.zone)
	}
	w.nodes = append(w.nodes, n)
	w.putRecord(n)
}

// layOut makes the ranges, each on three nodes in different racks. Their sizes and loads are
// log-normal, with the means that the scenario gives.
func (w *World) layOut() {
	s := &w.config
	nextSet := w.replicaSets()
	for i := range s.Ranges {
		size := math.Exp(s.Uneven * (0.4*min(max(w.random.NormFloat64(), -2.5), 2.5) - 0.08))
		heat := math.Exp(s.Uneven * (1.5*w.random.NormFloat64() - 1.125))
		r := &keyRange{
			id:       rangemap.RangeID(i + 1),
			start:    uint64(i) * keysPerRange,
			end:      uint64(i+1) * keysPerRange,
			epoch:    rangemap.Epoch{Version: 1, ConfVer: 1},
			term:     1,
			bytes:    int64(s.RangeMB * megabyte * size),
			reads:    int64(0.8*s.Load*heat + w.random.Float64()),
			writes:   int64(0.2*s.Load*heat + w.random.Float64()),
			replicas: make([]replica, 0, 3),
		}
		for _, n := range nextSet() {
			r.replicas = append(r.replicas, replica{node: n})
			if r.leader == nil || n.leaders < r.leader.leaders {
				r.leader = n
			}
		}
		w.ranges = append(w.ranges, r)
		r.addToTotals(+1)
	}
	w.ranges[len(w.ranges)-1].end = math.MaxUint64
}

// replicaSets returns a function that gives the three nodes for the next range. It deals them from
// shuffled decks of all nodes, so that each node gets as many ranges as any other. With --copysets,
// the same few decks are dealt again and again.
func (w *World) replicaSets() func() []*node {
	var dealt [][]*node
	next := 0
	decks := 0
	return func() []*node {
		if next == len(dealt) {
			next = 0
			if w.config.Copysets == 0 || decks == 0 {
				dealt = dealt[:0]
				for decks = 0; decks < max(w.config.Copysets, 1); decks++ {
					dealt = append(dealt, w.deal()...)
				}
			}
		}
		next++
		return dealt[next-1]
	}
}

// deal shuffles the nodes and divides them into sets of three, in different racks and zones if
// there are enough of those. The last sets may have to reuse some nodes.
func (w *World) deal() (sets [][]*node) {
	deck := slices.Clone(w.nodes)
	w.random.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
	spare := slices.Clone(deck)
	for len(deck) > 0 {
		var set []*node
		apart := func(n *node) bool {
			return !slices.ContainsFunc(set, func(other *node) bool {
				sameRack := len(w.racks) >= 3 && n.rack == other.rack
				sameZone := w.config.Zones >= 3 && n.Labels["zone"] == other.Labels["zone"]
				return n == other || sameRack || sameZone
			})
		}
		for len(set) < 3 {
			if i := slices.IndexFunc(deck, apart); i >= 0 {
				set = append(set, deck[i])
				deck = slices.Delete(deck, i, i+1)
			} else {
				set = append(set, spare[slices.IndexFunc(spare, apart)])
			}
		}
		sets = append(sets, set)
	}
	return sets
}

// addToTotals adds a range to its nodes' sums if times is +1, and takes it out if times is -1. A
// write adds one to the load of every replica, and a read or a write adds one more to the leader's.
func (r *keyRange) addToTotals(times int) {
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
			// A learner has no vote.
		case healthy(replica):
			margin++
		default:
			margin--
		}
	}
	return margin > 0
}

// encodeKey returns nil for the first and the last key, which stand for the ends of all keys.
func encodeKey(key uint64) []byte {
	if key == 0 || key == math.MaxUint64 {
		return nil
	}
	return binary.BigEndian.AppendUint64(nil, key)
}
