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
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/history"
	"github.com/ledgerline/meridian/internal/lab/stock"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/trust"
)

// callTimeouts has one entry for each of a client's concurrent callers. The impatient one keeps fresh requests
// waiting at a frozen door, and the patient one is still there when a door answers very late.
var callTimeouts = []time.Duration{300 * time.Millisecond, 2 * time.Second, 10 * time.Second}

const (
	timestampEvery = 5 * time.Millisecond // for each caller, on average
	placementEvery = 40 * time.Millisecond
)

// caller makes one request, and records the answer if there is one.
type caller func(context.Context, history.Call)

// startClients pins clients to every door, because a good client leaves a deposed leader and so hides its
// mistakes. Beside them run clients that choose their doors as a gateway's would.
func (r *run) startClients(ctx context.Context, running *sync.WaitGroup) error {
	start := func(who history.Client, newCaller func() caller) {
		r.clients = append(r.clients, who)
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
		if err := startOwn(history.Client{Name: "own@" + n.Name, Door: n.Name}, []string{n.Addr}, pinned...); err != nil {
			return err
		}
		door, err := r.dialDoor(ctx, n)
		if err != nil {
			return err
		}
		r.doors[n] = door
		start(streamClient(n), func() caller { return (&stream{door: door, life: ctx}).timestamps })
		if n.Role == cluster.Member {
			running.Go(func() { r.askPlacement(ctx, door, n) })
		}
	}
	call, err := r.dialStock(ctx)
	if err != nil {
		return err
	}
	start(history.Client{Name: "stock"}, func() caller { return call })
	return startOwn(history.Client{Name: "own"}, r.cluster.Addrs())
}

func (r *run) dialOwn(ctx context.Context, addrs []string, options []client.Option) (caller, error) {
	dialing, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	own, err := client.Dial(dialing, addrs, append(options, client.WithTLS(r.cluster.Dialer().Identity.ClientTLS()))...)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { own.Close() })
	return func(ctx context.Context, call history.Call) {
		if ts, err := own.Timestamp(ctx); err == nil {
			call.Timestamps(uint64(ts), 1)
		} else if errors.Is(err, client.ErrWentBack) {
			r.history.Violate("P1", "the client's last guard stepped in: %v", err)
		}
	}, nil
}

func (r *run) dialStock(ctx context.Context) (caller, error) {
	theirs, err := stock.PD(ctx, r.cluster.Addrs(), r.cluster.Certs(trust.Gateway))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, theirs.Close)
	return func(ctx context.Context, call history.Call) {
		if physical, logical, err := theirs.GetTS(ctx); err == nil {
			call.Timestamps(oracle.ComposeTS(physical, logical), 1)
		}
	}, nil
}

func streamClient(n *cluster.Node) history.Client {
	return history.Client{Name: "tso@" + n.Name, Door: n.Name}
}

// door is a connection that speaks PD's protocol to one node, and follows no hint to go elsewhere.
type door struct {
	pdpb.PDClient
	header *pdpb.RequestHeader
}

func (r *run) dialDoor(ctx context.Context, n *cluster.Node) (*door, error) {
	conn, err := r.cluster.GRPC(n)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	d := &door{PDClient: pdpb.NewPDClient(conn)}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return d, cluster.Await(ctx, func() error {
		members, err := d.GetMembers(ctx, &pdpb.GetMembersRequest{})
		d.header = &pdpb.RequestHeader{ClusterId: members.GetHeader().GetClusterId()}
		return err
	})
}

// stream is one caller's Tso stream, which is opened anew after each failure.
type stream struct {
	door  *door
	life  context.Context
	tso   pdpb.PD_TsoClient
	close context.CancelFunc
}

func (s *stream) timestamps(ctx context.Context, call history.Call) {
	var life context.Context
	if s.tso == nil {
		life, s.close = context.WithCancel(s.life)
	}
	defer context.AfterFunc(ctx, s.close)()
	var err error
	if s.tso == nil {
		s.tso, err = s.door.Tso(life)
	}
	count := 1 + rand.Uint32N(3)
	if err == nil {
		err = s.tso.Send(&pdpb.TsoRequest{Header: s.door.header, Count: count})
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

// askPlacement asks one member for IDs and routes. A follower may refuse, so no answer is ever owed.
func (r *run) askPlacement(ctx context.Context, d *door, n *cluster.Node) {
	who := history.Client{Name: "placement@" + n.Name, Door: n.Name}
	for machine.Sleep(ctx, rand.N(placementEvery)) {
		ctx, cancel := context.WithTimeout(ctx, callTimeouts[rand.IntN(2)])
		if call := r.history.Begin(who); rand.IntN(2) == 0 {
			if answer, _ := d.AllocID(ctx, &pdpb.AllocIDRequest{Header: d.header}); answer.GetId() != 0 {
				call.ID(answer.Id)
			}
		} else if answer, _ := d.GetRegion(ctx, &pdpb.GetRegionRequest{Header: d.header}); answer.GetRegion() != nil {
			call.Route(answer.Region.Id)
		}
		cancel()
	}
}
