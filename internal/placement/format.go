package placement

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/registry"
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
	// announcementWait is how long finalizing waits for a node's heartbeat. Nodes send two a
	// second.
	announcementWait = 5 * time.Second
	announcementPoll = 100 * time.Millisecond
	// announcementLife is how long before the command a heartbeat may have come. An older one may
	// be from a process that has been stopped, to be rolled back.
	announcementLife = 250 * time.Millisecond
)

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
	if maxLevel < version.OldestPeerLevel {
		return fmt.Errorf("%w: node %d %w", ErrRefused, id, leadership.ErrTooOld)
	}
	return nil
}

// takeFormatLevel takes the newest level that a node's present incarnation reads, and what it
// has left over. It must follow TakeStamp, which refuses other certificates and superseded
// processes.
func (l *Leader) takeFormatLevel(
	id rangemap.NodeID, run uint64, maxLevel int, leftovers pdext.Leftovers,
) error {
	return l.besideLookups(func(*rangemap.Map) error {
		node := l.nodes[id]
		if node == nil || run == 0 {
			return nil
		}
		if run == node.Record.Incarnations.Incarnation.Run {
			node.MaxFormatLevel = maxLevel
			node.AnnouncedAt = l.now()
			node.Leftovers = leftovers
		}
		return l.checkReadsActiveLevel(id, maxLevel)
	})
}

// FinalizeUpgrade raises the format level to the newest that this release reads. It fails unless
// every member and every storage node has said that it reads that level.
func (l *Leader) FinalizeUpgrade(ctx context.Context) error {
	heardSince := l.now() - announcementLife
	deadline := l.now() + announcementWait
	for {
		err := l.raiseFormatLevel(ctx, leadership.NoLevelLimit, heardSince)
		mayBeHeardSoon := errors.Is(err, registry.ErrUnannounced) && l.now() < deadline
		if !mayBeHeardSoon || !machine.Sleep(ctx, announcementPoll) {
			return err
		}
	}
}

// raiseFormatLevel holds recordsMu until the level has risen or the term has ended. So a node that
// is rolled back meanwhile registers either before the check, which then fails, or after the rise,
// which refuses it.
func (l *Leader) raiseFormatLevel(ctx context.Context, limit int, heardSince time.Duration) error {
	level := min(limit, version.MaxFormatLevel)
	// If a restore has undone the finalizing, a silent node may have been retired since.
	isRepeat := l.fence.Generation > 1 && l.levelOfMostNodes() >= level
	return l.change(ctx, func() error {
		err := l.withMap(func(*rangemap.Map) error {
			if l.FormatLevel() >= level || isRepeat {
				return nil // Only the members can tell whether some of them read a newer level.
			}
			if err := l.nodes.CheckAllRead(level, heardSince); err != nil {
				return err
			}
			return l.nodes.CheckNoLeftovers()
		})
		if err == nil {
			err = l.keepAdmission()
		}
		if err != nil {
			return err
		}
		return l.term.RaiseFormatLevel(l.ctx, limit)
	})
}
