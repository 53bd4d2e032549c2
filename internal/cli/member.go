package cli

import (
	"context"
	"fmt"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/health"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

type memberCmd struct {
	List     memberListCmd     `cmd:"" default:"withargs" help:"List the members, as each describes itself."`
	Handover memberHandoverCmd `cmd:"" help:"Give leadership to another member. Gateways see no error."`
	Prefer   memberPreferCmd   `cmd:"" help:"Say which member, or which zones, should have the leader."`
	Add      memberAddCmd      `cmd:"" help:"Add a member, and print the command that starts it."`
	Remove   memberRemoveCmd   `cmd:"" help:"Remove a member. A leader hands over first."`
	Replace  memberReplaceCmd  `cmd:"" help:"Add one member and remove another, in the safe order."`
}

func (memberCmd) Help() string {
	return `    meridian member list
    meridian member handover b
    meridian member prefer b
    meridian member add d=10.0.0.4:2379
    meridian member remove a
    meridian member replace b e=10.0.0.5:2379

A member that has only lost its disk needs none of these. Start it with the same command line and
an empty directory, and it catches up from the leader.`
}

type memberListCmd struct{ operatorFlags }

func (c memberListCmd) Run(ctx context.Context) error {
	var o health.Overview
	if err := c.api.Get(ctx, "/api/overview", &o); err != nil {
		return err
	}
	return present(c.operatorFlags, o.Members, printMembers)
}

func printMembers(members []health.Member) {
	t := newTable("MEMBER", "ADDRESS", "ROLE", "TERM", "VERSION", "STATE")
	defer t.Flush()
	for _, m := range members {
		if m.Status == nil {
			t.row(m.Name, m.Addr, m.Role, "", "", m.Problem)
			continue
		}
		state := "ok"
		switch {
		case m.Status.Stopping:
			state = "stopping"
		case m.Status.Uncallable:
			state = "calls to it fail"
		case m.Status.Sick:
			state = "its writes fail or are slow"
		case m.Status.DiskState != leadership.Verified:
			state = "not voting yet"
		case m.CutOff:
			state = "cut off from the leader"
		case m.Status.Leader == "":
			state = "knows no leader"
		case m.Learner:
			state = "has no vote"
		}
		t.row(m.Name, m.Addr, m.Role, m.Status.Term, m.Status.Version, state)
	}
}

type memberHandoverCmd struct {
	To string `arg:"" optional:"" help:"The member that should lead (default: the best one)."`
	operatorFlags
}

func (c memberHandoverCmd) Run(ctx context.Context) error {
	return act(ctx, c.operatorFlags, "/api/handover", admin.Handover{To: c.To},
		func(s health.Status) {
			fmt.Printf("Member %s leads, in term %d.\n", s.Leader, s.Term)
		})
}
