package placement

import (
	"context"
	"log/slog"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/registry"
	"github.com/ledgerline/meridian/internal/trust"
)

// origin is a leader's part in taking over a database. leadership/origin.go has the floors, and
// registry/newcomers.go the rule for storage nodes.
type origin struct {
	// Origin is nil if an earlier release has founded the cluster.
	*leadership.Origin
	leader *Leader
}

func originOf(l *Leader) origin {
	if stated, found := leadership.OriginIn(l.record(leadership.OriginKey)); found {
		return origin{&stated, l}
	}
	return origin{nil, l}
}

// routesAtOnce says whether the range of a bootstrap may have a route before it has reported. A
// used one may have data above the cluster's timestamps.
func (o origin) routesAtOnce(first *rangemap.Range) bool {
	return o.Origin == nil || o.isUnused(first)
}

// isUnused is false for a range with an ID that only the old coordinator can have given.
func (o origin) isUnused(first *rangemap.Range) bool {
	isBrought := o.Origin != nil && uint64(first.ID) <= o.ID
	return registry.LooksUnused(first) && !isBrought
}

// noteFirstRange tells the registry of the range of the bootstrap, which is zero before that.
func (o origin) noteFirstRange(first *rangemap.Range) {
	if o.isUnused(first) {
		o.leader.registry.UnusedFirstRange = first.ID
	}
}

// vet judges the heartbeat of a node that is in doubt, and commits the outcome. A later
// leader could not judge it again, since the node may have been given ranges by then.
func (o origin) vet(ctx context.Context, h pdext.Heartbeat) error {
	l := o.leader
	id := h.From()
	isAhead, err := o.isAhead(ctx, timestamp.Timestamp(h.HighestTimestamp))
	if err != nil {
		return err
	}
	var refusal error
	decide := func(m *rangemap.Map) ([]registry.Record, error) {
		if err := l.registry.CheckMayServe(id, trust.CallerFrom(ctx)); err != nil {
			return nil, err
		}
		former := l.nodes[id].Record
		if !former.IsInDoubt() {
			return nil, nil // Another heartbeat has come first.
		}
		points, err := l.safePoints()
		if err != nil {
			return nil, err
		}
		safePoint := timestamp.Timestamp(points.Collected)
		var record registry.Record
		record, refusal = l.registry.Vet(m.Node(id), h.Figures, safePoint, isAhead)
		if record.TurnedAway && !former.TurnedAway {
			slog.Warn("turning a storage node away", "why", refusal)
		}
		return []registry.Record{record}, nil
	}
	l.recordsMu.Lock()
	defer l.recordsMu.Unlock()
	if err := l.commitNodes(nil, decide); err != nil {
		return err
	}
	return refusal
}

// isAhead says whether a timestamp is above all that this cluster has given. The logged clock
// cannot show that, since every recent write is above it. Nor can the ceiling, which would let in
// foreign data that is up to 3 s ahead. Older data needs no timestamp, which may itself be waiting
// for a newcomer to keep the roll.
func (o origin) isAhead(ctx context.Context, highest timestamp.Timestamp) (bool, error) {
	l := o.leader
	if clockMillis, _ := l.member.OracleTime(); highest <= timestamp.At(clockMillis) {
		return false, nil
	}
	now, err := l.member.Timestamp(ctx)
	return highest > now, l.asNotLeader(ctx, err)
}

// InheritedNodes lists those that were lately refused because an earlier cluster has served them.
func InheritedNodes(l *Leader) (ids []rangemap.NodeID) {
	l.ranges.besideLookups(func(*rangemap.Map) { ids = l.registry.Inherited() })
	return ids
}
