package placement

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/ledgerline/meridian/internal/atlas"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/planner"
)

const (
	planEvery = 100 * time.Millisecond
	// planAgain follows a round that left changes unread.
	planAgain = 10 * time.Millisecond
	// A copy's rate is idle from its end until the next round. So a round that gave commands is soon followed by
	// another, unless that would take over a fifth of the view's time.
	planSoon, restPerRound = 25 * time.Millisecond, 4
	// While floodStreams or more have reports waiting, routes go first.
	floodStreams = 16
	planInFlood  = 400 * time.Millisecond
)

// Command is a planner's step, with all that a storage node needs to carry it out.
type Command struct {
	planner.Step
	// LeaderReplica is told, and Replica is the one to add, promote, hand over to or remove.
	LeaderReplica, Replica atlas.Replica
	// Replaced is the voter that a promoted replica takes over from.
	Replaced atlas.Replica
	// Target is the range that a merge goes into.
	Target atlas.Range

	to *Session
}

func (l *Leader) loadPlanner(v *atlas.View, records map[string][]byte) error {
	policy := planner.DefaultPolicy()
	if _, ok := records[policyKey]; ok {
		policy.Rules = nil // Or the stored rules would be read on top of the default ones.
	}
	if err := decodeRecord(records, policyKey, &policy); err != nil {
		return err
	}
	if err := policy.Rules.Validate(); err != nil {
		return fmt.Errorf("cannot use the record %s (%v): run the version of meridian that wrote it", policyKey, err)
	}
	l.planner = planner.New(v, policy, rand.Uint64())
	return nil
}

func (l *Leader) keepPlanning() {
	for pause := planEvery; machine.Sleep(l.ctx, pause); {
		var commands []*Command
		l.mirror.With(func(v *atlas.View) {
			began := l.now()
			for _, step := range l.planner.Plan(began) {
				if c := l.commandFor(v, step); c != nil {
					commands = append(commands, c)
				}
			}
			switch {
			case len(l.reporting) >= floodStreams:
				pause = planInFlood
			case v.Backlog() > 0:
				pause = planAgain
			case len(commands) > 0:
				pause = min(max(planSoon, restPerRound*(l.now()-began)), planEvery)
			default:
				pause = planEvery
			}
		})
		// The planner repeats a step that has no effect, so nothing here is tried twice.
		if err := l.deliver(commands); err != nil {
			slog.Debug("dropped a round of commands", "error", err)
		}
	}
}

// commandFor returns nil if the range's leader has no stream to us just now.
func (l *Leader) commandFor(v *atlas.View, step planner.Step) *Command {
	r, _ := v.Range(step.Range)
	c := &Command{Step: step, to: l.sessions[step.Leader]}
	c.LeaderReplica, _ = r.On(step.Leader)
	c.Replaced, _ = r.On(step.Replaces)
	var exists bool
	if c.Replica, exists = r.On(step.Node); !exists {
		c.Replica = atlas.Replica{Node: step.Node, Learner: true}
	}
	into, _ := v.Range(step.Into)
	c.Target = into.Clone()
	if c.to == nil || c.to.Err() != nil {
		return nil
	}
	return c
}

// deliver gives new learners their IDs, and sends the commands once a majority has confirmed that we lead.
func (l *Leader) deliver(commands []*Command) error {
	if len(commands) == 0 {
		return nil
	}
	var unnamed []*Command
	for _, c := range commands {
		if c.Kind == planner.AddLearner && c.Replica.ID == 0 {
			unnamed = append(unnamed, c)
		}
	}
	if len(unnamed) > 0 {
		first, err := l.AllocIDs(l.ctx, uint64(len(unnamed)))
		if err != nil {
			return err
		}
		for i, c := range unnamed {
			c.Replica.ID = first + uint64(i)
		}
	}
	if err := l.Confirm(l.ctx); err != nil {
		return err
	}
	for _, c := range commands {
		slog.Debug("command", "step", c.Step)
		c.to.send(Message{Command: c})
	}
	return nil
}
