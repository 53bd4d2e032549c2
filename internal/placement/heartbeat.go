package placement

import (
	"context"

	"github.com/ledgerline/meridian/internal/incarnation"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/registry"
	"github.com/ledgerline/meridian/internal/seats"
	"github.com/ledgerline/meridian/internal/trust"
)

// Heartbeat takes a node's heartbeat, and returns the answer and the node's state. The heartbeat is
// fresh if the node knew this leader's fence when it sent it. The reply is sent even after an
// error, since it tells a process that has been superseded so.
func (l *Leader) Heartbeat(
	ctx context.Context, h pdext.Heartbeat, fresh bool,
) (reply pdext.HeartbeatReply, state rangemap.State, err error) {
	id := h.From()
	var isInDoubt, hasArrived bool
	err = l.besideLookups(func(*rangemap.Map) (err error) {
		reply.Holding, err = l.registry.TakeStamp(id, trust.CallerFrom(ctx), h.Stamp)
		if node := l.nodes[id]; err == nil && node != nil {
			node.DiskFormatLevel = h.DiskFormatLevel
			isInDoubt = node.Record.IsInDoubt()
			hasArrived = l.registry.Arrived(id) != nil
		}
		return err
	})
	reply.FormatLevel = l.FormatLevel()
	if err == nil {
		err = l.takeFormatLevel(id, h.Stamp.Incarnation.Run, h.MaxFormatLevel, h.Leftovers)
	}
	if err == nil && isInDoubt {
		err = l.origin.vet(ctx, h)
	}
	if err == nil && hasArrived {
		arrived := func(*rangemap.Map) ([]registry.Record, error) {
			return l.registry.Arrived(id), nil
		}
		err = l.change(ctx, func() error { return l.commitNodes(nil, arrived) })
	}
	if err != nil {
		return reply, state, l.Confirmed(ctx, err)
	}
	reply.CommonWitnesses = l.CommonWitnesses()
	seen := registry.Highest{Timestamp: h.HighestTimestamp, ID: h.HighestID, Collected: h.Collected}
	state, err = l.accept(ctx, id, h.NodeStats(), seen, fresh)
	if err == nil {
		reply.RefusesClientGo, err = l.NodesRefuseClientGo()
	}
	if err == nil {
		err = l.takeServing(id, h.Serving, h.ServingDigest)
	}
	if err == nil {
		l.addGuidance(&reply, h)
		reply.Letters = l.seats.exchange(id, h.Unreachable, h.Letters)
		reply.Seating, err = l.Seating(id, h.Consent)
	}
	return reply, state, err
}

// addGuidance leaves out the leaders for TiKV, which sends no digest.
func (l *Leader) addGuidance(reply *pdext.HeartbeatReply, h pdext.Heartbeat) {
	l.ranges.besideLookups(func(ranges *rangemap.Map) {
		if n := ranges.Node(h.From()); n != nil {
			reply.VotersBehind = uint64(n.VotersBehind())
		}
		if l.ctx.Err() != nil {
			return
		}
		reply.CatchUpBytesPerS = uint64(l.planner.CatchUpBytesPerS(h.From()))
		out, in := l.planner.CatchUpBytesInFlight(h.From())
		reply.CatchUpBytesOut = uint64(out)
		reply.CatchUpBytesIn = uint64(in)
		if h.MaxFormatLevel > 1 {
			reply.Leaders = l.planner.LeaderGuidance(h.LeadersDigest)
		}
	})
}

// Welcome is the answer to a process that Register has just given a grant.
func (l *Leader) Welcome(
	id rangemap.NodeID, grant incarnation.Grant,
) (pdext.RegistrationReply, error) {
	// The level may have risen since the grant, but only if this process reads it.
	reply := pdext.RegistrationReply{Grant: grant, FormatLevel: l.FormatLevel()}
	// A rebuild that logs its time later finds this node registered, and surveys it.
	rebuildTime, err := l.RebuildTime()
	reply.RebuildTime = uint64(rebuildTime)
	if err == nil {
		reply.Seating, err = l.Seating(id, seats.Consent{})
	}
	return reply, err
}
