package planner

import (
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// The planner cannot always stop a copy, or see that it has stopped: the range may have no healthy
// majority to remove the learner with, or its leader may be out of reach. To keep such a copy's
// reservation for ever would stop other repairs, and to drop it would break the budgets.
//
// So the permission to copy expires, and is called a grant. Each AddLearner step begins or renews
// it, and the sending node stops a copy whose grant has not been renewed in time. A reservation is
// kept until a report shows that its copy is over, or else until the last grant must have lapsed.
// journal/copy-grants.md has the designs that were weighed.

// grantLapsesWithin is counted from when a step is planned. The step may spend 30 s on its way.
const grantLapsesWithin = rangemap.GrantLasts + 30*time.Second

// A grant is the last permission that a reservation's source was sent. The zero grant is none.
type grant struct {
	// epoch is that of the step, which is ignored at any other.
	epoch    rangemap.Epoch
	lapsedBy time.Duration
}

func (g *grant) granted() bool { return g.lapsedBy != 0 }

func (g *grant) noteGrant(epoch rangemap.Epoch, sentAt time.Duration) {
	*g = grant{epoch, sentAt + grantLapsesWithin}
}

// A lapsingCopy is one whose move has ended, although it may still be running.
type lapsingCopy struct {
	id rangemap.RangeID
	*reservation
}

// mayStillCopy says whether the copy that a reservation is for may be running, or may yet begin.
func (p *Planner) mayStillCopy(id rangemap.RangeID, reserved *reservation) bool {
	r, _ := p.ranges.Range(id)
	mayYetBegin := r.Epoch == reserved.epoch && r.Leader == reserved.source.ID &&
		!hasReplicaOn(&r, reserved.target.ID)
	return p.now < reserved.lapsedBy &&
		(mayYetBegin || !showsCopyOver(&r, reserved.source.ID, reserved.target.ID))
}

// showsCopyOver says whether a range's report rules out a copy between two nodes. A node stops its
// copy when it loses the lead, or when the learner is removed.
func showsCopyOver(r *rangemap.Range, from, to rangemap.NodeID) bool {
	learner, _ := r.On(to)
	return r.Fresh && (r.Leader != from || !learner.Learner || !learner.Pending)
}

// releaseLapsed gives back the reservations of the copies that have surely ended by now.
func (p *Planner) releaseLapsed() {
	p.lapsing = slices.DeleteFunc(p.lapsing, func(c lapsingCopy) bool {
		if p.mayStillCopy(c.id, c.reservation) {
			return false
		}
		c.charge(-1)
		return true
	})
}
