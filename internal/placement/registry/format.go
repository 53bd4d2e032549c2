package registry

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// maxNamedNodes is how many nodes a refusal names.
const maxNamedNodes = 10

// ErrUnannounced is a refusal that a later heartbeat may end.
var ErrUnannounced = fmt.Errorf("%w: the leader has not heard", errRefused)

// CheckAllRead fails unless every node that may still run has said, since some time, that it reads
// a level.
func (t Nodes) CheckAllRead(level int, since time.Duration) error {
	var silent, behind []rangemap.NodeID
	for id, node := range t {
		switch {
		case node.Record.Gone() || !node.Record.Can(protocol.FollowsFormat):
			// Its disk is its own affair, or it must register before it can run again.
		case node.MaxFormatLevel == 0:
			silent = append(silent, id)
		case node.MaxFormatLevel < level:
			behind = append(behind, id)
		case node.AnnouncedAt < since || node.Record.Incarnations.End != 0:
			silent = append(silent, id)
		}
	}
	if len(behind) > 0 {
		return fmt.Errorf("%w: %s cannot read format level %d: upgrade every storage node first",
			errRefused, nameNodes(behind), level)
	}
	if len(silent) > 0 {
		return fmt.Errorf("%w %s, and so cannot tell which version runs there: start every "+
			"storage node, or remove any that is gone for good", ErrUnannounced, nameNodes(silent))
	}
	return nil
}

// CheckNoLeftovers fails while a node may have a replica that release 0.1.0 has removed elsewhere.
// Only with all its partners up is that sure to go (store/level1_oldtombstone.go).
func (t Nodes) CheckNoLeftovers() error {
	var hasOldTombstones bool
	var failure error
	for _, id := range slices.Sorted(maps.Keys(t)) {
		node := t[id]
		if node.Record.Gone() {
			continue
		}
		hasOldTombstones = hasOldTombstones || node.Leftovers.HasOldTombstones
		if stray := node.Leftovers.Range; stray != 0 && failure == nil {
			failure = fmt.Errorf("%w that storage node %d has caught up since release 0.1.0: its "+
				"replica of range %d has no leader, so wait with all nodes up until it has one or "+
				"is removed, and see `meridian status`", ErrUnannounced, id, stray)
		}
	}
	if !hasOldTombstones {
		return nil
	}
	return failure
}

// nameNodes words a list of nodes, such as "storage node 4" or "storage nodes 4, 7".
func nameNodes(ids []rangemap.NodeID) string {
	slices.Sort(ids)
	var names []string
	for _, id := range ids[:min(len(ids), maxNamedNodes)] {
		names = append(names, fmt.Sprint(id))
	}
	list := strings.Join(names, ", ")
	switch {
	case len(ids) == 1:
		return "storage node " + list
	case len(ids) > maxNamedNodes:
		return fmt.Sprintf("storage nodes %s and %d more", list, len(ids)-maxNamedNodes)
	}
	return "storage nodes " + list
}
