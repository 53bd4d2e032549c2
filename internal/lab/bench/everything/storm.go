package everything

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/lab/bench/load"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

// A storm is many callers with empty caches, besides the gateways. Each looks up one random key
// after another, as fast as it is answered. They run in this process, so that their own work does
// not count in the gateways' waits.

const (
	maxDialing = 64
	// refusalPause is how long a caller waits after a lookup has failed, as PD's client does.
	refusalPause = 100 * time.Millisecond
)

var errWrongRoute = errors.New("the route is wrong")

// caller has a connection of its own.
type caller struct {
	// locate asks for the route of made-up range i, checks it, and returns the node that leads.
	locate func(ctx context.Context, i int) (leader uint64, err error)
	close  func()
}

// dialFunc connects a caller. One that talks to a single member uses the given one.
type dialFunc func(context.Context, *run, *cluster.Node) (caller, error)

func dialRouter(ctx context.Context, r *run, _ *cluster.Node) (caller, error) {
	withTLS := client.WithTLS(r.Gateway.ClientTLS(trust.Member, trust.Relay))
	c, err := client.Dial(ctx, r.Group.Addrs(), withTLS)
	if err != nil {
		return caller{}, err
	}
	router := c.NewRouter()
	locate := func(ctx context.Context, i int) (uint64, error) {
		route, err := router.Refresh(ctx, r.Nodes.Key(i))
		if err != nil {
			return 0, err
		}
		router.Forget(route) // Thousands of full caches would not fit in one process.
		if !r.Nodes.IsRoute(i, route) {
			return 0, errWrongRoute
		}
		return route.Replicas[0].Node, nil
	}
	return caller{locate, func() { c.Close() }}, nil
}

func dialGRPC(ctx context.Context, r *run, member *cluster.Node) (caller, error) {
	conn, err := cluster.GRPCWith(port.Dialer{Machine: machine.Real(), Identity: r.Gateway}, member)
	if err != nil {
		return caller{}, err
	}
	pd := pdpb.NewPDClient(conn)
	members, err := pd.GetMembers(ctx, new(pdpb.GetMembersRequest), grpc.WaitForReady(true))
	if err != nil {
		conn.Close()
		return caller{}, err
	}
	header := &pdpb.RequestHeader{ClusterId: members.Header.GetClusterId()}
	locate := func(ctx context.Context, i int) (uint64, error) {
		request := &pdpb.GetRegionRequest{Header: header, RegionKey: r.Nodes.Key(i)}
		answer, err := pd.GetRegion(ctx, request)
		switch {
		case err != nil:
			return 0, err
		case answer.Region == nil:
			return 0, fmt.Errorf("made-up range %d has no route: %v", i, answer.Header.GetError())
		case !r.Nodes.IsRegion(i, answer.Region, answer.Leader):
			return 0, errWrongRoute
		}
		return answer.Leader.StoreId, nil
	}
	return caller{locate, func() { conn.Close() }}, nil
}

func storm(dial dialFunc) func(*run, context.Context, *Row) error {
	return func(r *run, ctx context.Context, row *Row) error {
		callers, err := r.dialAll(ctx, dial)
		for _, c := range callers {
			if c.close != nil {
				defer c.close()
			}
		}
		if err != nil {
			return fmt.Errorf("a caller cannot connect: %w", err)
		}
		row.from = time.Now()
		row.to = row.from.Add(r.config.Hold)
		storming, cancel := context.WithDeadline(ctx, row.to)
		defer cancel()
		cpuBefore, _ := load.OwnUsage()
		var tally stormTally
		var calling sync.WaitGroup
		for _, c := range callers {
			calling.Go(func() { tally.keepAsking(storming, c, r.Nodes.Ranges) })
		}
		calling.Wait()
		r.wrongAnswers += tally.wrong.Load()
		row.add("storm got", float64(tally.right.Load())/r.config.Hold.Seconds(), "routes/s")
		row.add("failed", float64(tally.failed.Load()), "lookups")
		// Near 100%, the rate of routes is the callers' limit and not the cluster's.
		cpu, _ := load.OwnUsage()
		cores := float64(cpu-cpuBefore) / float64(time.Since(row.from))
		row.add("callers", 100*cores/float64(runtime.GOMAXPROCS(0)), "% busy")
		return r.awaitCalm(ctx, row, "usual p99 after", row.to, r.isUsual)
	}
}

func (r *run) dialAll(ctx context.Context, dial dialFunc) ([]caller, error) {
	leader, _, err := r.Leader(ctx, nil)
	if err != nil {
		return nil, err
	}
	callers := make([]caller, r.config.Callers)
	var dialing errgroup.Group
	dialing.SetLimit(maxDialing)
	for i := range callers {
		dialing.Go(func() error {
			return cluster.Await(ctx, func() (err error) {
				callers[i], err = dial(ctx, r, leader)
				return err
			})
		})
	}
	return callers, dialing.Wait()
}

type stormTally struct{ right, wrong, failed atomic.Int64 }

func (t *stormTally) keepAsking(ctx context.Context, c caller, ranges int) {
	for ctx.Err() == nil {
		switch _, err := c.locate(ctx, rand.IntN(ranges)); {
		case err == nil:
			t.right.Add(1)
		case err == errWrongRoute:
			t.wrong.Add(1)
		case machine.Sleep(ctx, refusalPause):
			t.failed.Add(1)
		}
	}
}
