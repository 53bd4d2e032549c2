package torture

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/tikv/client-go/v2/oracle"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/lab/checks/history"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/stock"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/trust"
)

// callTimeouts has one entry for each of a client's concurrent callers. The caller with the
// shortest timeout keeps fresh requests waiting at a frozen frontend. The one with the longest is
// still waiting when a frontend answers very late.
var callTimeouts = []time.Duration{300 * time.Millisecond, 2 * time.Second, 10 * time.Second}

const (
	timestampEvery = 5 * time.Millisecond // for each caller, on average
	placementEvery = 40 * time.Millisecond
)

// caller makes one request, and records the answer if there is one.
type caller func(context.Context, history.Call)

// startClients starts clients that are pinned to each frontend, because a well-behaved client would
// leave a deposed leader, and so would hide its wrong answers. It also starts clients that choose
// their frontends as a gateway's would. In clients' names, "own" is Meridian's client, "stock" is
// PD's, and "tso" is a bare gRPC stream.
func (r *run) startClients(ctx context.Context, running *sync.WaitGroup) error {
	start := func(who history.Client, newCaller func() caller) {
		r.timestampClients = append(r.timestampClients, who)
		if who.Frontend != r.spares[cluster.Member].Name {
			r.clients = append(r.clients, who)
		}
		for _, timeout := range callTimeouts {
			call := newCaller()
			running.Go(func() {
				for machine.Sleep(ctx, rand.N(2*timestampEvery)) {
					ctx, cancel := context.WithTimeout(ctx, timeout)
					call(ctx, r.history.Begin(who))
					cancel()
				}
			})
		}
	}
	startOwn := func(who history.Client, addrs []string, options ...client.Option) error {
		call, err := r.dialOwn(ctx, addrs, options)
		if err == nil {
			start(who, func() caller { return call })
		}
		return err
	}
	for i, n := range slices.Concat(r.cluster.Members, r.cluster.Relays) {
		pinned := []client.Option{client.Pinned()}
		if i%2 == 1 {
			pinned = append(pinned, client.WithoutDatagrams())
		}
		own := history.Client{Name: "own@" + n.Name, Frontend: n.Name}
		if err := startOwn(own, []string{n.Addr}, pinned...); err != nil {
			return err
		}
		frontend, err := r.dialFrontend(ctx, n)
		if err != nil {
			return err
		}
		r.frontends[n] = frontend
		start(streamClient(n), func() caller {
			return (&stream{frontend: frontend, life: ctx}).timestamps
		})
		if n.Role == cluster.Member {
			running.Go(func() { r.askPlacement(ctx, frontend, n) })
		}
		if r.storage != nil {
			running.Go(func() { r.watchFeed(ctx, n) })
		}
		if n.Role == cluster.Member && r.storage != nil && r.draws("all-disks-full") {
			running.Go(func() { r.watchRoutes(ctx, frontend, n) })
		}
	}
	for _, name := range r.Topology.Zones {
		who := history.Client{Name: "own-in-" + string(name)}
		if err := startOwn(who, r.cluster.Addrs(), client.InZone(string(name))); err != nil {
			return err
		}
	}
	// The spare is asked all the time too, for it may be a new member or a copy of an old one.
	spare := r.spares[cluster.Member]
	conn, err := r.cluster.GRPC(spare)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	atSpare := &frontend{pdpb.NewPDClient(conn), r.frontends[r.cluster.Members[0]].header}
	start(streamClient(spare), func() caller {
		return (&stream{frontend: atSpare, life: ctx}).timestamps
	})
	running.Go(func() { r.askPlacement(ctx, atSpare, spare) })

	if r.Cluster.Network != nil {
		r.router, err = client.NewRouter(r.cluster.Addrs(), r.clientTLS())
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, r.router.Close)
	}

	call, err := r.dialStock(ctx)
	if err != nil {
		return err
	}
	start(history.Client{Name: "stock"}, func() caller { return call })
	return startOwn(history.Client{Name: "own"}, r.cluster.Addrs())
}

func (r *run) dialOwn(
	ctx context.Context, addrs []string, options []client.Option,
) (caller, error) {
	dialing, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	own, err := client.Dial(dialing, addrs,
		append(options, client.WithTLS(r.cluster.Dialer().Identity.ClientTLS()))...)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { own.Close() })
	return func(ctx context.Context, call history.Call) {
		if ts, err := own.Timestamp(ctx); err == nil {
			call.Timestamps(uint64(ts), 1)
		} else if errors.Is(err, client.ErrWentBack) {
			r.history.Violate("P1", "the client refused a timestamp that went back: %v", err)
		}
	}, nil
}

func (r *run) dialStock(ctx context.Context) (caller, error) {
	theirs, err := stock.PD(ctx, r.cluster.Addrs(), r.cluster.Certs(trust.Gateway))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, theirs.Close)
	r.stock = theirs
	return func(ctx context.Context, call history.Call) {
		if physical, logical, err := theirs.GetTS(ctx); err == nil {
			call.Timestamps(oracle.ComposeTS(physical, logical), 1)
		}
	}, nil
}

func streamClient(n *cluster.Node) history.Client {
	return history.Client{Name: "tso@" + n.Name, Frontend: n.Name}
}

// frontend is a connection that speaks PD's protocol to one node. Unlike a real client, it never
// follows a redirection to another node.
type frontend struct {
	pdpb.PDClient
	header *pdpb.RequestHeader
}

func (r *run) dialFrontend(ctx context.Context, n *cluster.Node) (*frontend, error) {
	conn, err := r.cluster.GRPC(n)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	f := &frontend{PDClient: pdpb.NewPDClient(conn)}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	return f, cluster.Await(ctx, func() error {
		members, err := f.GetMembers(ctx, &pdpb.GetMembersRequest{})
		f.header = &pdpb.RequestHeader{ClusterId: members.GetHeader().GetClusterId()}
		return err
	})
}

// stream is one caller's Tso stream, which is opened anew after each failure.
type stream struct {
	frontend *frontend
	life     context.Context
	tso      pdpb.PD_TsoClient
	close    context.CancelFunc
}

func (s *stream) timestamps(ctx context.Context, call history.Call) {
	var life context.Context
	if s.tso == nil {
		life, s.close = context.WithCancel(s.life)
	}
	defer context.AfterFunc(ctx, s.close)()
	var err error
	if s.tso == nil {
		s.tso, err = s.frontend.Tso(life)
	}
	count := 1 + rand.Uint32N(3)
	if err == nil {
		err = s.tso.Send(&pdpb.TsoRequest{Header: s.frontend.header, Count: count})
	}
	var answer *pdpb.TsoResponse
	if err == nil {
		answer, err = s.tso.Recv()
	}
	if err != nil {
		s.close()
		s.tso = nil
		return
	}
	last := oracle.ComposeTS(answer.Timestamp.GetPhysical(), answer.Timestamp.GetLogical())
	call.Timestamps(last-uint64(count)+1, count)
}

// askPlacement keeps asking one member for IDs and routes. A follower may refuse these, so the
// answers are checked, but their absence is not.
func (r *run) askPlacement(ctx context.Context, f *frontend, n *cluster.Node) {
	who := history.Client{Name: "placement@" + n.Name, Frontend: n.Name}
	for machine.Sleep(ctx, rand.N(placementEvery)) {
		ctx, cancel := context.WithTimeout(ctx, callTimeouts[rand.IntN(2)])
		call := r.history.Begin(who)
		if rand.IntN(2) == 0 {
			answer, _ := f.AllocID(ctx, &pdpb.AllocIDRequest{Header: f.header})
			if answer.GetId() != 0 {
				call.ID(answer.Id)
			}
		} else {
			answer, _ := f.GetRegion(ctx, &pdpb.GetRegionRequest{Header: f.header})
			if answer.GetRegion() != nil {
				call.Route(answer.Region.Id)
			}
		}
		cancel()
	}
}
