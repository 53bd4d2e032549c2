package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"slices"
	"strings"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/adminclient"
	"github.com/ledgerline/meridian/internal/api/health"
	"github.com/ledgerline/meridian/internal/api/words"
	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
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
	left := len(slices.DeleteFunc(group.Peers().Voters(), func(m leadership.Member) bool {
		return m.Name == c.Name
	}))
	if left == 0 {
		return cmdline.Refused(fmt.Errorf("%s is the only voter: add another member first", c.Name))
	}
	if err := c.confirm(ctx, "Remove member %s? That leaves %s, of which %d may fail.",
		c.Name, words.Count(left, "voter"), (left-1)/2); err != nil {
		return err
	}
	group, err = removeMember(ctx, c.operatorFlags, c.Name)
	if err != nil {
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
	return `If the old member is up, it is removed only once the new one has caught up and can vote.
So the command prints how to start the new member, and waits while you do that. If the old member
is down, it is removed at once. If the command is interrupted, run it again.

    meridian member replace b e=10.0.0.5:2379`
}

func (c memberReplaceCmd) Run(ctx context.Context) error {
	member, err := parseMember(c.New)
	if err != nil {
		return err
	}
	if member.Name == c.Old {
		return cmdline.BadInput(errors.New("give the new member a name of its own; to reuse " +
			"the old name and address, no command is needed: " +
			"just start it with an empty directory"))
	}
	group, err := groupWith(ctx, c.operatorFlags, c.Old)
	if err != nil {
		return err
	}
	old, listed := group.Member(c.Old)
	for _, other := range group.Members {
		repeats := (other.Name == member.Name) != (other.Addr == member.Addr)
		if repeats && other.Name != c.Old {
			return cmdline.Refused(fmt.Errorf(
				"%s repeats a name or address in %s: give each member its own",
				c.New, group.Peers()))
		}
	}
	if err := c.confirm(ctx, "Replace member %s with %s?", c.Old, c.New); err != nil {
		return err
	}
	// Normally we add first and remove second. Three cases go the other way round. If the old
	// member is down, adding a voter beside it would only make the majority larger. If the new
	// member takes its address, that must be free first. And if it is no longer listed, an earlier
	// run of this command has removed it.
	isUp := old.Up || (listed && c.api.AnyoneHears(ctx, group.Status, c.Old))
	if !isUp || old.Addr == member.Addr {
		if _, err := removeMember(ctx, c.operatorFlags, c.Old); err != nil {
			return err
		}
		if !c.JSON {
			fmt.Printf("Member %s is removed: do not start it again.\n", c.Old)
		}
		if err := (memberAddCmd{c.New, c.operatorFlags}).Run(ctx); err != nil {
			return halfDone(err, c.Old+" is removed, but its successor is not added")
		}
		return nil
	}
	added, err := addMember(ctx, c.operatorFlags, member)
	if err != nil {
		return err
	}
	fmt.Fprint(os.Stderr, added)
	err = waitFlag{}.watch(ctx, func() (string, error) {
		group = health.Status{} // Decoding would keep the keys that the answer omits.
		err := c.api.Get(ctx, "/api/group", &group)
		if m, listed := group.Member(member.Name); err == nil && !listed {
			err = fmt.Errorf("%s has been removed meanwhile, so %s stays", member.Name, c.Old)
		} else if m.Learner || !m.Up {
			return describeWaitForVote(group, member.Name), err
		}
		return "", err
	})
	if ctx.Err() != nil {
		return fmt.Errorf(
			"stopped waiting, and %s is still a member: run this command again to finish", c.Old)
	}
	if err == nil {
		group, err = removeMember(ctx, c.operatorFlags, c.Old)
	}
	if err != nil {
		return halfDone(err, fmt.Sprintf("%s was added, but %s may not be removed", c.New, c.Old))
	}
	return present(c.operatorFlags, group, printRemoved(c.Old))
}

// describeWaitForVote says what a new member's vote waits for.
func describeWaitForVote(group health.Status, name string) string {
	if m, _ := group.Member(name); !m.Up {
		return "waiting for " + name + " to start and catch up"
	}
	if outgrown := withOutgrownPeers(group); len(outgrown) > 0 {
		return fmt.Sprintf("%s runs, but its vote waits until you restart %s with --peers %s",
			name, words.List("member", outgrown), group.Peers())
	}
	for _, m := range group.Members {
		if m.DelaysVote {
			return fmt.Sprintf("%s runs, but its vote waits for %s to store the list of members",
				name, m.Name)
		}
	}
	return "waiting for " + name + " to catch up"
}

func withOutgrownPeers(group health.Status) (names []string) {
	for _, m := range group.Members {
		if m.PeersOutgrown {
			names = append(names, m.Name)
		}
	}
	return names
}

// halfDone does not wrap the cause, whose exit code could mean that nothing was changed.
func halfDone(cause error, state string) error {
	return fmt.Errorf("%s (%v): mend that, and run this command again", state, cause)
}

func parseMember(text string) (leadership.Member, error) {
	members, err := leadership.ParseMembers(text)
	if err := cmp.Or(err, admin.CheckNewMembers(members)); err != nil {
		return leadership.Member{}, cmdline.BadInput(err)
	}
	if len(members) > 1 {
		return leadership.Member{}, cmdline.BadInput(
			errors.New("members change one at a time: give one NAME=HOST:PORT"))
	}
	return members[0], nil
}

// groupWith returns the leader's status. It fails unless the group has a member of this name, or
// had one, whose removal the command may be repeating.
func groupWith(ctx context.Context, f operatorFlags, name string) (group health.Status, err error) {
	err = f.api.Get(ctx, "/api/group", &group)
	_, listed := group.Member(name)
	if err == nil && !listed && !slices.Contains(group.FormerMembers, name) {
		err = cmdline.BadInput(
			fmt.Errorf("%s is not a member: the group is %s", name, group.Peers()))
	}
	return group, err
}

type addedMember struct {
	leadership.Member
	Peers   string `json:"peers"`
	Command string `json:"command"`
	// Restart names the members that must run with Peers before the new member gets its vote.
	Restart []string `json:"restart,omitempty"`
	// votes says that the command is a repeat, and that the member's directory holds a vote.
	votes bool
}

func (a addedMember) String() string {
	if a.votes {
		return fmt.Sprintf("Member %s is in the group and has its vote already, so there is "+
			"nothing to do. The group is %s.\n", a.Name, a.Peers)
	}
	others := "The others keep running. Give them the same --peers for their next start."
	if len(a.Restart) > 0 {
		others = "The group may have outgrown the --peers of " + strings.Join(a.Restart, ", ") +
			". Restart each with the same --peers, one at a time: the new vote waits for that."
	}
	return fmt.Sprintf("Member %s is added, and gets its vote once it has caught up. "+
		"Start it with an empty directory, unless you have done so already:\n\n    %s\n\n%s\n",
		a.Name, a.Command, others)
}

// addMember adds a member as a learner. It succeeds if the member is there already, so that a
// command whose outcome was unknown can be repeated.
func addMember(
	ctx context.Context, f operatorFlags, member leadership.Member,
) (addedMember, error) {
	var group health.Status
	err := adminclient.ThroughLeaderChanges(ctx, func() error {
		group = health.Status{} // Decoding would keep the keys that the answer omits.
		return f.api.Post(ctx, "/api/members", member, &group)
	})
	peers := group.Peers()
	added := addedMember{
		Member:  member,
		Peers:   peers.String(),
		Command: serveCommand(member, defaultData(member), peers, f.Certs != ""),
		Restart: withOutgrownPeers(group),
	}
	if m, listed := group.Member(member.Name); listed {
		added.votes = !m.Learner
	}
	return added, err
}

func removeMember(
	ctx context.Context, f operatorFlags, name string,
) (group health.Status, err error) {
	hasHandedOver := false
	err = adminclient.ThroughLeaderChanges(ctx, func() (err error) {
		group, err = tryToRemoveMember(ctx, f, name, func() { hasHandedOver = true })
		return err
	})
	if hasHandedOver && ExitCode(err) == cmdline.ExitRefused {
		err = halfDone(err, name+" has handed its leadership over, but is not removed")
	}
	return group, err
}

// tryToRemoveMember removes a member, and succeeds if it has gone already. If an earlier try has
// removed it, this one waits for the confirmation that the earlier one did not get.
//
// It first keeps a live member until stock PD clients have heard of all those that stay. Such a
// client refreshes its list of members only every 30 s, and is cut off for good if every member on
// that list goes away.
func tryToRemoveMember(
	ctx context.Context, f operatorFlags, name string, onHandover func(),
) (group health.Status, err error) {
	err = waitFlag{}.watch(ctx, func() (string, error) {
		group = health.Status{}
		err := f.api.Get(ctx, "/api/group", &group)
		if _, listed := group.Member(name); !listed && group.ChangeUnconfirmed {
			return "waiting for a majority to apply the removal", err
		}
		if group.RemovalStrandsClients(name) {
			return "waiting up to 35 s for clients to hear of the new members", err
		}
		return "", err
	})
	err = errors.Join(err, ctx.Err())
	if err == nil && group.Leader == name {
		err = f.api.Post(ctx, "/api/handover", admin.Handover{}, &group)
		if err == nil {
			onHandover()
		}
	}
	if err != nil {
		return group, err
	}
	group = health.Status{} // Decoding would keep the keys that the answer omits.
	err = f.api.Post(ctx, "/api/members/"+url.PathEscape(name)+"/remove", nil, &group)
	return group, err
}

func printRemoved(name string) func(health.Status) {
	return func(group health.Status) {
		fmt.Printf(
			"Member %s is removed, and stops by itself: do not start it again. The group is %s.\n",
			name, group.Peers())
	}
}

func defaultData(m leadership.Member) string { return "meridian-" + m.Name }

// serveCommand is the command line that starts a member.
func serveCommand(m leadership.Member, dir string, peers leadership.Members, secured bool) string {
	command := fmt.Sprintf("meridian serve --name %s --data %s --listen %s --peers %s",
		m.Name, dir, m.Addr, peers)
	switch {
	case secured:
		command += " --certs certs/" + m.Name
	case !port.IsLoopback(m.Addr):
		command += " --insecure"
	}
	return command
}
