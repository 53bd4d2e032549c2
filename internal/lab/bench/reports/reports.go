// Package reports makes up many storage nodes that all report their ranges at once, and measures
// how long a coordinator takes until it can give every route. The nodes hold no data. They speak
// PD's protocol, so PD can be measured too.
//
// Nodes that are given machines also send what Meridian's own storage nodes do: lists of served
// ranges, stamps, consents to changes of their seats, answers to corroboration, and calls for the
// oracle's time and the list of nodes. They keep the roll too. They carry out no commands, and
// never turn to the coordinator's log as a notary.
package reports

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
)

const (
	// progressTimeout is how long the run waits for a leader, or for one more route to appear.
	progressTimeout = 30 * time.Second
	maxJoining      = 16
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
	// Stay keeps the nodes up for this long after the flood. Each confirms its ranges to a new
	// leader, or reports them again if it is Plain.
	Stay time.Duration
	// Progress is told of each stage.
	Progress func(stage string)
	// Machines, if set, gives each node its machine, whose port the node closes in the end.
	Machines func(node int) (Machine, error)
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

// Run registers the nodes, floods the leader, and reads the routes back.
func Run(ctx context.Context, config Config) (Result, error) {
	f, err := Start(ctx, config)
	if err != nil {
		return Result{}, err
	}
	defer f.Close()
	result, err := f.measure(ctx)
	if err == nil && config.Stay > 0 {
		config.Progress(
			fmt.Sprintf("absorbed in %.2f s; reporting for %v more", result.Seconds, config.Stay))
		machine.Sleep(ctx, config.Stay)
	}
	return result, err
}

func (f *Fleet) header() *pdpb.RequestHeader {
	return &pdpb.RequestHeader{ClusterId: f.clusterID}
}

func (f *Fleet) findLeader(ctx context.Context) (*grpc.ClientConn, uint64, error) {
	var failure error
	began := time.Now()
	for time.Since(began) < progressTimeout && ctx.Err() == nil {
		for _, addr := range f.config.Addrs {
			members, err := f.askMembers(ctx, addr)
			failure = err
			if len(members.GetLeader().GetClientUrls()) == 0 {
				continue
			}
			leader, err := url.Parse(members.Leader.ClientUrls[0])
			if err != nil {
				return nil, 0, err
			}
			f.leaderAddr = leader.Host
			conn, err := f.config.Dialer.GRPC(leader.Host)
			return conn, members.Header.GetClusterId(), err
		}
		machine.Sleep(ctx, 100*time.Millisecond)
	}
	addrs := strings.Join(f.config.Addrs, ",")
	return nil, 0, errors.Join(fmt.Errorf("no leader at %s: see `meridian status`", addrs), failure)
}

func (f *Fleet) askMembers(ctx context.Context, addr string) (*pdpb.GetMembersResponse, error) {
	conn, err := f.config.Dialer.GRPC(addr)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	return pdpb.NewPDClient(conn).GetMembers(ctx, &pdpb.GetMembersRequest{})
}

// bootstrap gives the cluster its first range, unless an earlier run has. It picks an epoch version
// above that of any earlier run, so that this run's reports replace that run's.
func (f *Fleet) bootstrap(ctx context.Context) error {
	known, err := f.leader.GetAllStores(ctx, &pdpb.GetAllStoresRequest{Header: f.header()})
	if err != nil {
		return err
	}
	for _, store := range known.Stores {
		if !strings.Contains(store.Address, fakeHost) && !slices.Contains(f.Addrs, store.Address) {
			return ErrInUse
		}
	}
	if len(known.Stores) == 0 {
		first := &metapb.Region{
			Id:          f.rangeID(0),
			RegionEpoch: &metapb.RegionEpoch{Version: 1, ConfVer: 1},
			Peers:       f.peers(0)[:1],
		}
		// The first node is bound to the certificate that founds the cluster.
		conn, err := f.nodes[0].dialer.GRPC(f.leaderAddr)
		if err != nil {
			return err
		}
		defer conn.Close()
		err = refusal(pdpb.NewPDClient(conn).Bootstrap(ctx, &pdpb.BootstrapRequest{
			Header: f.header(),
			Store:  f.nodes[0].describe(),
			Region: first,
		}))
		if err != nil {
			return err
		}
	}
	first, err := f.leader.GetRegion(ctx, &pdpb.GetRegionRequest{Header: f.header()})
	if err := refusal(first, err); err != nil {
		return err
	}
	f.Version = first.Region.GetRegionEpoch().GetVersion() + 1
	return nil
}

func (f *Fleet) register(ctx context.Context) error {
	f.config.Progress(fmt.Sprintf("registering %d nodes", f.Stores))
	bootstrapping, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	err := f.bootstrap(bootstrapping)
	for status.Code(err) == codes.Unavailable && machine.Sleep(bootstrapping, retryPause) {
		err = f.bootstrap(bootstrapping)
	}
	if err != nil {
		return err
	}
	joining, ctx := errgroup.WithContext(ctx)
	joining.SetLimit(maxJoining)
	for _, n := range f.nodes {
		joining.Go(func() error {
			err := n.join(ctx)
			if err == nil {
				n.launch()
			}
			return err
		})
	}
	return joining.Wait()
}

// measure must be called as soon as the flood has begun.
func (f *Fleet) measure(ctx context.Context) (Result, error) {
	began := time.Now()
	// Range i is led by node i % Stores, which reports in order, so these are each node's last.
	if _, err := f.readBack(ctx, max(f.Ranges-f.Stores, 0), f.Ranges); err != nil {
		return Result{}, err
	}
	readable := slices.Repeat([]time.Time{time.Now()}, readers)
	var reading errgroup.Group
	for i := range readers {
		reading.Go(func() error {
			late, err := f.readBack(ctx, i*f.Ranges/readers, (i+1)*f.Ranges/readers)
			if late {
				readable[i] = time.Now()
			}
			return err
		})
	}
	err := reading.Wait()
	return Result{
		Stores:         f.Stores,
		Ranges:         f.Ranges,
		Packed:         f.packed.Load(),
		Seconds:        slices.MaxFunc(readable, time.Time.Compare).Sub(began).Seconds(),
		CheckedSeconds: time.Since(began).Seconds(),
	}, err
}

// readBack waits until the leader has given the right route for each of the ranges from next up to
// end. It says whether any was late: missing or wrong when first asked for.
func (f *Fleet) readBack(ctx context.Context, next, end int) (late bool, err error) {
	for lastFound := time.Now(); next < end; {
		scan := &pdpb.BatchScanRegionsRequest{
			Header: f.header(),
			Ranges: []*pdpb.KeyRange{{StartKey: f.bound(next)}},
			Limit:  int32(min(readPage, end-next)),
		}
		page, err := f.leader.BatchScanRegions(ctx, scan)
		if err := refusal(page, err); err != nil {
			return late, err
		}
		before := next
		for _, route := range page.Regions {
			if !f.IsRegion(next, route.Region, route.Leader) {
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
				f.rangeID(next), progressTimeout)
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
