package safety

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// routeReader calls the member that led when it was made.
type routeReader struct {
	t      *testing.T
	pd     pdpb.PDClient
	header *pdpb.RequestHeader
}

func readRoutes(t *testing.T, c *cluster.Cluster) routeReader {
	return routeReader{t, guestPD(t, c.Dialer(), labtest.Leader(t, c)), guestHeader(t, c)}
}

// await returns all routes, once there are count of them and each has a leader.
func (r routeReader) await(count int) (routes []*pdpb.Region) {
	r.t.Helper()
	labtest.Await(r.t, func() error {
		scan := &pdpb.BatchScanRegionsRequest{Header: r.header, Ranges: []*pdpb.KeyRange{{}}}
		answer, err := r.pd.BatchScanRegions(labtest.Context(r.t), scan)
		routes = answer.GetRegions()
		leaderless := func(route *pdpb.Region) bool { return route.Leader.GetStoreId() == 0 }
		if len(routes) != count || slices.ContainsFunc(routes, leaderless) {
			return fmt.Errorf("the routes are %v (%v)", routes, err)
		}
		return nil
	})
	return routes
}

func (r routeReader) nodeAt(n *cluster.Node) (found *metapb.Store) {
	labtest.Await(r.t, func() error {
		request := &pdpb.GetAllStoresRequest{Header: r.header}
		all, err := r.pd.GetAllStores(labtest.Context(r.t), request)
		for _, node := range all.GetStores() {
			if node.Address == n.Addr {
				found = node
				return nil
			}
		}
		return fmt.Errorf("%s has not registered (%v)", n.Name, err)
	})
	return found
}

// replicasOn waits for a heartbeat, since a new leader has no figures until then.
func (r routeReader) replicasOn(n *cluster.Node) (count uint32) {
	request := &pdpb.GetStoreRequest{Header: r.header, StoreId: r.nodeAt(n).Id}
	labtest.Await(r.t, func() error {
		answer, err := r.pd.GetStore(labtest.Context(r.t), request)
		labtest.Must(r.t, err)
		if answer.GetStats().GetCapacity() == 0 {
			return fmt.Errorf("the leader has not heard from %s", n.Name)
		}
		count = answer.Stats.RegionCount
		return nil
	})
	return count
}

// liarAs holds a store certificate with this name.
func liarAs(t *testing.T, c *cluster.Cluster, name string) routeReader {
	dialer := guest(t, c, trust.Store, name)
	return routeReader{t, guestPD(t, dialer, labtest.Leader(t, c)), guestHeader(t, c)}
}

// registerNode adds a node that does not exist, and returns a replica on it.
func (r routeReader) registerNode() *metapb.Peer {
	ctx := labtest.Context(r.t)
	id, err := r.pd.AllocID(ctx, &pdpb.AllocIDRequest{Header: r.header})
	labtest.Must(r.t, err)
	node := &metapb.Store{Id: id.Id, Address: fmt.Sprintf("n%d.invalid:1", id.Id)}
	labtest.Await(r.t, func() error { // A name's second node waits until its first is silent.
		answer, err := r.pd.PutStore(ctx, &pdpb.PutStoreRequest{Header: r.header, Store: node})
		if refusal := answer.GetHeader().GetError(); refusal != nil {
			return fmt.Errorf("the node is refused: %v", refusal)
		}
		return err
	})
	labtest.Await(r.t, func() error { // Without a heartbeat, none of its reports would be read.
		empty := protocol.Figures{Stats: &pdpb.StoreStats{StoreId: id.Id}}
		empty.HighestTimestamp = protocol.NoTimestamp
		beat := &pdpb.StoreHeartbeatRequest{Header: r.header, Stats: empty.EncodeStats()}
		answer, err := r.pd.StoreHeartbeat(ctx, beat)
		if refusal := answer.GetHeader().GetError(); refusal != nil {
			return fmt.Errorf("its heartbeat is refused: %v", refusal)
		}
		return err
	})
	return &metapb.Peer{Id: 9000 + id.Id, StoreId: id.Id}
}

func (r routeReader) report(reports ...*pdpb.RegionHeartbeatRequest) pdpb.PD_RegionHeartbeatClient {
	stream, err := r.pd.RegionHeartbeat(labtest.Context(r.t))
	labtest.Must(r.t, err)
	for _, report := range reports {
		report.Header = r.header
		if err := stream.Send(report); err != io.EOF { // Recv tells why a stream has ended.
			labtest.Must(r.t, err)
		}
	}
	return stream
}

// allKeysOn is a report that one range, with a huge version, has every key.
func allKeysOn(peers ...*metapb.Peer) *pdpb.RegionHeartbeatRequest {
	epoch := &metapb.RegionEpoch{Version: 1 << 40, ConfVer: 1}
	region := &metapb.Region{Id: 9000, RegionEpoch: epoch, Peers: peers}
	return &pdpb.RegionHeartbeatRequest{Region: region, Leader: peers[0], Term: 1}
}

func restartMembers(t *testing.T, c *cluster.Cluster) {
	for _, n := range c.Members {
		labtest.Must(t, n.Stop())
	}
	for _, n := range c.Members {
		labtest.Must(t, n.Start())
	}
}

func expectTrueRoutes(t *testing.T, c *cluster.Cluster, count int) {
	t.Helper()
	reader := readRoutes(t, c)
	var routes []*pdpb.Region
	labtest.Await(t, func() error {
		scan := &pdpb.BatchScanRegionsRequest{Header: reader.header, Ranges: []*pdpb.KeyRange{{}}}
		answer, err := reader.pd.BatchScanRegions(labtest.Context(t), scan)
		routes = answer.GetRegions()
		return err
	})
	for _, route := range routes {
		laidOut := len(route.Region.Peers) == 3 && route.Region.RegionEpoch.Version == 2
		if len(routes) != count || !laidOut {
			t.Fatalf("a false report got in: one of %d routes is %v", len(routes), route)
		}
	}
}

func TestOneReportEndsNoRouteAndDestroysNoSurvivor(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Stores: 3, Ranges: 10, TLS: true})
	readRoutes(t, c).await(10)
	liar := liarAs(t, c, "rogue")
	liar.report(allKeysOn(liar.registerNode()))
	time.Sleep(2 * time.Second)
	expectTrueRoutes(t, c, 10)

	restartMembers(t, c)
	readRoutes(t, c).await(10)
	expectTrueRoutes(t, c, 10)

	// With no range able to report, the liar tries again, backed by a second node of its own.
	c.Stores[1].Kill()
	c.Stores[2].Kill()
	liar = liarAs(t, c, "rogue")
	lie := allKeysOn(liar.registerNode(), liar.registerNode())
	var rejection *pdpb.RegionHeartbeatResponse
	labtest.Must(t, labtest.ThroughElections(t.Context(), func() (err error) {
		rejection, err = liar.report(lie).Recv()
		return err
	}))
	if why := rejection.Header.Error.GetMessage(); !strings.Contains(why, "do not confirm") {
		t.Errorf("the liar was told %q", why)
	}
	expectTrueRoutes(t, c, 10)
	if replicas := readRoutes(t, c).replicasOn(c.Stores[0]); replicas != 10 {
		t.Errorf("while its two peers were down, store1 went from 10 replicas to %d", replicas)
	}
}

// The stolen certificate is that of a node which has a replica of every range.
//
//suite:steady Each new leader begins its waits anew.
func TestAReplicaCannotChangeARouteOnItsOwnWord(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Stores: 3, Ranges: 10, TLS: true})
	reader := readRoutes(t, c)
	routes := reader.await(10)
	node := reader.nodeAt(c.Stores[0]).Id
	self := func(region *metapb.Region) *metapb.Peer {
		return region.Peers[slices.IndexFunc(region.Peers, func(p *metapb.Peer) bool {
			return p.StoreId == node
		})]
	}
	var lies []*pdpb.RegionHeartbeatRequest
	for i, edit := range []func(*pdpb.RegionHeartbeatRequest){
		func(r *pdpb.RegionHeartbeatRequest) { r.Term = 1 << 60 },
		func(r *pdpb.RegionHeartbeatRequest) { r.Region.RegionEpoch.Version++ },
		func(r *pdpb.RegionHeartbeatRequest) { r.Region.Peers = []*metapb.Peer{r.Leader} },
		func(r *pdpb.RegionHeartbeatRequest) {
			r.Region.RegionEpoch.Version++
			r.Region.StartKey = nil
			r.Region.EndKey = nil
		},
	} {
		region := routes[i].Region
		lie := &pdpb.RegionHeartbeatRequest{Region: region, Leader: self(region)}
		edit(lie)
		lies = append(lies, lie)
	}
	liar := liarAs(t, c, c.Stores[0].Name)
	split := routes[5].Region
	split.RegionEpoch.Version++
	announcement := &pdpb.ReportBatchSplitRequest{
		Header: liar.header, Regions: []*metapb.Region{split},
	}
	labtest.Must(t, labtest.ThroughElections(t.Context(), func() error {
		stream := liar.report(lies...)
		_, err := liar.pd.ReportBatchSplit(labtest.Context(t), announcement)
		labtest.Must(t, err)
		expectTrueRoutes(t, c, 10)
		for rejected := 0; rejected < len(lies); {
			message, err := stream.Recv()
			if err != nil {
				return err
			}
			if message.Header.Error != nil {
				rejected++
			}
		}
		return nil
	}))
	expectTrueRoutes(t, c, 10)
}

// A lie about keys that have no route gets in, if their true ranges cannot report for some seconds.
//
//suite:steady Each new leader begins its waits anew.
func TestAFalseRouteDestroysNothingAndCanBePurged(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Stores: 3, Ranges: 10, TLS: true})
	readRoutes(t, c).await(10)
	purge := func(args ...string) {
		flags := []string{"--yes", "--addr", c.AddrFlag(), "--certs", c.Certs(trust.Admin)}
		_, err := labtest.Run(t, slices.Concat([]string{"range", "purge"}, args, flags)...)
		labtest.Must(t, err)
	}
	c.Stores[1].Kill()
	c.Stores[2].Kill()
	liar := liarAs(t, c, "rogue")
	lie := allKeysOn(liar.registerNode())
	// The lie gets in once store1 has noticed, and stopped reporting.
	labtest.Await(t, func() error {
		purge("--all")
		liar.report(lie)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		return cluster.Await(ctx, func() error {
			byID := &pdpb.GetRegionByIDRequest{Header: liar.header, RegionId: lie.Region.Id}
			if answer, err := liar.pd.GetRegionByID(ctx, byID); answer.GetRegion() == nil {
				return fmt.Errorf("the lie has no route (%v)", err)
			}
			return nil
		})
	})
	time.Sleep(8 * time.Second)
	if replicas := readRoutes(t, c).replicasOn(c.Stores[0]); replicas != 10 {
		t.Errorf("on the evidence of routes, store1 went from 10 replicas to %d", replicas)
	}

	// One member misses the purge, and must not bring the false route back.
	absent := cluster.Except(c.Members, labtest.Leader(t, c))[0]
	labtest.Must(t, absent.Stop())
	labtest.Must(t, c.Stores[1].Start())
	labtest.Must(t, c.Stores[2].Start())
	purge("9000")
	readRoutes(t, c).await(10)
	labtest.Must(t, absent.Start())
	restartMembers(t, c)
	readRoutes(t, c).await(10)
	expectTrueRoutes(t, c, 10)
}

func TestOneWallClockDropsNoSafePointHold(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Stores: 1, Faulty: true})
	ctx := labtest.Context(t)
	r := readRoutes(t, c)
	r.await(1)
	hold := func(service string, at uint64, seconds int64) {
		_, err := r.pd.UpdateServiceGCSafePoint(ctx, &pdpb.UpdateServiceGCSafePointRequest{
			Header: r.header, ServiceId: []byte(service), TTL: seconds, SafePoint: at,
		})
		labtest.Must(t, err)
	}
	raise := func() uint64 {
		request := &pdpb.UpdateGCSafePointRequest{Header: r.header, SafePoint: 5000}
		answer, err := r.pd.UpdateGCSafePoint(ctx, request)
		labtest.Must(t, err)
		return answer.NewSafePoint
	}
	hold("backup", 100, 1800)
	hold("brief", 50, 2)
	labtest.Leader(t, c).Host.SetWall(time.Hour)
	labtest.Await(t, func() error {
		if raise() <= 50 {
			return errors.New("a hold of 2 s has not ended")
		}
		return nil
	})
	if now := raise(); now != 100 {
		t.Errorf("a hold of 30 minutes at 100 was passed within seconds: the safe point is %d", now)
	}
}

func TestRouterOutlivesAllTheMembersThatItWasStartedWith(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Stores: 1})
	ctx := labtest.Context(t)
	router, err := client.NewRouter(c.Addrs())
	labtest.Must(t, err)
	defer router.Close()
	route, err := router.Locate(ctx, []byte("key"))
	labtest.Must(t, err)

	// The router is idle meanwhile, as one with a warm cache would be.
	for i, old := range slices.Clone(c.Members) {
		next, err := c.Add(cluster.Member)
		labtest.Must(t, err)
		var added struct{ Command string }
		labtest.Await(t, func() error {
			listed := next.Name + "=" + next.Addr
			printed, err := labtest.Run(t, "member", "add", listed,
				"--addr", c.AddrFlag(), "--json")
			return cmp.Or(err, json.Unmarshal([]byte(printed), &added))
		})
		next.Args = strings.Fields(added.Command)[1:]
		next.Args[slices.Index(next.Args, "--data")+1] = next.DataDir()
		labtest.Must(t, next.Start())
		// Until it is admitted, a member lists everyone in its --peers as a voter, itself too.
		labtest.Await(t, func() error { return c.Current(ctx, next) })
		labtest.Await(t, func() error {
			status, err := c.Status(ctx, next)
			if err == nil && len(status.Peers().Voters()) != 4 {
				err = fmt.Errorf("in round %d, the group is %+v", i, status.Members)
			}
			return err
		})
		// A member holds a poll for a second if it meets an election, and all three could be
		// replaced in that time. Addrs only reads what the router has heard.
		labtest.Await(t, func() error {
			if heard := router.Addrs(); !slices.Contains(heard, next.Addr) {
				return fmt.Errorf("in round %d, the router knows only %v", i, heard)
			}
			return nil
		})
		old.Kill() // The removal of a live member would wait 35 s for PD's clients to hear of it.
		labtest.Await(t, func() error {
			_, err := labtest.Run(t, "member", "remove", old.Name, "--yes", "--addr", next.Addr)
			return err
		})
	}
	c.Members = c.Members[3:]
	labtest.Leader(t, c).Kill()
	router.Forget(route)
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	_, err = router.Locate(ctx, []byte("key"))
	labtest.Must(t, err)
}
