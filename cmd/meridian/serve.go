package main

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/ledgerline/meridian/internal/admin"
	"github.com/ledgerline/meridian/internal/cli"
	"github.com/ledgerline/meridian/internal/coordinator"
	"github.com/ledgerline/meridian/internal/fastlane"
	"github.com/ledgerline/meridian/internal/leadership"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/pdapi"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

// retireTime bounds the handover at SIGTERM.
const retireTime = 2 * time.Second

type serveCmd struct {
	Name      string `required:"" placeholder:"NAME" help:"This member's name in --peers."`
	Data      string `required:"" placeholder:"DIR" help:"Where the member keeps its log."`
	Listen    string `required:"" placeholder:"HOST:PORT" help:"The one port for clients, peers and HTTP, over TCP and UDP."`
	Peers     string `required:"" placeholder:"NAME=HOST:PORT,..." help:"Every member, this one too, as others reach it."`
	LeaseOnly bool   `help:"Serve on the lease alone, without witnesses. Unsafe where a machine can be frozen with its clocks."`
	Buttons   string `hidden:"" help:"Where the dashboard's buttons call. Only meridian dev sets it."`
	serverFlags
}

func (*serveCmd) Help() string {
	return `The same command line serves for the first start and for every restart. A new group forms once all of its members have started.

Example:

	meridian serve --name a --data /var/lib/meridian --listen 127.0.0.1:2379 \
	    --peers a=127.0.0.1:2379,b=127.0.0.1:2380,c=127.0.0.1:2381`
}

func (c *serveCmd) Run(ctx context.Context, m *machine.Machine) error {
	peers, err := leadership.ParseMembers(c.Peers)
	if err != nil {
		return cli.BadInput(fmt.Errorf("--peers: %w", err))
	}
	p, id, err := c.listen(c.Listen, trust.Member)
	if err != nil {
		return err
	}
	defer p.Close()
	machine.PaceCollector()
	member, err := coordinator.Start(coordinator.Config{
		Machine: m, Identity: id, Name: c.Name, Dir: c.Data, Listen: p.Addr(), Peers: peers, LeaseOnly: c.LeaseOnly,
	})
	if err != nil {
		return err
	}
	defer member.Close()

	dialer := port.Dialer{Machine: m, Identity: id, Expect: []trust.Role{trust.Member}}
	placing := placement.New(placement.In(member), dialer, c.Data)
	// Placement goes on while the member hands over, so that the successor finds its routes here.
	placingCtx, stopPlacing := context.WithCancel(context.Background())
	defer stopPlacing()
	go placing.Run(placingCtx)

	rpc := port.NewGRPCServer(id)
	etcdpb.RegisterKVServer(rpc, &pdapi.Etcd{Service: placing, Dialer: dialer})
	pd := &pdapi.Server{PDServer: &pdapi.Placement{Service: placing}, Member: member, Scheme: id.Scheme()}
	pd.Register(rpc)
	mux := http.NewServeMux()
	placing.Handle(mux)
	api := admin.New(member, placing, dialer)
	api.Buttons = c.Buttons
	api.Handle(mux)
	go api.Run(ctx)
	go pd.AnnounceMembers(ctx)

	go member.ServePeers(p.Magic(coordinator.PeerMagic))
	go member.Door().Serve(p.Magic(fastlane.Magic))
	go rpc.Serve(pdapi.Listener(p.GRPC()))
	go port.NewHTTPServer(mux).Serve(p.HTTP())
	go p.Serve()

	select {
	case <-member.Stopped():
		pd.Leave() // A member that has been removed is still a door.
		return member.Err()
	case <-ctx.Done():
	}
	slog.Info("stopping")
	retiring, cancel := context.WithTimeout(context.Background(), retireTime)
	defer cancel()
	member.Retire(retiring)
	pd.Leave()
	return p.Close()
}
