package store

import (
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
)

// A restart, or a node's death or return, leaves thousands of quiesced replicas with something to
// do. An awake replica costs time at every tick, so too many at once make the iterations so long
// that none finishes, and clients wait for seconds. They are therefore woken in turn, and a window
// bounds those that are at work. Like TCP's, it begins small, grows while the loop's iterations are
// short, and shrinks when they are long (AIMD).
//
// A replica also wakes its range's other replicas, which cannot refuse. So a peer gets only its
// share of the window, by the ranges that it has in common with this node. Otherwise the windows of
// all its peers would fill with the ranges of the slowest node.
//
// A replica that a client asks for does not wait (noteDemand). journal/waking-in-turn.md has the
// measurements.

const (
	// The window is in replicas, and grows by wakeWindowStep at each tick.
	minWakeWindow   = 32
	firstWakeWindow = 64
	maxWakeWindow   = 512
	wakeWindowStep  = 8
	// minPeerWindow is for a peer that has few ranges in common with this node.
	minPeerWindow = 4
	// windowTicks is how long a replica keeps its place in the window. One that stays awake for its
	// clients, or to wait for a copy, must not hold up the rest for ever.
	windowTicks = 5 * ticksPerSecond
	// longIteration does not include the usual time of a sync.
	longIteration = 40 * time.Millisecond
	// maxPassedOver bounds one tick's search for replicas whose peers have room.
	maxPassedOver = 256
)

// wakePacer holds the window. It decides only when a replica is woken.
type wakePacer struct {
	window int
	// wokenAt has the replicas in the window, and onNode counts them by their ranges' nodes.
	wokenAt map[*replica]tick
	onNode  map[uint64]int
	// hadLongIteration is about the time since the last tick.
	hadLongIteration bool
}

func newWakePacer() wakePacer {
	return wakePacer{
		window: firstWakeWindow, wokenAt: map[*replica]tick{}, onNode: map[uint64]int{},
	}
}

func (w *wakePacer) noteIteration(took time.Duration) {
	w.hadLongIteration = w.hadLongIteration || took > longIteration
}

// room is called at each tick, and returns how many replicas may be woken now.
func (w *wakePacer) room(now tick, isAnyWaiting bool) int {
	switch {
	case w.hadLongIteration:
		w.window = max(w.window*3/4, minWakeWindow)
	case isAnyWaiting:
		w.window = min(w.window+wakeWindowStep, maxWakeWindow)
	default:
		w.window = min(w.window+wakeWindowStep, firstWakeWindow)
	}
	w.hadLongIteration = false
	clear(w.onNode)
	for r, at := range w.wokenAt {
		if r.group == nil || now-at >= windowTicks {
			delete(w.wokenAt, r)
		} else {
			w.count(r)
		}
	}
	return max(w.window-len(w.wokenAt), 0)
}

func (w *wakePacer) admit(r *replica, now tick) {
	w.wokenAt[r] = now
	w.count(r)
}

func (w *wakePacer) count(r *replica) {
	for _, p := range r.Region.Peers {
		w.onNode[p.StoreId]++
	}
}

// peersHaveRoom says that none of r's live peers has used up its share of the window.
func (w *waker) peersHaveRoom(r *replica) bool {
	n := w.n
	return !slices.ContainsFunc(r.Region.Peers, func(p *metapb.Peer) bool {
		share := max(w.window*n.peers.shared[p.StoreId]/len(n.replicas), minPeerWindow)
		return p != r.self && n.peers.alive(p) && w.onNode[p.StoreId] >= share
	})
}

// wakeScheduled wakes some of the replicas that wait for it. It leaves quiesced those that have no
// live majority or are cut off from their leader, since they can do nothing until that changes.
func (w *waker) wakeScheduled() {
	n := w.n
	room := w.room(n.now, len(w.toWake) > 0)
	if n.notaries.MustAbstain() {
		return
	}
	passedOver := 0
	for r := range w.toWake {
		if room == 0 || passedOver == maxPassedOver {
			return
		}
		if n.mustAbstain(r) {
			continue
		}
		isDue := n.hasReplica(r) && r.group == nil && !r.mayStayQuiesced &&
			r.Majority(n.peers.alive) && !n.isLedBeyondReach(r)
		if isDue && (n.elector.holdsBack(r) || !w.peersHaveRoom(r)) {
			passedOver++
			continue
		}
		delete(w.toWake, r)
		n.resting.stir(r)
		if isDue {
			n.wake(r)
			w.admit(r, n.now)
			room--
		}
	}
}
