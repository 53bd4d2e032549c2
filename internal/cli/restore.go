package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/ledgerline/meridian/internal/coordinator"
	"github.com/ledgerline/meridian/internal/leadership"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/recovery"
	"github.com/ledgerline/meridian/internal/trust"
)

type restoreCmd struct {
	File  string `arg:"" help:"A file written by 'meridian backup'."`
	Name  string `required:"" placeholder:"NAME" help:"The member whose directory to write."`
	Data  string `required:"" placeholder:"DIR" help:"That member's data directory, which must be empty."`
	Peers string `placeholder:"NAME=HOST:PORT,..." help:"The new group (default: the members in the backup)."`
	generationFlags
	CertsFlag
	JSONFlag
}

func (restoreCmd) Help() string {
	return `Run it on one member's machine, with no member running and the storage nodes left running: it asks them for the floors for time and IDs. Then start that member, and the others with empty directories. If any member survives, use 'meridian recover' instead.

    meridian restore /backups/meridian-2027-01-04 --name a --data /var/lib/meridian`
}

func (c restoreCmd) Run(ctx context.Context, m *machine.Machine) error {
	backup, peers, err := c.check(m)
	if err != nil {
		return BadInput(err)
	}
	id, err := c.Identity()
	if err != nil {
		return err
	}
	if self := id.Self(); !self.Is(trust.Admin, trust.Member) {
		return BadInput(fmt.Errorf("%s may not ask the storage nodes: use a certificate with the role admin or member", self))
	}
	survey := func() (recovery.Plan, error) {
		members, nodes := slices.Concat(backup.Members, peers).Addrs(), append(placement.NodeAddrs(backup.Records), c.Stores...)
		plan, err := recovery.Ask(ctx, port.Dialer{Machine: m, Identity: id}, members, nodes).Restoration(backup, peers, m.Wall().UnixMilli())
		if err != nil {
			return plan, Refused(err)
		}
		return plan, ctx.Err()
	}
	plan, err := survey()
	if err == nil && !c.DryRun && !c.Yes {
		if err = c.agree(ctx, plan); err == nil {
			plan, err = survey() // The question may have been open for long.
		}
	}
	if err == nil && !c.DryRun {
		err = coordinator.Restore(m, c.Data, c.Name, plan.State)
	}
	if err != nil {
		return err
	}
	return c.report(plan)
}

// check finds everything that is wrong with the input before anyone is asked, or anything written.
func (c restoreCmd) check(m *machine.Machine) (backup leadership.State, peers leadership.Members, err error) {
	file, err := os.Open(c.File)
	var content []byte
	if err == nil {
		defer file.Close()
		content, err = io.ReadAll(io.LimitReader(file, recovery.MaxBackupBytes))
	}
	if err != nil {
		return backup, nil, fmt.Errorf("cannot read the backup: %w", err)
	}
	if backup, err = recovery.DecodeBackup(content); err != nil {
		return backup, nil, fmt.Errorf("%s %w", c.File, err)
	}
	if peers = backup.Members.Voters(); c.Peers != "" {
		if peers, err = leadership.ParseMembers(c.Peers); err != nil {
			return backup, nil, fmt.Errorf("--peers: %w", err)
		}
	}
	if _, listed := peers.Find(leadership.IDOf(c.Name)); !listed {
		return backup, nil, fmt.Errorf("--name %s is not in the group %s: name one of those, or give --peers", c.Name, peers)
	}
	return backup, peers, coordinator.CheckEmpty(m, c.Data)
}

func (c restoreCmd) report(plan recovery.Plan) error {
	if c.JSON {
		return PrintJSON(plan)
	}
	if c.DryRun || c.Yes {
		printPlan(os.Stdout, plan)
	}
	if c.DryRun {
		return nil
	}
	fmt.Printf("Wrote %s. The group serves once all of these run, %s first and the others with empty directories:\n\n", c.Data, c.Name)
	for _, member := range plan.State.Members {
		dir := defaultData(member)
		if member.Name == c.Name {
			dir = c.Data
		}
		fmt.Printf("    %s\n", serveCommand(member, dir, plan.State.Members, c.Certs != ""))
	}
	return nil
}
