package seats

import (
	"maps"
	"slices"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/outage"
)

// maxChoices is how many nodes' seats one review chooses. A choice was measured at 0.15 ms.
const maxChoices = 64

// MaxChanges is the most records that one review returns. They take under 200 kB as JSON.
const MaxChanges = 256

// Record is what the coordinator's log holds of one node's seats.
type Record struct {
	Assignment
	// Generation is that of the coordinator which last began a change.
	Generation uint64 `json:"generation,omitempty"`
	// Agreed says that the node has consented to Next.
	Agreed bool `json:"agreed,omitempty"`
}

// first is the record of a node that has none in the log.
var first = Record{Assignment: Assignment{Version: 1, Seats: Seats{Log}}}

// Durable returns seats of which the node is sure to need a majority, until another change is
// agreed. They are what a restore must find, and what a rebuild judges by.
func (r Record) Durable() Seats {
	if r.Agreed {
		return r.Next
	}
	return r.Seats
}

// target is the seats that the node will have if nothing intervenes.
func (r Record) target() Seats {
	if r.IsChanging() {
		return r.Next
	}
	return r.Seats
}

// Table is every node's seats, as the coordinator's log has them. Its zero value is empty.
type Table struct {
	records map[uint64]Record
	// consents has the last consent of each node whose record has not changed since.
	consents map[uint64]Consent
	// unreachable has what each node has last said that it does not reach.
	unreachable map[uint64][]uint64
	// mailboxes has the letters that wait for each node.
	mailboxes map[uint64][]Letter
	// nodes and needs are the input of the last review, and reviewed has the owners for which no
	// better seats were found among just those nodes.
	nodes    []Node
	needs    outage.Needs
	reviewed map[uint64]bool
	// resumeAt is the place in nodes at which the last review made its last choice.
	resumeAt int
}

// Of returns a node's record. A node that has none has only the log for a notary.
func (t *Table) Of(node uint64) Record {
	if r, ok := t.records[node]; ok {
		return r
	}
	return first
}

// Relieved returns those of some nodes that may be removed, as far as seats go. A notary that left
// before it was replaced would count as a lost disk, and two that did could stop their owner. One
// that is dead is of no use, and the seats of an owner that is dead cannot change.
func (t *Table) Relieved(nodes []Node) map[uint64]bool {
	relieved := map[uint64]bool{}
	isNeeded := map[uint64]bool{}
	for _, owner := range nodes {
		if r := t.Of(owner.ID); owner.Health != Dead && owner.Health != Gone {
			for _, notary := range slices.Concat(r.Seats, r.Durable()) {
				isNeeded[notary] = true
			}
		}
	}
	for _, n := range nodes {
		if n.Health == Dead || n.Health == Gone || (n.Health == Leaving && !isNeeded[n.ID]) {
			relieved[n.ID] = true
		}
	}
	return relieved
}

// Put takes a record that has been logged. A zero one deletes the node's.
func (t *Table) Put(node uint64, r Record) {
	if t.records == nil {
		t.records = map[uint64]Record{}
	}
	t.records[node] = r
	if r.IsZero() {
		delete(t.records, node)
	}
	delete(t.consents, node)
}

// NoteConsent takes the consent in a heartbeat of a node's present process.
func (t *Table) NoteConsent(node uint64, c Consent) {
	r := t.Of(node)
	if c.Version != r.Version || !r.IsChanging() || r.Agreed {
		return
	}
	if t.consents == nil {
		t.consents = map[uint64]Consent{}
	}
	t.consents[node] = c
}

// NoteUnreachable takes what a node's Vetting.Unreachable has returned.
func (t *Table) NoteUnreachable(node uint64, others []uint64) {
	if slices.Equal(t.unreachable[node], others) {
		return
	}
	if t.unreachable == nil {
		t.unreachable = map[uint64][]uint64{}
	}
	t.unreachable[node] = others
	delete(t.reviewed, node)
}

// Cuts returns a snapshot of which nodes each has said that it does not reach.
func (t *Table) Cuts() (isCut func(node, other uint64) bool) {
	unreachable := maps.Clone(t.unreachable)
	return func(node, other uint64) bool { return slices.Contains(unreachable[node], other) }
}

// Review is the input of one step of every node's seats.
type Review struct {
	Generation uint64
	// Nodes has every node that can have or be a notary, in a lasting order. The table keeps it.
	Nodes []Node
	Needs outage.Needs
	// IsSettled says that a restore or a recovery would find every change that is agreed so far.
	IsSettled bool
}

// Review returns the records that should change. The caller logs them, and then calls Put for each.
// It must not begin another review before that.
func (t *Table) Review(in Review) (changed map[uint64]Record) {
	if t.reviewed == nil || !slices.Equal(in.Nodes, t.nodes) || !in.Needs.Equal(t.needs) {
		t.reviewed = map[uint64]bool{}
	}
	t.nodes = in.Nodes
	t.needs = in.Needs
	everyone := newPool(in.Nodes)
	var unaccused *pool
	if slices.ContainsFunc(in.Nodes, func(n Node) bool { return n.IsAccused }) {
		unaccused = newPool(asAccusersSee(in.Nodes))
	}
	loads := t.loads(everyone)
	changed = map[uint64]Record{}
	choices := 0
	start := t.resumeAt
	for step := 0; step < len(in.Nodes) && len(changed) < MaxChanges; step++ {
		i := (start + step) % len(in.Nodes)
		owner := &in.Nodes[i]
		r := t.Of(owner.ID)
		p := everyone
		if owner.Accuses && unaccused != nil {
			p = unaccused
		}
		switch {
		case r.Agreed && in.IsSettled:
			changed[owner.ID] = r.completed(in.Generation)
		case r.Agreed || owner.Health == Gone:
			// An agreed change cannot be withdrawn, and a rebuild needs the seats of a lost node.
		case t.hasConsent(owner.ID, p):
			r.Agreed = true
			changed[owner.ID] = r
		case t.reviewed[owner.ID] || choices == maxChoices:
			// It has the best seats already, or must wait for its turn.
		case owner.Health == Live || owner.Health == Leaving:
			choices++
			t.resumeAt = i
			best := choice{
				owner: owner, seated: r.Seats, present: r.target(),
				unreachable: t.unreachable[owner.ID], pool: p, loads: loads, needs: in.Needs,
			}.best()
			next, differs := r.proposing(best, in.Generation)
			if !differs {
				t.reviewed[owner.ID] = true
				continue
			}
			addLoad(loads, r.target(), -1)
			addLoad(loads, best, 1)
			if best.Count(func(notary uint64) bool { return loads[notary] > maxLoad }) > 0 {
				clear(t.reviewed) // Another owner of that notary may be able to do without it.
			}
			changed[owner.ID] = next
		}
	}
	return changed
}

// hasConsent does not wait for the present seats' countersignature if most of them are dead.
func (t *Table) hasConsent(node uint64, p *pool) bool {
	consent, ok := t.consents[node]
	mayAnswer := func(notary uint64) bool {
		return p.health(notary) != Dead && p.health(notary) != Gone
	}
	return ok && (consent.ByBoth || !t.Of(node).Seats.Majority(mayAnswer))
}

func (t *Table) loads(p *pool) map[uint64]int {
	loads := make(map[uint64]int, len(t.records))
	for owner, r := range t.records {
		if p.health(owner) != Gone {
			addLoad(loads, r.target(), 1)
		}
	}
	return loads
}

func addLoad(loads map[uint64]int, s Seats, load int) {
	for _, notary := range s.Nodes() {
		loads[notary] += load
	}
}

// proposing returns the record that begins a change, or amends one that is not yet agreed.
//
// A node makes one change even if its seats stay the same: at first, to show that it obeys them,
// and in each generation, so that the node and the log agree again whatever the log has forgotten.
func (r Record) proposing(best Seats, generation uint64) (_ Record, differs bool) {
	if r.Generation == generation && slices.Equal(best, r.target()) {
		return r, false
	}
	r.Next = best
	r.Generation = generation
	r.Version = r.nextVersion(generation)
	return r, true
}

func (r Record) completed(generation uint64) Record {
	version := r.nextVersion(generation)
	r.Assignment = Assignment{Version: version, Seats: r.Next, Seated: true}
	r.Agreed = false
	return r
}

// nextVersion has the generation in its upper half, since a restore can forget versions. A later
// generation's number is too long for that, so only its time in seconds is taken, which also rises.
func (r Record) nextVersion(generation uint64) uint64 {
	if generation >= leadership.GenerationsPerSecond {
		generation /= leadership.GenerationsPerSecond
	}
	return max(r.Version, generation<<32) + 1
}
