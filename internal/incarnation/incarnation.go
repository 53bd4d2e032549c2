package incarnation

import (
	"cmp"
	"fmt"
)

// MaxNumber bounds what a node may ask to be numbered above, so that numbers cannot wrap around.
const MaxNumber = 1 << 62

// Incarnation is one start of a storage node. The zero value is before all others.
type Incarnation struct {
	// Generation is the coordinator's. A restore or a recovery may forget numbers that were
	// granted, but it raises the generation, which outranks them.
	Generation uint64 `json:"generation"`
	Number     uint64 `json:"number"`
	// Run is drawn at random by the process, and tells it from any other that has the same disk.
	Run uint64 `json:"run"`
}

// Before says whether i was granted before other.
func (i Incarnation) Before(other Incarnation) bool {
	byGeneration := cmp.Compare(i.Generation, other.Generation)
	return cmp.Or(byGeneration, cmp.Compare(i.Number, other.Number)) < 0
}

// Supersedes says whether other must give way to i. If the two have the same generation and number
// but different runs, it is true both ways, so whichever was recorded first stays.
func (i Incarnation) Supersedes(other Incarnation) bool { return i != other && !i.Before(other) }

// Barrier returns a place in the order of incarnations that no process is ever granted. It is after
// every incarnation of an earlier generation, and before every grant of this one.
func (i Incarnation) Barrier(generation uint64) Incarnation {
	return Incarnation{Generation: generation, Run: i.Run}
}

func (i Incarnation) String() string { return fmt.Sprintf("%d.%d", i.Generation, i.Number) }

// Grant is the coordinator's answer to a process that starts.
type Grant struct {
	Incarnation Incarnation `json:"incarnation"`
	// PreviousRun had the grant before this one. It is zero if there was none in this generation,
	// because the log may then have forgotten some.
	PreviousRun uint64 `json:"previous_run,omitempty"`
	// PreviousEnd is the last write of PreviousRun if that shut down cleanly, and otherwise zero.
	PreviousEnd uint64 `json:"previous_end,omitempty"`
	// InheritedRun and InheritedEnd are the same for a run of an earlier generation. They say where
	// that run ended, but not that it was the last.
	InheritedRun uint64 `json:"inherited_run,omitempty"`
	InheritedEnd uint64 `json:"inherited_end,omitempty"`
}

// Position is a point in the life of a disk: a count of synced writes, and the run that made the
// last of them.
type Position struct{ Run, Writes uint64 }

// Continues says whether a disk that ends at end holds everything that the node has ever promised,
// with no earlier process still running. marked is the position in this machine's rollback marker.
// It is zero if there is no marker, or if the process that wrote it is still alive.
func (g Grant) Continues(end, marked Position) bool {
	if g.PreviousRun == 0 || g.PreviousRun != end.Run {
		return false
	}
	if g.PreviousEnd != 0 {
		return g.PreviousEnd == end.Writes
	}
	// A crash can come between a synced write and the update of the marker. Nobody was told of that
	// write.
	return marked.Run == end.Run && (marked.Writes == end.Writes || marked.Writes+1 == end.Writes)
}

// Inherits says whether g is the node's first grant in its generation, and the run that last used
// the disk has ended with all its writes there. Such a start is unverified, but it keeps the
// attestations that were given to that run in advance, for this generation.
func (g Grant) Inherits(end, marked Position) bool {
	if g.PreviousRun != 0 {
		return false
	}
	asIfLast := Grant{PreviousRun: end.Run}
	if g.InheritedRun == end.Run {
		asIfLast.PreviousEnd = g.InheritedEnd
	}
	return asIfLast.Continues(end, marked)
}

// Record is what the coordinator's log holds of a node's incarnations.
type Record struct {
	Grant
	// End is the last write of the incarnation, once it has shut down cleanly.
	End uint64 `json:"end,omitempty"`
}

// Granted returns the record after a grant to run, numbered higher than above. The grant consumes
// the record of a clean shutdown, so that no second process can use it. A run that asks again,
// because the answer was lost, gets the same grant.
func (r Record) Granted(generation, run, above uint64) Record {
	previous := r.Incarnation
	if previous.Run == run && previous.Generation == generation {
		return r
	}
	next := Incarnation{Generation: generation, Number: max(previous.Number, above) + 1, Run: run}
	if previous.Generation != generation {
		return Record{
			Grant: Grant{Incarnation: next, InheritedRun: previous.Run, InheritedEnd: r.End},
		}
	}
	return Record{Grant: Grant{Incarnation: next, PreviousRun: previous.Run, PreviousEnd: r.End}}
}

// Released returns the record after an incarnation has shut down cleanly at its write end.
func (r Record) Released(by Incarnation, end uint64) Record {
	if r.Incarnation.Before(by) { // A restore has forgotten the grant.
		return Record{Grant: Grant{Incarnation: by}, End: end}
	}
	if r.Incarnation == by {
		r.End = end
	}
	return r
}
