package placement

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

const (
	// planEvery is the usual pause between two rounds of the planner.
	planEvery = 100 * time.Millisecond
	// planSlice is how long a round holds the map lock, before it leaves it to others for as long.
	planSlice = 2 * time.Millisecond
	// planAgain is the pause after a round that left some reports unreviewed.
	planAgain = 10 * time.Millisecond
	// When a copy ends, its share of the budgets is unused until the next round. So a round that
	// gave commands is followed by another after only planSoon. The pause is at least restPerRound
	// times as long as the round took, so that planning holds the map lock for about a fifth of the
	// time at most.
	planSoon     = 25 * time.Millisecond
	restPerRound = 4
	// The pause is as short for takeoverTime after a term begins, while the storage nodes connect.
	takeoverTime = 500 * time.Millisecond
	// A flood is when floodStreams or more streams have reports waiting, and some range is not
	// fresh yet. Applying the reports then goes first, and the planner pauses for planInFlood. That
	// must end once all ranges are fresh: at that rate the planner reviews 20,000 reports a second,
	// and 2 million ranges send 33,000 a second as a matter of routine.
	floodStreams = 16
	planInFlood  = 100 * time.Millisecond
)

// Command is a planner's step, with all that a storage node needs to carry it out.
type Command struct {
	planner.Step
	// LeaderReplica is the one that receives the command. Replica is the one to add, to promote, to
	// transfer leadership to, or to remove.
	LeaderReplica, Replica rangemap.Replica
	// Replaced is the voter that a promoted replica takes over from.
	Replaced rangemap.Replica
	// Target is the range that a merge goes into.
	Target rangemap.Range

	// to has the open sessions of the node that leads the range.
	to []*Session
}

func (l *Leader) loadPlanner(m *rangemap.Map, records map[string][]byte) error {
	policy := planner.DefaultPolicy()
	if _, ok := records[policyKey]; ok {
		// Otherwise the stored rules would be decoded on top of the default rule's fields.
		policy.Rules = nil
	}
	if err := decodeRecord(records, policyKey, &policy); err != nil {
		return err
	}
	if err := l.loadAdmission(records, &policy); err != nil {
		return err
	}
	if err := policy.Rules.Validate(); err != nil {
		return fmt.Errorf(
			"cannot use the record %s (%v): run the version of meridian that wrote it",
			policyKey, err)
	}
	var named []planner.NamedLeaver
	if err := decodeRecord(records, leaversKey, &named); err != nil {
		return err
	}
	policy.KeepsSurplus = HoldsDeletions(records)
	l.planner = planner.New(m, policy, rand.Uint64())
	l.planner.Dealer.Wall = l.wall
	l.planner.RecallNamedLeavers(named)
	l.planner.UseLinks(l.hears)
	l.planner.UseCuts(l.cannotHear)
	l.findNeeds(m)
	return nil
}

// planLoop runs the planner's rounds and delivers their steps, until the term ends.
func (l *Leader) planLoop() {
	for pause := planSoon; machine.Sleep(l.ctx, pause); {
		if l.isUnproven() {
			continue // The log may have lost a rule, or a pause.
		}
		round := pacedRound{leader: l}
		l.ranges.besideLookups(func(m *rangemap.Map) {
			began := l.now()
			if l.isFlooded() {
				l.planner.NoteReportsLag(began)
			}
			round.ranges = m
			round.sliceBegan = began
			round.add(l.planner.PlanInSlices(began, &round))
			switch {
			case l.isFlooded() && !m.AllFresh():
				pause = planInFlood
			case m.Backlog() > 0, l.planner.WasCutShort():
				pause = planAgain
			case len(round.commands) > 0, began-m.TermStart() < takeoverTime:
				pause = min(max(planSoon, restPerRound*(l.now()-began-round.rested)), planEvery)
			default:
				pause = planEvery
			}
		})
		// The planner repeats a step that has no effect, so there is no need to retry here.
		if err := l.deliver(round.commands); err != nil {
			slog.Debug("dropped a round of commands", "error", err)
		}
	}
}

// pacedRound is the planner.Pacer of one round, and collects its commands.
type pacedRound struct {
	leader     *Leader
	ranges     *rangemap.Map
	sliceBegan time.Duration
	// pauses counts those so far, and rested is their total time.
	pauses   int
	rested   time.Duration
	commands []*Command
}

func (r *pacedRound) BeginSlice() { r.sliceBegan = r.leader.now() }

func (r *pacedRound) IsSliceOver() bool { return r.leader.now()-r.sliceBegan >= planSlice }

func (r *pacedRound) SlicesUsed() int { return r.pauses }

func (r *pacedRound) Pause(steps []planner.Step) {
	r.add(steps)
	pausedAt := r.leader.now()
	r.leader.ranges.mu.Unlock()
	if r.leader.isFlooded() {
		time.Sleep(restPerRound * planSlice) // The reports may name new leaders.
	} else {
		time.Sleep(planSlice)
	}
	r.leader.ranges.mu.Lock()
	r.pauses++
	r.rested += r.leader.now() - pausedAt
}

func (r *pacedRound) add(steps []planner.Step) {
	for _, step := range steps {
		if c := r.leader.commandFor(r.ranges, step); c != nil {
			r.commands = append(r.commands, c)
		}
	}
}

// commandFor returns nil if the range's leader has no open session at the moment.
func (l *Leader) commandFor(m *rangemap.Map, step planner.Step) *Command {
	r, _ := m.Range(step.Range)
	c := &Command{Step: step, to: l.sessions.open(step.Leader)}
	c.LeaderReplica, _ = r.On(step.Leader)
	c.Replaced, _ = r.On(step.Replaces)
	var exists bool
	c.Replica, exists = r.On(step.Node)
	if !exists {
		c.Replica = rangemap.Replica{Node: step.Node, Learner: true}
	}
	into, _ := m.Range(step.Into)
	c.Target = into.Clone()
	if len(c.to) == 0 {
		return nil
	}
	return c
}

// deliver allocates IDs for new learners, and sends the commands once a quorum has confirmed that
// this member still leads.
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
		for _, session := range c.to {
			session.send(Message{Command: c})
		}
	}
	return nil
}
