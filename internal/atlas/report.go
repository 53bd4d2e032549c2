package atlas

import (
	"bytes"
	"fmt"
	"slices"
)

// Report takes a storage node's report, or says why not. The caller sets r.Fresh. The view copies r, which
// must not share memory with a range that the view returned.
func (v *View) Report(r Range) error {
	if err := v.Check(&r); err != nil {
		return err
	}
	old, known := v.Range(r.ID)
	switch {
	case !known:
	case r.Epoch.Version < old.Epoch.Version || r.Epoch.ConfVer < old.Epoch.ConfVer:
		return fmt.Errorf("%w: range %d is at epoch %v, not %v", ErrStale, r.ID, old.Epoch, r.Epoch)
	case r.Term != 0 && r.Term < old.Term:
		return fmt.Errorf("%w: range %d is in Raft term %d, not %d", ErrStale, r.ID, old.Term, r.Term)
	case old.Fresh && !r.Fresh && !r.newerThan(&old):
		return nil
	}
	r.Term = max(r.Term, old.Term)
	return v.put(&r)
}

// Check finds what is wrong with a report whatever other ranges the view holds.
func (v *View) Check(r *Range) error {
	if err := r.Check(); err != nil {
		return err
	}
	for _, replica := range r.Replicas {
		if v.Node(replica.Node) == nil {
			return fmt.Errorf("range %d has a replica on %w", r.ID, unknownNode(replica.Node))
		}
	}
	return nil
}

// Learn takes a route that is hearsay: from another member, from disk, or from the announcement of a split.
// It keeps only what is newer, so views that learn from each other agree, in whatever order they do it.
func (v *View) Learn(r Range) {
	old, known := v.Range(r.ID)
	if known && !r.newerThan(&old) || r.Check() != nil {
		return
	}
	r.Fresh, r.Term = false, max(r.Term, old.Term)
	if v.put(&r) != nil {
		return
	}
	// Clients shun replicas that a route calls down, and old news of that is worse than none.
	held := v.replicas.get(v.slot(v.slotOf[r.ID]).replicas)
	for i := range held {
		held[i].DownSeconds, held[i].Pending = 0, false
	}
}

func (r *Range) newerThan(old *Range) bool {
	if r.Epoch != old.Epoch {
		return old.Epoch.Before(r.Epoch)
	}
	return r.Term > old.Term || r.Term == old.Term && old.Leader == 0 && r.Leader != 0
}

func (v *View) put(r *Range) error {
	at := v.slotOf[r.ID]
	if old, _ := v.find(at); at == 0 || !bytes.Equal(old.Start, r.Start) || !bytes.Equal(old.End, r.End) {
		var err error
		if at, err = v.makeRoom(r); err != nil {
			return err
		}
	}
	s := v.slot(at)
	if r.Fresh || s.freshIn == v.era {
		v.queue(s)
	}
	held := v.replicas.get(s.replicas)
	sameNodes := slices.EqualFunc(held, r.Replicas, func(a, b Replica) bool { return a.Node == b.Node })
	rerouted := !sameNodes || s.epoch != r.Epoch || s.term != r.Term || s.leader != r.Leader

	v.count(at, -1)
	if sameNodes {
		for i, replica := range r.Replicas {
			replica.place = held[i].place
			held[i] = replica
		}
	} else {
		v.unlist(at)
		v.list(at, r.Replicas)
	}
	s.epoch, s.term, s.leader, s.bytes, s.load, s.freshIn = r.Epoch, r.Term, r.Leader, r.Bytes, r.Load, 0
	if r.Fresh {
		s.freshIn = v.era
	}
	v.count(at, +1)
	if rerouted {
		v.restamp(at)
	}
	return nil
}

// makeRoom evicts what r overlaps, and its own old bounds, and returns an empty slot for it. If r is not
// newer than all of that, nothing changes.
func (v *View) makeRoom(r *Range) (slotID, error) {
	if v.Len() >= maxRanges && v.slotOf[r.ID] == 0 || v.tiling.keys.full() {
		return 0, fmt.Errorf("%w: merge ranges, or split the cluster", ErrFull)
	}
	if last := v.evicted.epochOf(r.ID); r.Epoch.Before(last) {
		return 0, fmt.Errorf("%w: range %d has been at epoch %v, which is after %v", ErrStale, r.ID, last, r.Epoch)
	}
	first := v.tiling.seek(r.Start)
	for p, ok := first, true; ok; p, ok = v.tiling.nextBefore(p, r.End) {
		if err := v.mayReplace(r, v.tiling.tile(p)); err != nil {
			return 0, err
		}
	}
	if old, known := v.Range(r.ID); known {
		v.evict(v.tiling.seek(old.Start))
	}
	for p, ok := first, true; ok; p, ok = v.tiling.nextBefore(p, r.End) {
		v.evict(p)
	}
	at := v.newSlot()
	s := v.slot(at)
	s.id, v.slotOf[r.ID] = r.ID, at
	s.start, s.end = v.tiling.lay(first, r.Start, r.End, at)
	return at, nil
}

func (v *View) mayReplace(r *Range, t *tile) error {
	if t.slot == 0 {
		if r.Epoch.Version < t.floor {
			return fmt.Errorf("%w: range %d at epoch %v has keys that have reached version %d", ErrStale, r.ID, r.Epoch, t.floor)
		}
		return nil
	}
	// A range that never had a leader, such as the one from bootstrap, gives way on a tie.
	s := v.slot(t.slot)
	if s.epoch.Before(r.Epoch) || s.epoch == r.Epoch && s.leader == 0 && r.Leader != 0 {
		return nil
	}
	return fmt.Errorf("%w: range %d at epoch %v overlaps range %d at epoch %v", ErrStale, r.ID, r.Epoch, s.id, s.epoch)
}

// evict turns a tile into a gap, if it is not one.
func (v *View) evict(p position) {
	at := v.tiling.tile(p).slot
	if at == 0 {
		return
	}
	s := v.slot(at)
	if s.freshIn == v.era {
		v.queue(s)
	}
	v.evicted.add(s.id, s.epoch)
	v.tiling.vacate(p, s.epoch.Version)
	v.count(at, -1)
	v.unlist(at)
	delete(v.slotOf, s.id)
	*s = slot{}
	v.free = append(v.free, at)
}

// count adds a range to the totals, or takes it out of them.
func (v *View) count(at slotID, times int) {
	r := v.load(at)
	if len(r.Replicas) > 0 {
		v.totals.add(&r, false, times)
	}
	for _, replica := range r.Replicas {
		v.nodes[replica.Node].Totals.add(&r, replica.Node == r.Leader, times)
	}
}

// list gives a range its replicas, and enters it in their nodes' lists.
func (v *View) list(at slotID, replicas []Replica) {
	s := v.slot(at)
	s.replicas = v.replicas.put(replicas)
	held := v.replicas.get(s.replicas)
	for i := range held {
		n := v.holder(held[i].Node)
		held[i].place = uint32(len(n.slots))
		n.slots = append(n.slots, at)
	}
}

func (v *View) unlist(at slotID) {
	s := v.slot(at)
	if s.replicas.len == 0 {
		return
	}
	for _, replica := range v.replicas.get(s.replicas) {
		n := v.nodes[replica.Node]
		last := n.slots[len(n.slots)-1]
		n.slots[replica.place] = last
		n.slots = n.slots[:len(n.slots)-1]
		moved := v.replicas.get(v.slot(last).replicas)
		moved[slices.IndexFunc(moved, func(r Replica) bool { return r.Node == n.ID })].place = replica.place
	}
	v.replicas.drop(s.replicas)
	s.replicas = span{}
}

// evictedKept is the least number of evictions that are remembered. Twice as many may be.
const evictedKept = 1 << 16

// evictions remembers the last epochs of evicted ranges. Splits and merges can carry a range to quite other
// keys, where the floors of gaps would not stop a late report of it from before.
type evictions struct{ recent, older map[RangeID]Epoch }

func (e *evictions) add(id RangeID, epoch Epoch) {
	if e.recent == nil || len(e.recent) == evictedKept {
		e.recent, e.older = map[RangeID]Epoch{}, e.recent
	}
	e.recent[id] = epoch
}

func (e *evictions) epochOf(id RangeID) Epoch {
	if epoch, ok := e.recent[id]; ok {
		return epoch
	}
	return e.older[id]
}
