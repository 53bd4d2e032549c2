// Package reports simulates many storage nodes that all report their ranges at once, and measures
// how long a coordinator takes until it can give every route. The nodes hold no data. They speak
// PD's protocol, so PD can be measured too.
package reports

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/ledgerline/meridian/internal/api/pdext"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
)

const (
	// progressTimeout is how long the run waits for a leader, or for one more route to appear.
	progressTimeout = 30 * time.Second
	readers         = 4
	readPage        = 2048
	// fakeHost is the host name of the simulated nodes. It never resolves, and tells them apart
	// from real nodes.
	fakeHost = "reports.invalid"
)

// ErrInUse refuses a cluster with real storage nodes.
var ErrInUse = errors.New("this cluster has real storage nodes, " +
	"whose routes the made-up ranges would evict: use members with none")

// Config describes a run.
type Config struct {
	Addrs          []string
	Dialer         port.Dialer
	Stores, Ranges int
	// Plain sends one report in each message, as TiKV does, even to a coordinator that takes packs.
	Plain bool
	// Stay keeps the nodes up for this long after the flood. Each range then reports once a minute,
	// and each node confirms its ranges to a new leader, or reports them again if it is Plain.
	Stay time.Duration
	// Progress is told of each stage.
	Progress func(stage string)
	// Absorbed, if set, is called as the Stay begins.
	Absorbed func()
}

// Result is what a run measured.
type Result struct {
	Stores int  `json:"stores"`
	Ranges int  `json:"ranges"`
	Packed bool `json:"packed"`
	// Seconds runs from just before the first report is sent until the routes can be read back.
	// That is when each node's last range has been read or, if the full check then finds a route
	// missing, when that part of the check ends. CheckedSeconds runs on until every route has been
	// read.
	Seconds        float64 `json:"seconds"`
	CheckedSeconds float64 `json:"checked_seconds"`
}

type run struct {
	Config
	layout
	leader    pdpb.PDClient
	clusterID uint64
	packed    atomic.Bool
}

// Run registers the nodes, floods the leader, and reads the routes back.
func Run(ctx context.Context, config Config) (Result, error) {
	r := &run{Config: config, layout: layout{stores: config.Stores, ranges: config.Ranges}}
	conn, clusterID, err := r.findLeader(ctx)
	if err != nil {
		return Result{}, err
	}
	defer conn.Close()
	r.leader = pdpb.NewPDClient(conn)
	r.clusterID = clusterID
	if err := r.register(ctx); err != nil {
		return Result{}, err
	}

	ctx, stop := context.WithCancel(ctx)
	nodes, ctx := errgroup.WithContext(ctx)
	ready := make(chan struct{}, r.Stores)
	start := make(chan struct{})
	for i := range r.Stores {
		nodes.Go(func() error {
			return (&node{run: r, index: i, ready: ready, start: start}).runUntilDone(ctx)
		})
	}
	result, err := r.measure(ctx, ready, start)
	if err == nil && r.Stay > 0 {
		r.Progress(fmt.Sprintf("absorbed in %.2f s; reporting for %v more", result.Seconds, r.Stay))
		if r.Absorbed != nil {
			r.Absorbed()
		}
		machine.Sleep(ctx, r.Stay)
	}
	stop()
	if failure := nodes.Wait(); failure != nil {
		err = failure
	}
	return result, err
}

func (r *run) header() *pdpb.RequestHeader { return &pdpb.RequestHeader{ClusterId: r.clusterID} }

func (r *run) findLeader(ctx context.Context) (*grpc.ClientConn, uint64, error) {
	var failure error
	began := time.Now()
	for time.Since(began) < progressTimeout && ctx.Err() == nil {
		for _, addr := range r.Addrs {
			members, err := r.askMembers(ctx, addr)
			failure = err
			if len(members.GetLeader().GetClientUrls()) == 0 {
				continue
			}
			leader, err := url.Parse(members.Leader.ClientUrls[0])
			if err != nil {
				return nil, 0, err
			}
			conn, err := r.Dialer.GRPC(leader.Host)
			return conn, members.Header.GetClusterId(), err
		}
		machine.Sleep(ctx, 100*time.Millisecond)
	}
	return nil, 0, errors.Join(
		fmt.Errorf("no leader at %s: see `meridian status`", strings.Join(r.Addrs, ",")), failure)
}

func (r *run) askMembers(ctx context.Context, addr string) (*pdpb.GetMembersResponse, error) {
	conn, err := r.Dialer.GRPC(addr)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	return pdpb.NewPDClient(conn).GetMembers(ctx, &pdpb.GetMembersRequest{})
}

// register bootstraps the cluster, unless an earlier run has, and registers the nodes. It picks an
// epoch version above that of any earlier run, so that this run's reports replace that run's.
func (r *run) register(ctx context.Context) error {
	r.Progress(fmt.Sprintf("registering %d nodes", r.Stores))
	known, err := r.leader.GetAllStores(ctx, &pdpb.GetAllStoresRequest{Header: r.header()})
	if err != nil {
		return err
	}
	for _, store := range known.Stores {
		if !strings.Contains(store.Address, fakeHost) {
			return ErrInUse
		}
	}
	if len(known.Stores) == 0 {
		first := &metapb.Region{
			Id:          r.rangeID(0),
			RegionEpoch: &metapb.RegionEpoch{Version: 1, ConfVer: 1},
			Peers:       r.peers(0)[:1],
		}
		err := refusal(r.leader.Bootstrap(ctx, &pdpb.BootstrapRequest{
			Header: r.header(),
			Store:  r.store(0),
			Region: first,
		}))
		if err != nil {
			return err
		}
	}
	first, err := r.leader.GetRegion(ctx, &pdpb.GetRegionRequest{Header: r.header()})
	if err := refusal(first, err); err != nil {
		return err
	}
	r.version = first.Region.GetRegionEpoch().GetVersion() + 1
	for i := range r.Stores {
		store := r.store(i)
		pdext.SetJoin(store, pdext.Join{IDFloor: r.rangeID(r.Ranges)})
		err := refusal(r.leader.PutStore(ctx, &pdpb.PutStoreRequest{
			Header: r.header(),
			Store:  store,
		}))
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *run) measure(
	ctx context.Context, ready <-chan struct{}, start chan<- struct{},
) (Result, error) {
	for range r.Stores {
		select {
		case <-ready:
		case <-ctx.Done():
			return Result{}, ctx.Err()
		}
	}
	r.Progress(fmt.Sprintf("reporting %d ranges", r.Ranges))
	began := time.Now()
	close(start)
	// Range i is led by node i % Stores, which reports in order, so these are each node's last.
	if _, err := r.readBack(ctx, max(r.Ranges-r.Stores, 0), r.Ranges); err != nil {
		return Result{}, err
	}
	readable := slices.Repeat([]time.Time{time.Now()}, readers)
	var reading errgroup.Group
	for i := range readers {
		reading.Go(func() error {
			late, err := r.readBack(ctx, i*r.Ranges/readers, (i+1)*r.Ranges/readers)
			if late {
				readable[i] = time.Now()
			}
			return err
		})
	}
	err := reading.Wait()
	return Result{
		Stores:         r.Stores,
		Ranges:         r.Ranges,
		Packed:         r.packed.Load(),
		Seconds:        slices.MaxFunc(readable, time.Time.Compare).Sub(began).Seconds(),
		CheckedSeconds: time.Since(began).Seconds(),
	}, err
}

// readBack waits until the leader has given the right route for each of the ranges from next up to
// end. It says whether any was late: missing or wrong when first asked for.
func (r *run) readBack(ctx context.Context, next, end int) (late bool, err error) {
	for lastFound := time.Now(); next < end; {
		scan := &pdpb.BatchScanRegionsRequest{
			Header: r.header(),
			Ranges: []*pdpb.KeyRange{{StartKey: r.bound(next)}},
			Limit:  int32(min(readPage, end-next)),
		}
		page, err := r.leader.BatchScanRegions(ctx, scan)
		if err := refusal(page, err); err != nil {
			return late, err
		}
		before := next
		for _, route := range page.Regions {
			if !r.matches(next, route) {
				break
			}
			next++
		}
		late = late || next-before < int(scan.Limit)
		if next > before {
			lastFound = time.Now()
			continue
		}
		machine.Sleep(ctx, 10*time.Millisecond)
		if time.Since(lastFound) > progressTimeout {
			return late, fmt.Errorf("range %d has had no right route for %v",
				r.rangeID(next), progressTimeout)
		}
	}
	return late, nil
}

func refusal(answer interface{ GetHeader() *pdpb.ResponseHeader }, err error) error {
	if refused := answer.GetHeader().GetError(); refused != nil {
		return errors.New(refused.Message)
	}
	return err
}
