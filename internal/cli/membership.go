package cli

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"slices"

	"github.com/ledgerline/meridian/internal/admin"
	"github.com/ledgerline/meridian/internal/leadership"
	"github.com/ledgerline/meridian/internal/port"
)

type memberAddCmd struct {
	New string `arg:"" name:"name=host:port" help:"The new member, as in --peers."`
	operatorFlags
}

func (c memberAddCmd) Run(ctx context.Context) error {
	member, err := parseMember(c.New)
	if err != nil {
		return err
	}
	added, err := addMember(ctx, c.operatorFlags, member)
	if err != nil {
		return err
	}
	return present(c.operatorFlags, added, func(a addedMember) { fmt.Print(a) })
}

type memberRemoveCmd struct {
	Name string `arg:"" help:"The member to remove."`
	operatorFlags
	yesFlag
}

func (c memberRemoveCmd) Run(ctx context.Context) error {
	group, err := groupWith(ctx, c.operatorFlags, c.Name)
	if err != nil {
		return err
	}
	left := len(slices.DeleteFunc(group.Peers().Voters(), func(m leadership.Member) bool { return m.Name == c.Name }))
	if left == 0 {
		return Refused(fmt.Errorf("%s is the only voter: add another member first", c.Name))
	}
	if err := c.confirm(ctx, "Remove member %s? That leaves %s, of which %d may fail.", c.Name, admin.Count(left, "voter"), (left-1)/2); err != nil {
		return err
	}
	if group, err = removeMember(ctx, c.operatorFlags, c.Name); err != nil {
		return err
	}
	return present(c.operatorFlags, group, printRemoved(c.Name))
}

type memberReplaceCmd struct {
	Old string `arg:"" help:"The member that leaves."`
	New string `arg:"" name:"name=host:port" help:"The member that takes its place, under a name of its own."`
	operatorFlags
	yesFlag
}

func (memberReplaceCmd) Help() string {
	return `A member that is up leaves only once the new one votes, so the command waits while you start that. One that is down leaves at once. If it is interrupted, run it again.`
}

func (c memberReplaceCmd) Run(ctx context.Context) error {
	member, err := parseMember(c.New)
	if err != nil {
		return err
	}
	if member.Name == c.Old {
		return BadInput(errors.New("give the new member a name of its own; or, at the same address, just start it with an empty directory"))
	}
	group, err := groupWith(ctx, c.operatorFlags, c.Old)
	if err != nil {
		return err
	}
	if err := c.confirm(ctx, "Replace member %s with %s?", c.Old, c.New); err != nil {
		return err
	}
	// A dead voter would only raise the majority. The address of a live one must be given up before it is taken.
	old, _ := group.Member(c.Old)
	if !old.Up || old.Addr == member.Addr {
		if _, err := removeMember(ctx, c.operatorFlags, c.Old); err != nil {
			return err
		}
		if err := (memberAddCmd{c.New, c.operatorFlags}).Run(ctx); err != nil {
			return fmt.Errorf("%s is removed, but its successor is not added (%w): use `meridian member add`", c.Old, err)
		}
		return nil
	}
	added, err := addMember(ctx, c.operatorFlags, member)
	if err != nil {
		return err
	}
	fmt.Fprint(os.Stderr, added)
	err = waitFlag{}.watch(ctx, func() (string, error) {
		err := c.api.Get(ctx, "/api/group", &group)
		if m, listed := group.Member(member.Name); err == nil && !listed {
			err = fmt.Errorf("%s has been removed meanwhile, so %s stays", member.Name, c.Old)
		} else if m.Learner || !m.Up {
			return "waiting for " + member.Name + " to start and catch up", err
		}
		return "", err
	})
	if ctx.Err() != nil {
		return fmt.Errorf("stopped waiting, and %s is still a member: run this command again to finish", c.Old)
	}
	if err == nil {
		group, err = removeMember(ctx, c.operatorFlags, c.Old)
	}
	if err != nil {
		return err
	}
	return present(c.operatorFlags, group, printRemoved(c.Old))
}

func parseMember(text string) (leadership.Member, error) {
	members, err := leadership.ParseMembers(text)
	if err != nil {
		return leadership.Member{}, BadInput(err)
	}
	if len(members) > 1 {
		return leadership.Member{}, BadInput(errors.New("members change one at a time: give one NAME=HOST:PORT"))
	}
	return members[0], nil
}

// groupWith is the leader's status, and fails unless that lists a member.
func groupWith(ctx context.Context, f operatorFlags, name string) (group admin.Status, err error) {
	err = f.api.Get(ctx, "/api/group", &group)
	if _, listed := group.Member(name); err == nil && !listed {
		err = BadInput(fmt.Errorf("%s is not a member: the group is %s", name, group.Peers()))
	}
	return group, err
}

type addedMember struct {
	leadership.Member
	Peers   string `json:"peers"`
	Command string `json:"command"`
}

func (a addedMember) String() string {
	return fmt.Sprintf("Member %s is added, and gets its vote once it has caught up. Start it with an empty directory:\n\n    %s\n\n"+
		"The others keep running. Give them the same --peers for their next start.\n", a.Name, a.Command)
}

// addMember succeeds if the member is there already, so that a command whose outcome was unknown can be repeated.
func addMember(ctx context.Context, f operatorFlags, member leadership.Member) (addedMember, error) {
	var group admin.Status
	err := f.api.Get(ctx, "/api/group", &group)
	if known, _ := group.Member(member.Name); err == nil && known.Addr != member.Addr {
		err = f.api.Post(ctx, "/api/members", member, &group)
	}
	peers := group.Peers()
	return addedMember{member, peers.String(), serveCommand(member, defaultData(member), peers, f.Certs != "")}, err
}

// removeMember keeps a live member until stock clients have heard of those that stay. A client that is left knowing
// none of them, after a further change or a death, is cut off for good.
func removeMember(ctx context.Context, f operatorFlags, name string) (group admin.Status, err error) {
	err = waitFlag{}.watch(ctx, func() (string, error) {
		group, err = groupWith(ctx, f, name)
		leaving, _ := group.Member(name)
		if leaving.Up && slices.ContainsFunc(group.Members, func(m leadership.MemberStatus) bool { return !m.Familiar && m.Name != name }) {
			return "waiting up to 35 s for clients to hear of the new members", err
		}
		return "", err
	})
	if err = errors.Join(err, ctx.Err()); err == nil && group.Leader == name {
		err = f.api.Post(ctx, "/api/handover", admin.Handover{}, &group)
	}
	if err != nil {
		return group, err
	}
	err = f.api.Post(ctx, "/api/members/"+url.PathEscape(name)+"/remove", nil, &group)
	return group, err
}

func printRemoved(name string) func(admin.Status) {
	return func(group admin.Status) {
		fmt.Printf("Member %s is removed, and stops by itself: take it out of service. The group is %s.\n", name, group.Peers())
	}
}

func defaultData(m leadership.Member) string { return "meridian-" + m.Name }

// serveCommand is the command line that starts a member.
func serveCommand(m leadership.Member, dir string, peers leadership.Members, secured bool) string {
	command := fmt.Sprintf("meridian serve --name %s --data %s --listen %s --peers %s", m.Name, dir, m.Addr, peers)
	switch {
	case secured:
		command += " --certs certs/" + m.Name
	case !port.IsLoopback(m.Addr):
		command += " --insecure"
	}
	return command
}
