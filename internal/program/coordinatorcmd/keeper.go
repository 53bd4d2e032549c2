package coordinatorcmd

import (
	"context"
	"errors"

	"github.com/ledgerline/meridian/internal/api/metrics"
	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/keeper"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/placement/label"
	"github.com/ledgerline/meridian/internal/program"
	"github.com/ledgerline/meridian/internal/revocation"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/nodekit/coord"
)

type keeperCmd struct {
	Data      string `required:"" placeholder:"DIR" help:"Where to keep the roll: a directory of its own, on another disk than any member's."`
	Listen    string `required:"" placeholder:"HOST:PORT" help:"The one port, for the members and for recoveries."`
	Advertise string `placeholder:"HOST:PORT" help:"Where others reach this keeper, if not at --listen."`
	cmdline.AddrFlag
	cmdline.LoneMemberFlag
	Labels label.Set `placeholder:"zone=east,..." help:"Where the keeper is: its zone, rack and host."`
	program.ServerFlags
}

func (keeperCmd) Help() string {
	return `A keeper holds the roll, by which 'meridian recover' and 'restore' need no right clock, and
forget no node or revocation. meridian-store does that itself. Run three keepers, in three zones or
racks, if the cluster has other storage nodes, or none. Timestamps then need two of them.

A keeper gets no replica. Under TLS its certificate has the role store. 'meridian node list' shows
it, and 'meridian drain' or 'meridian node remove' takes it away.

    meridian keeper --data /var/lib/meridian/keeper --listen 10.0.2.1:2389 --labels zone=east \
        --addr 10.0.0.1:2379,10.0.0.2:2379,10.0.0.3:2379`
}

func (c *keeperCmd) Run(ctx context.Context, m *machine.Machine) error {
	if err := m.WatchVMGeneration(); err != nil {
		return err
	}
	addr, err := program.Advertised(c.Listen, c.Advertise)
	if err != nil {
		return cmdline.BadInput(err)
	}
	machine.KeepPrivate(c.Data)
	config := keeper.Config{Machine: m, Coordinators: c.Addr, Labels: c.Labels}
	config.Port, config.Identity, err = c.OpenPort(c.Listen, trust.Store)
	if err != nil {
		return err
	}
	config.Addr = program.WithBoundPort(addr, config.Port)
	config.Disk, err = keeper.OpenDisk(m, c.Data)
	if err != nil {
		return errors.Join(err, config.Port.Close())
	}
	defer config.Disk.Close()
	config.Identity.ServeAt(func() string { return config.Addr })
	cluster := func() uint64 { return config.Disk.Owner().Cluster }
	revoked := revocation.Open(m, config.Identity, c.Data, c.SeedsAt(c.Addr), cluster)
	config.Ailments = program.WatchAilments(ctx, config.Identity)
	config.Mux = metrics.NewMux(config.Identity)
	revoked.HandleEndorsements(config.Mux)
	revoked.FollowMembers(ctx)
	revoked.AwaitSurvey(ctx)
	err = keeper.Run(ctx, config)
	if errors.Is(err, coord.ErrRemoved) {
		return cmdline.Refused(err) // This exit code tells a supervisor not to start it again.
	}
	return err
}
