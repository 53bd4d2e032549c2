package coordinatorcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"

	"github.com/coreos/go-systemd/v22/activation"
	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/agent"
	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/program"
)

// cachedRouteBytes bounds the routes of an agent without the feed, to about 8,000.
const cachedRouteBytes = 4 << 20

type agentCmd struct {
	Socket string `env:"MERIDIAN_SOCKET" default:"/run/meridian-agent/agent.sock" placeholder:"PATH" help:"The Unix socket, which this user's group can open; by default ${default}."`
	// PDListen cuts the stall of PD's clients at a frozen leader from seconds to tens of
	// milliseconds. It is off because a member on the same machine may have the usual port. Turn it
	// on for a gateway that speaks only PD's protocol. See journal/agent.md.
	PDListen string `name:"pd-listen" placeholder:"HOST:PORT" help:"Also serve PD's clients on this loopback address, if their user may open the socket."`
	// RouteFeed spares a lookup for each range. It is off because it takes about 35 bytes for each
	// range of the cluster. Turn it on if callers use many routes. See journal/route-feed.md.
	RouteFeed bool   `help:"Load all routes and follow their changes, at about 35 bytes for each range."`
	Name      string `placeholder:"NAME" help:"The name in 'meridian gateway list'; by default agent@HOSTNAME."`
	Zone      string `placeholder:"NAME" help:"The zone that this machine is in, whose servers the agent then prefers."`
	StateDir  string `placeholder:"DIR" help:"Keep tickets and routes here, so that a restart needs no TLS handshake."`
	cmdline.AddrFlag
	cmdline.CertsFlag
	cmdline.LoneMemberFlag
	program.LogFlags
}

func (*agentCmd) Help() string {
	return `The agent runs beside a gateway, or once on each host, and holds the certificate. ` +
		`It gives programs in any language the timestamps, routes, holds and failover of the Go ` +
		`client. docs/agent.md has the protocol, and clients for Java, Python and Rust. If ` +
		`systemd passes a socket, the agent serves that instead of --socket.

Example:

	meridian agent --socket /tmp/meridian/agent.sock --addr 127.0.0.1:2379`
}

func (c *agentCmd) Run(ctx context.Context) error {
	c.StartLog()
	options, err := c.clientOptions()
	if err != nil {
		return cmdline.BadInput(err)
	}
	// Callers that connect while the agent dials wait in the listeners' backlogs.
	var pdListener net.Listener
	if c.PDListen != "" {
		pdListener, err = c.listenForPD()
		if err != nil {
			return err
		}
		defer pdListener.Close()
	}
	listener, err := c.listen()
	if err != nil {
		return err
	}
	defer listener.Close()

	var outages agent.OutageLog
	cluster, err := c.dial(ctx, append(options, client.WithObserver(outages.Observe)))
	if ctx.Err() != nil {
		return nil
	} else if err != nil {
		return cmdline.BadInput(fmt.Errorf("%w: check --addr, --certs and --name", err))
	}
	defer cluster.Close()
	slog.Info("agent started", "socket", listener.Addr(), "cluster", cluster.Cluster())

	go outages.Watch(ctx, cluster.Stats)
	a := agent.New(cluster, cluster.NewRouter())
	servers, ctx := errgroup.WithContext(ctx)
	if pdListener != nil {
		guarded := agent.OnlyUsersOf(listener.Addr().String(), pdListener)
		servers.Go(func() error { return a.ServePD(ctx, guarded) })
	}
	a.Serve(ctx, listener)
	return servers.Wait()
}

func (c *agentCmd) clientOptions() ([]client.Option, error) {
	if _, err := (zoneFlag{c.Zone}).parseZone(); err != nil {
		return nil, err
	}
	host, _ := os.Hostname() // A name without it still tells an agent from other gateways.
	options := []client.Option{
		client.WithName(cmp.Or(c.Name, "agent@"+host)),
		client.InZone(c.Zone),
	}
	if c.RouteFeed {
		options = append(options, client.WithRouteFeed())
	} else {
		options = append(options, client.WithRouteMemory(cachedRouteBytes))
	}
	if c.StateDir != "" {
		options = append(options, client.WithStateDir(c.StateDir))
	}
	if c.LoneMember {
		options = append(options, client.WithLoneMember())
	}
	if c.Certs == "" {
		return options, nil
	}
	certs, err := client.LoadCertificates(c.Certs)
	if err != nil {
		return nil, err
	}
	return append(options, client.WithTLS(certs.CoordinatorTLS())), nil
}

func (c *agentCmd) listen() (net.Listener, error) {
	passed, err := activation.Listeners()
	switch {
	case err != nil:
		return nil, err
	case len(passed) == 0:
		listener, err := agent.Listen(c.Socket)
		return listener, cmdline.BadInput(err)
	}
	if _, isUnix := passed[0].(*net.UnixListener); !isUnix || len(passed) > 1 {
		return nil, cmdline.BadInput(errors.New(
			"systemd must pass one Unix socket: give its unit one ListenStream, with a path"))
	}
	return passed[0], nil
}

func (c *agentCmd) listenForPD() (net.Listener, error) {
	if err := cmdline.CheckAddr("--pd-listen", c.PDListen); err != nil {
		return nil, cmdline.BadInput(err)
	}
	if !port.IsLoopback(c.PDListen) {
		return nil, cmdline.BadInput(fmt.Errorf("--pd-listen %s is open to other machines, "+
			"which would need no certificate: give a loopback address, such as 127.0.0.1:2379",
			c.PDListen))
	}
	return net.Listen("tcp", c.PDListen)
}

// dial waits for the cluster for as long as it takes, and says why from time to time. Each try
// outlasts the 10 s for which a TLS handshake may be queued.
func (c *agentCmd) dial(ctx context.Context, options []client.Option) (*client.Client, error) {
	for {
		try, cancel := context.WithTimeout(ctx, 3*fastlane.ConnectTime)
		cluster, err := client.Dial(try, c.Addr, options...)
		hasTimedOut := errors.Is(try.Err(), context.DeadlineExceeded)
		cancel()
		if err == nil || !hasTimedOut {
			return cluster, err
		}
		slog.Warn("waiting for the cluster: check --addr and --certs", "err", err)
	}
}
