package rangemap

import (
	"bytes"
	"fmt"
	"math/bits"
	"slices"

	"github.com/ledgerline/meridian/nodekit/model"
)

// Report takes a storage node's report, or returns why it is rejected. The caller sets r.Fresh. The
// map copies r, which must not share memory with a range that the map has returned.
func (m *Map) Report(r Range) error {
	if err := m.Check(&r); err != nil {
		return err
	}
	old, known := m.Stored(r.ID)
	if known {
		if err := checkAge(&r, &old); err != nil {
			return err
		}
		if old.Fresh && !r.Fresh && !newerThan(&r, &old) {
			// A late report from before this term must not make a fresh range stale again.
			return nil
		}
	}
	r.Term = max(r.Term, old.Term)
	m.compact()
	return m.put(&r)
}

// Check is Range.Check, and also rejects a replica on a node that has not registered.
func (m *Map) Check(r *Range) error {
	if err := r.Check(); err != nil {
		return err
	}
	for _, replica := range r.Replicas {
		if m.Node(replica.Node) == nil {
			return fmt.Errorf("range %d has a replica on %w", r.ID, unknownNode(replica.Node))
		}
	}
	return nil
}

// Learn takes a route at second hand: from another member, from disk, or from the announcement of a
// split. It never makes a range fresh. It keeps only what is newer, so maps that learn from each
// other converge, in whatever order they do it.
func (m *Map) Learn(r Range) {
	m.compact()
	if len(r.Replicas) == 0 {
		m.learnTombstone(&r)
		return
	}
	old, known := m.Stored(r.ID)
	superseded := known && !newerThan(&r, &old)
	sameVersion := known && r.Epoch.Version == old.Epoch.Version
	if (superseded && sameVersion) || r.Check() != nil {
		return
	}
	r.Fresh = false
	r.Term = max(r.Term, old.Term)
	if superseded || m.put(&r) != nil {
		// The route is not taken, because the map has something newer for its ID or for some of its
		// keys. But it still proves that all its keys have reached its version, and the map may
		// have something older for the rest.
		m.learnTombstone(&r)
	}
}

// LearnLatest is like Learn, but also takes the health and size of a route that is unchanged.
// Epochs do not order those, so it is for a source that is probably more recent than this map. A
// wrong guess is harmless: the range's bucket will then differ from its node's digest, and the
// range will be reported.
func (m *Map) LearnLatest(r Range) {
	old, known := m.Stored(r.ID)
	if !known || old.Fresh || r.Term != old.Term || !r.SameRoute(&old) || r.Check() != nil {
		m.Learn(r)
		return
	}
	m.compact()
	r.Fresh = false
	_ = m.put(&r) // This cannot fail, because the bounds are the same.
}

// newerThan compares two descriptions of one range: by epoch, then by Raft term, and last by
// whether the term's leader is known.
func newerThan(r, old *Range) bool {
	if r.Epoch != old.Epoch {
		return old.Epoch.Before(r.Epoch)
	}
	return r.Term > old.Term || (r.Term == old.Term && old.Leader == 0 && r.Leader != 0)
}

// put stores a range, and keeps the totals, the buckets and the route log in step. The caller has
// checked it against the old description of the same range. It fails, and changes nothing, if r has
// new bounds and overlaps something newer.
func (m *Map) put(r *Range) error {
	at := m.slotOf(r.ID)
	old, known := m.find(at)
	if !known || !bytes.Equal(old.Start, r.Start) || !bytes.Equal(old.End, r.End) {
		var err error
		at, err = m.makeRoom(r)
		if err != nil {
			return err
		}
	}
	s := m.slot(at)
	if r.Fresh || m.isFresh(s) {
		m.markChanged(s)
	}
	stored := m.replicas.get(s.replicas())
	sameNodes := slices.EqualFunc(stored, r.Replicas, func(a, b Replica) bool {
		return a.Node == b.Node
	})
	reshaped := !sameNodes || s.epoch != r.Epoch
	rerouted := reshaped || s.term != r.Term || s.leaderAmong(stored) != r.Leader
	// changed is about the fingerprint. Most reports change only the load, which is not in it.
	changed := rerouted || model.RoundedSize(s.bytes) != model.RoundedSize(r.Bytes) ||
		!slices.EqualFunc(stored, r.Replicas, func(a, b Replica) bool {
			return a.ID == b.ID && a.Condition() == b.Condition()
		})

	if len(stored) > 0 {
		m.addToTotals(at, -1)
		if changed {
			m.leaveBucket(at)
		}
	}
	if sameNodes {
		for i, replica := range r.Replicas {
			replica.NodeIndex = stored[i].NodeIndex
			stored[i] = replica
		}
	} else {
		m.removeFromNodes(at)
		m.addToNodes(at, r.Replicas)
	}
	s.epoch = r.Epoch
	s.term = r.Term
	s.leaderPlace = leaderPlaceOf(r)
	s.bytes = r.Bytes
	s.load = roundLoad(r.Load)
	s.freshIn = 0
	s.isFreshByReport = r.Fresh
	if r.Fresh {
		s.freshIn = m.localTerm
	}
	if changed {
		m.restamp(at)
		m.enterBucket(at)
		m.noteID(uint64(r.ID))
		for _, replica := range r.Replicas {
			m.noteID(replica.ID)
		}
	}
	if rerouted {
		s.routeStamp = s.stamp
	}
	if reshaped {
		m.routes.lastReshaped = s.stamp
	}
	m.addToTotals(at, +1)
	return nil
}

// makeRoom evicts the ranges that r overlaps, and r's own old description, and returns an empty
// slot with r's bounds. If r is not newer than all of those, it fails and changes nothing.
func (m *Map) makeRoom(r *Range) (slotID, error) {
	if (m.Len() >= maxRanges && m.slotOf(r.ID) == 0) || m.tiling.keys.full() {
		return 0, fmt.Errorf("%w: merge ranges, or split the cluster", ErrFull)
	}
	if last := m.evicted.epochOf(r.ID); r.Epoch.Before(last) {
		return 0, fmt.Errorf("%w: range %d has been at epoch %v, which is after %v",
			ErrStale, r.ID, last, r.Epoch)
	}
	first := m.tiling.seekNear(r.Start)
	for p, ok := first, true; ok; p, ok = m.tiling.nextBefore(p, r.End) {
		if err := m.mayReplace(r, m.tiling.tile(p)); err != nil {
			return 0, err
		}
	}
	if old, known := m.Stored(r.ID); known {
		m.evict(m.tiling.seek(old.Start))
	}
	for p, ok := first, true; ok; p, ok = m.tiling.nextBefore(p, r.End) {
		m.evict(p)
	}
	at := m.newSlot()
	s := m.slot(at)
	// Memory that is new is written first. A read would cost a second page fault, which interrupts
	// every core of the process.
	*s = slot{id: r.ID}
	m.index.add(r.ID, at)
	s.start, s.end = m.tiling.assign(first, r.Start, r.End, at)
	return at, nil
}

// mayReplace returns ErrStale unless r is new enough to take the keys of a tile.
func (m *Map) mayReplace(r *Range, t *tile) error {
	if t.slot() == 0 {
		if r.Epoch.Version < t.floor() {
			return fmt.Errorf("%w: range %d at epoch %v has keys that have reached version %d",
				ErrStale, r.ID, r.Epoch, t.floor())
		}
		return nil
	}
	// A range that never had a leader, such as the one from bootstrap, gives way on a tie.
	s := m.slot(t.slot())
	winsTie := s.epoch == r.Epoch && s.leaderPlace == 0 && r.Leader != 0
	if s.epoch.Before(r.Epoch) || winsTie {
		return nil
	}
	return fmt.Errorf("%w: range %d at epoch %v overlaps range %d at epoch %v",
		ErrStale, r.ID, r.Epoch, s.id, s.epoch)
}

// evict is vacate, but also remembers the range that was there, so that it cannot come back.
func (m *Map) evict(p position) {
	if r, ok := m.find(m.tiling.tile(p).slot()); ok {
		m.evicted.add(r.ID, r.Epoch)
		m.logTombstone(&r)
		m.vacate(p)
	}
}

// vacate removes the range at a position, if there is one, and leaves a gap.
func (m *Map) vacate(p position) {
	at := m.tiling.tile(p).slot()
	if at == 0 {
		return
	}
	s := m.slot(at)
	if m.isFresh(s) {
		m.markChanged(s)
	}
	m.tiling.vacate(p, s.epoch.Version)
	m.addToTotals(at, -1)
	m.leaveBucket(at)
	m.removeFromNodes(at)
	m.index.remove(s.id, at)
	*s = slot{}
	m.free = append(m.free, at)
}

// addToTotals adds a range to all totals if times is +1, and takes it out if times is -1.
func (m *Map) addToTotals(at slotID, times int) {
	r := m.rangeAt(at)
	if r.Fresh {
		m.freshLen += times
		m.bucket(m.slot(at).bucket).fresh += int32(times)
	}
	// A confirmation does not update Totals, so there only a range that has reported is fresh.
	r.Fresh = m.hasReported(m.slot(at))
	m.totals.add(&r, times)
	m.sizeClasses[bits.Len64(uint64(r.Bytes))] += times
	for _, replica := range r.Replicas {
		m.nodes[replica.Node].Totals.addReplica(&r, replica, times)
	}
}

// addToNodes gives a range its replicas, and adds it to the list of each of their nodes.
func (m *Map) addToNodes(at slotID, replicas []Replica) {
	s := m.slot(at)
	s.setReplicas(m.replicas.put(replicas))
	stored := m.replicas.get(s.replicas())
	for i := range stored {
		n := m.nodeEntry(stored[i].Node)
		stored[i].NodeIndex = uint16(len(n.slots))
		n.slots = append(n.slots, at)
	}
}

// removeFromNodes undoes addToNodes. The last entry of each node's list takes the range's place.
func (m *Map) removeFromNodes(at slotID) {
	s := m.slot(at)
	if s.replicaCount == 0 {
		return
	}
	for _, replica := range m.replicas.get(s.replicas()) {
		n := m.nodes[replica.Node]
		last := n.slots[len(n.slots)-1]
		n.slots[n.indexOf(at, replica)] = last
		n.slots = n.slots[:len(n.slots)-1]
		moved := m.replicas.get(m.slot(last).replicas())
		i := slices.IndexFunc(moved, func(r Replica) bool { return r.Node == n.ID })
		moved[i].NodeIndex = replica.NodeIndex
	}
	m.replicas.drop(s.replicas())
	s.setReplicas(span{})
}

// evictedKept is the least number of evictions that are remembered. Twice as many may be.
const evictedKept = 1 << 16

// evictions remembers the last epochs of evicted ranges, in two generations. The floors of gaps are
// not enough, because they go by key: splits and merges can carry a range's ID to quite different
// keys, and a late report from its old place might meet no floor that stops it.
type evictions struct{ recent, older map[RangeID]Epoch }

func (e *evictions) add(id RangeID, epoch Epoch) {
	if e.recent == nil || len(e.recent) == evictedKept {
		e.older = e.recent
		e.recent = map[RangeID]Epoch{}
	}
	e.recent[id] = epoch
}

func (e *evictions) epochOf(id RangeID) Epoch {
	if epoch, ok := e.recent[id]; ok {
		return epoch
	}
	return e.older[id]
}
