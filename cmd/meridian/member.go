package main

import (
	"context"
	"fmt"

	"github.com/ledgerline/meridian/internal/admin"
	"github.com/ledgerline/meridian/internal/leadership"
)

type memberCmd struct {
	List     memberListCmd     `cmd:"" default:"withargs" help:"List the members, as each describes itself."`
	Handover memberHandoverCmd `cmd:"" help:"Give leadership to another member. Gateways see no error."`
}

func (memberCmd) Help() string {
	return `    meridian member list
    meridian member handover b`
}

type memberListCmd struct{ operatorFlags }

func (c memberListCmd) Run(ctx context.Context) error {
	var o admin.Overview
	if err := c.api.Get(ctx, "/api/overview", &o); err != nil {
		return err
	}
	return present(c.operatorFlags, o.Members, printMembers)
}

func printMembers(members []admin.Member) {
	t := newTable("MEMBER", "ADDRESS", "ROLE", "TERM", "STATE")
	defer t.Flush()
	for _, m := range members {
		if m.Status == nil {
			t.row(m.Name, m.Addr, m.Role, "", m.Problem)
			continue
		}
		state := "ok"
		switch {
		case m.Status.Sick:
			state = "sick disk"
		case m.Status.Standing != leadership.Current:
			state = "not voting yet"
		case m.CutOff:
			state = "cut off"
		case m.Status.Leader == "":
			state = "knows no leader"
		}
		t.row(m.Name, m.Addr, m.Role, m.Status.Term, state)
	}
}

type memberHandoverCmd struct {
	To string `arg:"" optional:"" help:"The member that should lead (default: the best one)."`
	operatorFlags
}

func (c memberHandoverCmd) Run(ctx context.Context) error {
	return act(ctx, c.operatorFlags, "/api/handover", admin.Handover{To: c.To}, func(s admin.Status) {
		fmt.Printf("Member %s leads, in term %d.\n", s.Leader, s.Term)
	})
}
