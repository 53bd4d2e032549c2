package placement

import (
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/version"
)

// A backup from before an upgrade was finalized may be restored while no storage node runs. The
// members are then at a lower level than the nodes, which never go back, and keep neither a roll
// nor those nodes' notaries. So the leader finalizes again as soon as the nodes show that. It goes
// only as far as they have, since a later upgrade may still be rolled back.

// catchUpWithNodes returns once the log is at the newest level, or the term has ended.
func (l *Leader) catchUpWithNodes() {
	if l.fence.Generation == 1 {
		return
	}
	var lastRefusal string
	for l.FormatLevel() < version.MaxFormatLevel && machine.Sleep(l.ctx, time.Second) {
		level := l.levelOfMostNodes()
		if level <= l.FormatLevel() {
			continue
		}
		err := l.raiseFormatLevel(l.ctx, level, l.now())
		if err != nil && err.Error() != lastRefusal {
			lastRefusal = err.Error()
			slog.Error("a restore has undone the finalizing of an upgrade, and it cannot be "+
				"repeated yet: do not roll back", "why", err)
		}
	}
}

// levelOfMostNodes is the highest level that the disks of most nodes have reached, or 0. It counts
// certificates, so that a stolen one cannot finalize an upgrade.
func (l *Leader) levelOfMostNodes() int {
	byHolder := map[string]uint64{}
	l.ranges.besideLookups(func(*rangemap.Map) {
		for _, node := range l.nodes {
			if holder := node.Record.Holder; !node.Record.Gone() && !node.Record.Keeper {
				byHolder[holder] = max(byHolder[holder], node.DiskFormatLevel)
			}
		}
	})
	levels := slices.Sorted(maps.Values(byHolder))
	if len(levels) == 0 {
		return 0
	}
	return int(min(levels[(len(levels)-1)/2], version.MaxFormatLevel))
}
