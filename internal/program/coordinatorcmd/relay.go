package coordinatorcmd

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/client/admission"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/api/gateways"
	"github.com/ledgerline/meridian/internal/api/metrics"
	"github.com/ledgerline/meridian/internal/api/metrics/coordmetrics"
	"github.com/ledgerline/meridian/internal/api/pdapi"
	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/contactdesk"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/feedserver"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/program"
	"github.com/ledgerline/meridian/internal/revocation"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/tso/frontend"
	"github.com/ledgerline/meridian/internal/workgate"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// relayHold is how long a relay keeps a request while no member leads. It is just under a stock
// client's deadline of 3 s, so that a shorter outage gives that client no error.
const relayHold = 2500 * time.Millisecond

type relayCmd struct {
	Listen    string `required:"" placeholder:"HOST:PORT" help:"The one port for gateways and HTTP, over TCP and UDP."`
	Advertise string `placeholder:"HOST:PORT" help:"How gateways reach this relay, if not at --listen."`
	cmdline.AddrFlag
	cmdline.LoneMemberFlag
	zoneFlag
	stockFlags
	xdpFlag
	program.ServerFlags
}

func (*relayCmd) Help() string {
	return `A relay keeps no state. It announces itself, and gateways move to it within ` +
		`seconds: for more capacity, start more. Gateways prefer a relay on their own ` +
		`machine. Members send stock PD clients to the relays, where they do not notice a ` +
		`failover, but only if they were given --trust-relays.

Example:

	meridian relay --listen 127.0.0.1:2390 --addr 127.0.0.1:2379,127.0.0.1:2380,127.0.0.1:2381`
}

func (c *relayCmd) Run(ctx context.Context, m *machine.Machine) error {
	ownZone, err := c.parseZone()
	if err != nil {
		return err
	}
	p, id, err := c.OpenPort(c.Listen, trust.Relay)
	if err != nil {
		return err
	}
	defer p.Close()
	p.KeepRunQueuesShort()
	addr := cmp.Or(c.Advertise, p.Addr().String())
	if err := cmdline.CheckAddr("--advertise", addr); err != nil {
		return cmdline.BadInput(err)
	}
	id.ServeAt(func() string { return addr })
	machine.PaceCollector(machine.FrontendGarbage)
	// A relay has no list of its own, so it asks for one before it believes any member.
	var opened atomic.Pointer[frontend.Frontend]
	revoked := revocation.Open(m, id, "", c.SeedsAt(c.Addr), func() uint64 {
		if d := opened.Load(); d != nil {
			return d.Cluster()
		}
		return 0
	})
	revoked.FollowMembers(ctx)
	revoked.AwaitSurvey(ctx)
	d, err := frontend.Open(frontend.Config{
		Machine:   m,
		Identity:  id,
		Listen:    p.Addr(),
		Addr:      addr,
		Zone:      ownZone,
		Seeds:     c.Addr,
		XDPDevice: c.XDP,
		Hold:      relayHold,
		Ailments:  asRosterFlags(program.WatchAilments(ctx, id)),
	})
	if err != nil {
		return err
	}
	defer d.Close()
	opened.Store(d)

	dialer := port.Dialer{Machine: m, Identity: id, Expect: []trust.Role{trust.Member}}
	group := pdapi.GroupOfRelay(d, c.Addr)
	gate := workgate.ForProcess(ctx)
	forwarder := pdapi.NewForwarder(dialer, group)
	defer forwarder.Close()
	forwarder.Gate = gate
	relay := &pdapi.Relay{Frontend: d, Dialer: dialer, Forwarder: forwarder}
	relay.Steering = pdapi.NewSteering(pdapi.SteeringConfig{
		Frontend: d, Dialer: dialer, Members: group.Members, IsRelay: true, Off: c.NoSteering,
		Addr: func() string { return addr }, TrustsRelays: c.TrustRelays,
		Zone: ownZone, Unwrapped: pdapi.NewUnwrappedGuard(forwarder, nil),
	})
	mux := metrics.NewMux(id, coordmetrics.Frontend(d), coordmetrics.Gate(gate))
	revoked.HandleCount(mux)
	mux.Handle("GET "+gateways.LocalPath, gateways.Local(d))
	mux.Handle(pdapi.ConditionPattern, relay.Condition())
	mux.Handle(pdapi.DistancePattern, relay.Distances())
	mux.HandleFunc(pdapi.RedirectPattern, relay.Redirect)
	mux.Handle(placement.RoutePattern, placement.NameRelays(d.Frontends, forwarder.Routes(nil)))
	mux.Handle(placement.LongRoutePattern, forwarder.Routes(nil))
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) {
		if relay.Ready(r.Context()) {
			io.WriteString(w, "ok\n")
		} else {
			http.Error(w, frontend.ErrNoLeader.Error(), http.StatusServiceUnavailable)
		}
	})

	go relay.Run(ctx)
	d.TakeCalls(mux)
	d.TakeLookups(gate, func(lookup *frontend.Lookup) { forwarder.RelayLookUp(d.Relays(), lookup) })
	startFeed(ctx, feedserver.Config{Dialer: dialer, Gate: gate}, group, d)
	desk := contactdesk.New(m, id, gate, d, revoked.RelaysWord(d.SetRevocations))
	p.GateApplicants(gate)
	go desk.Serve(p.Magic(admission.Magic))
	go d.Serve(p.LightMagic(fastlane.Magic))
	go d.ServeTunnels(p.Magic(fastlane.TunnelMagic))
	go relay.Server().Serve(pdapi.Listener(p.GRPC(), !c.NoBypass))
	go port.NewHTTPServer(forwarder.RefuseOtherClusters(pdapi.KeepKeysInPaths(mux))).Serve(p.HTTP())
	go p.Serve()
	slog.Info("relay started", "addr", addr)
	<-ctx.Done()
	d.Leave()
	d.Dismiss()
	relay.Leave()
	return p.Close()
}

func asRosterFlags(ailments func() protocol.Ailments) func() fastlane.Flags {
	return func() (flags fastlane.Flags) {
		found := ailments()
		if found&protocol.LogFailing != 0 {
			flags |= fastlane.IsLogFailing
		}
		if found&protocol.CertificateRefused != 0 {
			flags |= fastlane.IsCertificateRefused
		}
		if found&protocol.Throttled != 0 {
			flags |= fastlane.IsThrottled
		}
		return flags
	}
}
