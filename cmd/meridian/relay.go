package main

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"net/http"
	"time"

	"github.com/ledgerline/meridian/internal/admin/metrics"
	"github.com/ledgerline/meridian/internal/cli"
	"github.com/ledgerline/meridian/internal/door"
	"github.com/ledgerline/meridian/internal/fastlane"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/pdapi"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

// relayHold hides any outage that ends before a stock client's deadline of 3 s.
const relayHold = 2500 * time.Millisecond

type relayCmd struct {
	Listen    string `required:"" placeholder:"HOST:PORT" help:"The one port for gateways and HTTP, over TCP and UDP."`
	Advertise string `placeholder:"HOST:PORT" help:"How gateways reach this relay, if not at --listen."`
	cli.AddrFlag
	serverFlags
}

func (*relayCmd) Help() string {
	return `A relay keeps no state. It announces itself, and gateways move to it within seconds: for more capacity, start more. Gateways prefer a relay on their own machine. A stock PD client that is given a relay's address does not notice a failover.

Example:

	meridian relay --listen 127.0.0.1:2390 --addr 127.0.0.1:2379,127.0.0.1:2380,127.0.0.1:2381`
}

func (c *relayCmd) Run(ctx context.Context, m *machine.Machine) error {
	p, id, err := c.listen(c.Listen, trust.Relay)
	if err != nil {
		return err
	}
	defer p.Close()
	addr := cmp.Or(c.Advertise, p.Addr().String())
	if err := cli.CheckAddr("--advertise", addr); err != nil {
		return cli.BadInput(err)
	}
	machine.PaceCollector()
	d, err := door.Open(door.Config{Machine: m, Identity: id, Listen: p.Addr(), Addr: addr, Seeds: c.Addr, Hold: relayHold})
	if err != nil {
		return err
	}
	defer d.Close()

	relay := &pdapi.Relay{Door: d, Dialer: port.Dialer{Machine: m, Identity: id, Expect: []trust.Role{trust.Member}}}
	mux := metrics.Alone(id, metrics.Door(d))
	mux.HandleFunc(placement.RoutePattern, func(w http.ResponseWriter, _ *http.Request) { placement.ReferToLeader(w, d.Leader()) })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) {
		if relay.Ready(r.Context()) {
			io.WriteString(w, "ok\n")
		} else {
			http.Error(w, door.ErrNoLeader.Error(), http.StatusServiceUnavailable)
		}
	})

	go d.Serve(p.Magic(fastlane.Magic))
	go relay.Server().Serve(pdapi.Listener(p.GRPC()))
	go port.NewHTTPServer(mux).Serve(p.HTTP())
	go p.Serve()
	slog.Info("relay started", "addr", addr)
	<-ctx.Done()
	relay.Leave()
	return p.Close()
}
