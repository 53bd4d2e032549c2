package nodekit

// Only a range's leader reports it and takes commands for it. So a node that does not reach the
// coordinator would keep its ranges from ever being repaired, and must hand them over.
//
// The kit has no link to other nodes, and cannot ask which of them reach the coordinator. So a
// range goes round its voters in the order of their nodes' IDs, and stays at the first that does.
// If none does, the range comes back to where its cached routes point. It rests there before the
// next lap, since a node does not soon hand over the same range again.

import (
	"cmp"
	"context"
	"log/slog"
	"slices"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/nodekit/protocol"
)

// These count rounds, of which there is one in each protocol.HeartbeatInterval. A process that was
// paused has counted none, and so does not take itself for cut off.
const (
	// cutOffRounds is 15 s without an accepted heartbeat. That is when the planner calls a node
	// silent, and far longer than a failover takes. It is also the time between the first two laps.
	cutOffRounds = 30
	// The time between laps doubles up to maxLapRounds, which is a minute. A range that is being
	// copied waits so long for its first.
	maxLapRounds = 4 * cutOffRounds
	// retryRounds is the 3 s after which a transfer has failed, and the next voter is tried.
	retryRounds = 6
	// All ranges are tried within spreadRounds, which is 5 s, however many they are.
	spreadRounds = 10
)

// cut is the time since the last accepted heartbeat. The zero value begins one.
type cut struct {
	rounds int
	// perRound bounds the transfers that begin in one round.
	perRound int
	handed   map[RangeID]handover
}

// handover is the last try to give a range away.
type handover struct {
	round int
	term  uint64
	// tries counts those in that term, and lapRounds is the rest if the range comes back.
	tries, lapRounds int
}

func (t *tracker) handOverIfCutOff(context.Context) error {
	t.do(func() {
		t.cut.rounds++
		if t.cut.rounds < cutOffRounds {
			return
		}
		if t.cut.rounds == cutOffRounds {
			slog.Warn("this node does not reach the coordinator, and hands its ranges over",
				"node", t.node.id)
		}
		led := t.engine.Led()
		if t.cut.rounds < maxLapRounds {
			// A new leader begins a copy again, so a long one might never fit between two outages.
			led = slices.DeleteFunc(slices.Clone(led), t.node.copies.isSending)
		}
		for _, step := range t.cut.plan(t.node.id, led) {
			if err := t.engine.Apply(step); err != nil {
				slog.Debug("handover refused",
					"node", t.node.id, "range", step.Before.ID, "why", err)
			}
		}
	})
	return nil
}

// plan returns the transfers of this round.
func (c *cut) plan(self NodeID, led []Range) (steps []Step) {
	if c.handed == nil {
		c.handed = map[RangeID]handover{}
	}
	c.perRound = max(c.perRound, len(led)/spreadRounds+1)
	// Those that have waited longest come first, so that retries keep no range from its turn.
	longestWaiting := func(a, b Range) int {
		return cmp.Compare(c.handed[a.ID].round, c.handed[b.ID].round)
	}
	for _, r := range slices.SortedFunc(slices.Values(led), longestWaiting) {
		next, isDue := c.handed[r.ID].next(c.rounds, r.Term)
		if !isDue || r.Leader != self || !r.Serves {
			continue
		}
		if possible := transfersOf(r); len(possible) > 0 {
			steps = append(steps, possible[(next.tries-1)%len(possible)])
			c.handed[r.ID] = next
		}
		if len(steps) == c.perRound {
			break
		}
	}
	return steps
}

// next returns the try that follows h, and whether it is time for that.
func (h handover) next(round int, term uint64) (_ handover, isDue bool) {
	if h.tries > 0 && h.term == term {
		return handover{round, term, h.tries + 1, h.lapRounds}, round >= h.round+retryRounds
	}
	lapRounds := min(max(2*h.lapRounds, cutOffRounds), maxLapRounds)
	return handover{round, term, 1, lapRounds}, round >= h.round+h.lapRounds
}

// transfersOf returns those that a command could ask for, beginning with the next node of the lap.
func transfersOf(r Range) (steps []Step) {
	for _, to := range r.Replicas {
		asked := protocol.Step{TransferTo: &metapb.Peer{Id: to.ID, StoreId: uint64(to.Node)}}
		if step, err := planStep(r, asked); err == nil {
			steps = append(steps, step)
		}
	}
	// IDs are unsigned, so those below the leader's wrap round, and come last.
	slices.SortFunc(steps, func(a, b Step) int {
		return cmp.Compare(a.Replica.Node-r.Leader, b.Replica.Node-r.Leader)
	})
	return steps
}
