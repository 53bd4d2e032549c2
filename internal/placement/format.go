package placement

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/meridian/internal/api/pdext"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/version"
)

// This file is the storage nodes' part in an upgrade. The format level of the members' log
// (leadership/format.go) holds for them too. It rises only once every node has said that it reads
// the new level, and from then on a process that does not is turned away.
//
// What a node reads is kept in memory only. A member of the earlier release would drop it from the
// node's record, and every heartbeat repeats it anyway. TiKV has no levels and no incarnations, so
// none of this applies to a node that has never had an incarnation.

const (
	// maxNamedNodes is how many nodes a refusal names.
	maxNamedNodes = 10
	// announcementWait is how long finalizing waits for a node's heartbeat, which a leader that has
	// just been elected has yet to get. Nodes send two a second.
	announcementWait = 5 * time.Second
	announcementPoll = 100 * time.Millisecond
)

var errUnannounced = fmt.Errorf("%w: the leader has not heard", ErrRefused)

// FormatLevel is the active format level, as applied here. It never falls within a generation.
func (l *Leader) FormatLevel() int { return l.member.FormatLevel() }

// checkReadsActiveLevel refuses a process that reads formats only up to maxLevel, if that is too
// old.
func (l *Leader) checkReadsActiveLevel(id rangemap.NodeID, maxLevel int) error {
	if active := l.FormatLevel(); maxLevel < active {
		return fmt.Errorf("%w: the cluster uses format level %d, and node %d reads only up to "+
			"level %d: run the newer version of meridian-store there",
			ErrRefused, active, id, maxLevel)
	}
	return nil
}

// takeFormatLevel takes the newest level that a node's present incarnation reads, and what it
// has left over. It must follow takeStamp, which refuses other certificates and superseded
// processes.
func (l *Leader) takeFormatLevel(
	id rangemap.NodeID, run uint64, maxLevel int, leftovers pdext.Leftovers,
) error {
	return l.withMap(func(*rangemap.Map) error {
		node := l.nodes[id]
		if node == nil || run == 0 {
			return nil
		}
		if run == node.record.Incarnations.Incarnation.Run {
			node.maxFormatLevel = maxLevel
			node.leftovers = leftovers
		}
		return l.checkReadsActiveLevel(id, maxLevel)
	})
}

// FinalizeUpgrade raises the format level to the newest that this release reads. It fails unless
// every member and every storage node has said that it reads that level.
func (l *Leader) FinalizeUpgrade(ctx context.Context) error {
	deadline := l.now() + announcementWait
	for {
		err := l.raiseFormatLevel(ctx)
		mayBeHeardSoon := errors.Is(err, errUnannounced) && l.now() < deadline
		if !mayBeHeardSoon || !machine.Sleep(ctx, announcementPoll) {
			return err
		}
	}
}

// raiseFormatLevel holds recordsMu until the level has risen or the term has ended. So a node that
// is rolled back meanwhile registers either before the check, which then fails, or after the rise,
// which refuses it.
func (l *Leader) raiseFormatLevel(ctx context.Context) error {
	return l.change(ctx, func() error {
		err := l.withMap(func(*rangemap.Map) error {
			if l.FormatLevel() == version.MaxFormatLevel {
				return nil // Only the members can tell whether some of them read a newer level.
			}
			if err := l.nodes.checkAllRead(version.MaxFormatLevel); err != nil {
				return err
			}
			return l.nodes.checkNoLeftovers()
		})
		if err != nil {
			return err
		}
		return l.term.RaiseFormatLevel(l.ctx)
	})
}

// checkAllRead fails unless every node that may still run has said that it reads a level.
func (t nodeTable) checkAllRead(level int) error {
	var silent, behind []rangemap.NodeID
	for id, node := range t {
		switch {
		case node.record.gone() || node.record.Incarnations.Incarnation.Run == 0:
			// It is TiKV, or it must register before it can run again.
		case node.maxFormatLevel == 0:
			silent = append(silent, id)
		case node.maxFormatLevel < level:
			behind = append(behind, id)
		}
	}
	if len(behind) > 0 {
		return fmt.Errorf("%w: %s cannot read format level %d: upgrade every storage node first",
			ErrRefused, nameNodes(behind), level)
	}
	if len(silent) > 0 {
		return fmt.Errorf("%w %s, and so cannot tell which version runs there: start every "+
			"storage node, or remove any that is gone for good", errUnannounced, nameNodes(silent))
	}
	return nil
}

// checkNoLeftovers fails while a node may have a replica that release 0.1.0 has removed elsewhere.
// Only with all its partners up is that sure to go (store/level1_oldtombstone.go).
func (t nodeTable) checkNoLeftovers() error {
	var hasOldTombstones bool
	var failure error
	for _, id := range slices.Sorted(maps.Keys(t)) {
		node := t[id]
		if node.record.gone() {
			continue
		}
		hasOldTombstones = hasOldTombstones || node.leftovers.HasOldTombstones
		if stray := node.leftovers.Range; stray != 0 && failure == nil {
			failure = fmt.Errorf("%w that storage node %d has caught up since release 0.1.0: its "+
				"replica of range %d has no leader, so wait with all nodes up until it has one or "+
				"is removed, and see `meridian status`", errUnannounced, id, stray)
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
