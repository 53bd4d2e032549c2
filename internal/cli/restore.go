package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/ledgerline/meridian/client/dial"
	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/consensus/member"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/placement/registry"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/recovery"
	"github.com/ledgerline/meridian/internal/revocation"
	"github.com/ledgerline/meridian/internal/trust"
)

type restoreCmd struct {
	File  string `arg:"" help:"A file written by 'meridian backup'."`
	Name  string `required:"" placeholder:"NAME" help:"The member whose directory to write."`
	Data  string `required:"" placeholder:"DIR" help:"That member's data directory, which must be empty."`
	Peers string `placeholder:"NAME=HOST:PORT,..." help:"The new group (default: the latest that the backup or the storage nodes know of)."`
	generationFlags
	cmdline.CertsFlag
	JSONFlag
}

func (restoreCmd) Help() string {
	return `Use it only if every member has lost its disk. If any member survives, use
'meridian recover' instead.

Switch all the old members off, and name them. Leave the storage nodes running: they know how far
timestamps and IDs can have got, so that none is repeated. Run it on one member's machine. It
writes that member's data directory. Then start that member, and the others with empty directories.
Do not run 'meridian init'.

    meridian restore /backups/meridian-2027-01-04 --name a --data /var/lib/meridian \
        --switched-off a,b,c`
}

func (c restoreCmd) Run(ctx context.Context, m *machine.Machine) error {
	hideInfoLogs()
	return explainInterruption(ctx, c.run(ctx, m), "the restore is not done")
}

func (c restoreCmd) run(ctx context.Context, m *machine.Machine) error {
	backup, given, err := c.check(m)
	if err != nil {
		return cmdline.BadInput(err)
	}
	id, err := c.Identity()
	if err != nil {
		return err
	}
	if self := id.Self(); !self.Is(trust.Admin, trust.Member) {
		return cmdline.BadInput(fmt.Errorf(
			"%s may not ask the storage nodes: use a certificate with the role admin or member",
			self))
	}
	if id != nil {
		id.Revoke(revocation.Among(backup.Records)...)
	}
	dialer := port.Dialer{Machine: m, Identity: id}
	orders := c.orders()
	orders.SharedInBackup = registry.SharedHolder(backup.Records)
	orders.FoundingOfBackup = leadership.FoundingIn(backup.Records)
	var answers recovery.Survey
	var peers leadership.Members
	survey := func() (recovery.Plan, error) {
		members := slices.Concat(backup.Members, given).Addrs()
		nodes := append(registry.NodeAddrs(backup.Records), c.Stores...)
		dial.AwaitLookups(ctx, slices.Concat(members, nodes))
		answers = recovery.Ask(ctx, dialer, backup.Cluster, members, nodes, orders)
		if ctx.Err() != nil {
			return recovery.Plan{}, ctx.Err() // Those that have not answered yet may be running.
		}
		peers, err = c.group(given, answers.LatestMembers(backup), backup.MembersToRestore())
		if err != nil {
			return recovery.Plan{}, cmdline.BadInput(err)
		}
		plan, err := answers.Restoration(backup, peers, m.Wall().UnixMilli())
		if err != nil {
			return plan, cmdline.Refused(err)
		}
		return plan, ctx.Err()
	}
	plan, err := survey()
	if err == nil && !c.DryRun && !c.Yes {
		err = c.agree(ctx, plan)
		if err == nil {
			plan, err = survey() // The operator may have taken long to answer, so ask again.
		}
	}
	if err != nil {
		return err
	}
	latest := answers.LatestMembers(backup)
	if c.DryRun {
		return c.report(plan, latest)
	}
	// The keepers' promises void every earlier restore, so the directory must be ours by then.
	dir, err := member.LockEmpty(m, c.Data, c.Name)
	if err != nil {
		return cmdline.BadInput(err)
	}
	defer dir.Close()
	if plan.HasRoll {
		generation := plan.Generation
		promising, cancel := context.WithTimeout(ctx, recovery.PromiseTimeout)
		defer cancel()
		plan, err = answers.AwaitPromises(promising, dialer, plan,
			func(again recovery.Survey) (recovery.Plan, error) {
				return again.PromisedRestoration(backup, peers, m.Wall().UnixMilli(), generation)
			})
	}
	if errors.Is(err, leadership.ErrOvertaken) {
		return cmdline.Refused(err)
	}
	if err == nil && plan.Wait > 0 {
		err = outwait(ctx, dialer, answers, plan)
	}
	if err == nil {
		err = dir.Restore(plan.State)
	}
	if err == nil {
		err = revocation.Seed(c.Data, plan.State.Records)
	}
	if err != nil {
		return err
	}
	return c.report(plan, latest)
}

// group returns --peers if that was given. Otherwise it prefers the latest group to the backup's.
func (c restoreCmd) group(given, latest, saved leadership.Members) (leadership.Members, error) {
	for _, peers := range []leadership.Members{given, latest, saved} {
		if c.checkListed(peers) == nil {
			return peers, nil
		}
	}
	return nil, c.checkListed(latest)
}

func (c restoreCmd) checkListed(peers leadership.Members) error {
	if _, listed := peers.Find(leadership.IDOf(c.Name)); !listed {
		return fmt.Errorf(
			"--name %s is not in the group %s: name one of those, or give --peers", c.Name, peers)
	}
	return nil
}

// outwait waits as a plan says. It fails if the keepers have promised a later one meanwhile.
func outwait(ctx context.Context, dialer port.Dialer, s recovery.Survey, plan recovery.Plan) error {
	if plan.Wait >= time.Second {
		fmt.Fprintf(os.Stderr, "Waiting %v, until the old group's timestamps are in the past.\n",
			plan.Wait.Round(time.Second))
	}
	hasWaited := machine.Sleep(ctx, plan.Wait)
	if hasWaited && plan.HasRoll && s.AskAgain(ctx, dialer).HasOvertaken(plan.State) {
		return cmdline.Refused(errors.New("another recovery or restore has voided " +
			"this one, so nothing was written: use that one's result, or run this again"))
	}
	return ctx.Err()
}

// check validates the backup, the flags and the directory, before any process is asked or anything
// is written. It returns the backup and --peers, which may be empty.
func (c restoreCmd) check(
	m *machine.Machine,
) (backup leadership.State, peers leadership.Members, err error) {
	file, err := os.Open(c.File)
	var content []byte
	if err == nil {
		defer file.Close()
		content, err = io.ReadAll(io.LimitReader(file, recovery.MaxBackupBytes))
	}
	if err != nil {
		return backup, nil, fmt.Errorf("cannot read the backup: %w", err)
	}
	backup, err = recovery.DecodeBackup(content)
	if err != nil {
		return backup, nil, fmt.Errorf("%s %w", c.File, err)
	}
	if c.Peers != "" {
		peers, err = leadership.ParseMembers(c.Peers)
		if err := cmp.Or(err, admin.CheckNewMembers(peers)); err != nil {
			return backup, nil, fmt.Errorf("--peers: %w", err)
		}
		if err := c.checkListed(peers); err != nil {
			return backup, nil, err
		}
	}
	return backup, peers, member.CheckEmpty(m, c.Data)
}

func (c restoreCmd) report(plan recovery.Plan, latest leadership.Members) error {
	if c.JSON {
		return PrintJSON(plan)
	}
	defer printHeldDeletions(plan)
	if c.DryRun || c.Yes {
		printPlan(os.Stdout, plan)
	}
	if c.Peers == "" && !slices.Equal(latest, plan.State.Members) {
		fmt.Printf("%s had left the group, which was %s. So this restores the backup's members.\n",
			c.Name, latest)
	}
	if c.DryRun {
		fmt.Printf("The group would be %s.\n", plan.State.Members)
		return nil
	}
	fmt.Printf("Wrote %s. The group serves once all of these run, "+
		"%s first and the others with empty directories:\n\n", c.Data, c.Name)
	for _, member := range plan.State.Members {
		dir := defaultData(member)
		if member.Name == c.Name {
			dir = c.Data
		}
		fmt.Printf("    %s\n", serveCommand(member, dir, plan.State.Members, c.Certs != ""))
	}
	return nil
}
