package store

import (
	"log/slog"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/seats"
)

// nominees is what the loop keeps while it tries the notaries that a change of seats would add.
// seats/vetting.go says why. It uses the ban check's probes.
type nominees struct {
	seats.Vetting
	// seating is the coordinator's latest, and since is the last probe before that version.
	seating pdext.Seating
	since   uint64
}

// offerSeating takes what the coordinator has said of the node's notaries.
func (n *node) offerSeating(seating pdext.Seating) {
	if n.nominees.Offer(seating.Assignment, n.runningTime()) {
		n.nominees.since = n.bans.LastSerial()
	}
	n.nominees.seating = seating
	n.takeAcceptableSeating()
	n.tickNominees()
}

func (n *node) takeAcceptableSeating() {
	seating := n.nominees.seating
	seating.Assignment = n.nominees.Acceptable()
	n.takeSeating(seating)
}

func (n *node) tickNominees() {
	before := n.nominees.Acceptable().Version
	hasAnswered := func(node uint64) bool { return n.bans.HasAnsweredSince(node, n.nominees.since) }
	for _, node := range n.nominees.Check(hasAnswered, n.runningTime()) {
		n.bans.ProbeSoon(node)
	}
	n.nominees.CheckSeated(n.notaries.TakeDirectAnswers().Has, n.runningTime())
	if n.nominees.Acceptable().Version != before {
		n.takeAcceptableSeating()
	}
}

// runningTime stands still while the loop does, so that a node which wakes from a pause does not
// take that for the silence of others.
func (n *node) runningTime() time.Duration { return time.Duration(n.now) * tickInterval }

// takeSeating adopts what the coordinator has said of the node's notaries.
func (n *node) takeSeating(seating pdext.Seating) {
	for node, addr := range seating.Addrs {
		if addr != "" {
			n.mesh.SetAddr(node, addr)
		}
	}
	isNew := seating.Version > n.notaries.Assignment().Version
	if isNew && seating.Seated && !seating.IsChanging() {
		slog.Info("the node has new notaries", "node", n.id, "notaries", seating.Seats)
	}
	n.notaries.Adopt(seating.Assignment, func(node uint64) bool {
		// The list of nodes may be older than the seating, which however omits former notaries.
		isListedAsGone := n.gone[node] && seating.Addrs[node] == ""
		return slices.Contains(seating.Gone, node) || n.rebuilds.banned[node] || isListedAsGone
	})
}
