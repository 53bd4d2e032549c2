package placement

import (
	"log/slog"
	"time"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/version"
)

// A backup from before an upgrade was finalized may be restored while no storage node runs. The
// members are then at a lower level than the nodes, which never go back, and keep neither a roll
// nor those nodes' notaries. So the leader finalizes again as soon as the nodes show that.

// catchUpWithNodes returns once the log is at the newest level, or the term has ended.
func (l *Leader) catchUpWithNodes() {
	if l.fence.Generation == 1 {
		return
	}
	var lastRefusal string
	for l.FormatLevel() < version.MaxFormatLevel && machine.Sleep(l.ctx, time.Second) {
		if !l.nodesHaveFinalized() {
			continue
		}
		err := l.FinalizeUpgrade(l.ctx)
		if err != nil && err.Error() != lastRefusal {
			lastRefusal = err.Error()
			slog.Error("a restore has undone the finalizing of an upgrade, and it cannot be "+
				"repeated yet: do not roll back", "why", err)
		}
	}
}

// nodesHaveFinalized goes by most certificates, so that a stolen one cannot finalize an upgrade.
func (l *Leader) nodesHaveFinalized() bool {
	holders := map[string]bool{}
	finalized := map[string]bool{}
	l.ranges.besideLookups(func(*rangemap.Map) {
		for _, node := range l.nodes {
			if node.Record.Gone() {
				continue
			}
			holders[node.Record.Holder] = true
			if node.DiskFormatLevel == version.MaxFormatLevel {
				finalized[node.Record.Holder] = true
			}
		}
	})
	return 2*len(finalized) > len(holders)
}
