package fullsize

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

const (
	fleetNodes   = 320
	firstRangeID = 1 << 20
)

// fleet stands in for 320 honest storage nodes. Each uses its report stream as store/report.go and
// store/corroborate.go do: it sends waiting answers first, then up to 256 reports, and repeats a
// rejected report within 2 s. Every answer is Holds, and is given at once.
type fleet struct {
	c                     *cluster.Cluster
	clusterID             uint64
	ranges                int
	leaderAddr            atomic.Value
	sent, asked, rejected atomic.Int64
}

func (f *fleet) report(i int) *pdpb.RegionHeartbeatRequest {
	bound := func(i int) []byte {
		if i == 0 || i == f.ranges {
			return nil
		}
		return keycodec.Encode(fmt.Appendf(nil, "k%08d", i))
	}
	id := uint64(firstRangeID + 4*i)
	pattern := 3 * (i / fleetNodes % 24)
	var peers []*metapb.Peer
	for k, distance := range []int{0, 1 + pattern, 98 + pattern} {
		node := uint64((i+distance)%fleetNodes + 1)
		peers = append(peers, &metapb.Peer{Id: id + 1 + uint64(k), StoreId: node})
	}
	region := &metapb.Region{
		Id: id, StartKey: bound(i), EndKey: bound(i + 1), Peers: peers,
		RegionEpoch: &metapb.RegionEpoch{Version: 2, ConfVer: 3},
	}
	return &pdpb.RegionHeartbeatRequest{
		Region: region, Leader: peers[0], Term: 6, ApproximateSize: 96e6,
	}
}

// session is one node's traffic with one leader.
func (f *fleet) session(ctx context.Context, index int) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	node := uint64(index + 1)
	conn, err := f.c.Dialer().GRPC(f.leaderAddr.Load().(string))
	if err != nil {
		return
	}
	defer conn.Close()
	pd := pdpb.NewPDClient(conn)
	header := &pdpb.RequestHeader{ClusterId: f.clusterID}
	heartbeat := func() (*pdpb.StoreHeartbeatResponse, error) {
		stats := &pdpb.StoreStats{StoreId: node, Capacity: 1 << 41, Available: 1 << 40}
		return pd.StoreHeartbeat(ctx, &pdpb.StoreHeartbeatRequest{Header: header, Stats: stats})
	}
	answer, err := heartbeat()
	if err != nil {
		return
	}
	fence, _ := protocol.FenceOf(answer.Header)
	protocol.SetKnownFence(header, fence)
	stream, err := pd.RegionHeartbeat(ctx)
	if err != nil {
		return
	}
	go func() {
		for ; ctx.Err() == nil; time.Sleep(time.Second) {
			_, _ = heartbeat()
		}
	}()

	var mu sync.Mutex
	var answers []protocol.Answer
	var due, later []int
	for i := index; i < f.ranges; i += fleetNodes {
		due = append(due, i)
	}
	wake := make(chan struct{}, 1)
	go func() {
		defer cancel()
		for message, err := stream.Recv(); err == nil; message, err = stream.Recv() {
			mu.Lock()
			for _, q := range protocol.CorroborationRequestsOf(message) {
				f.asked.Add(1)
				if len(answers) < 64*protocol.PackSize {
					answers = append(answers,
						protocol.Answer{Number: q.Number, Verdict: protocol.Holds})
				}
			}
			if message.Header.GetError() != nil && message.RegionId != 0 {
				f.rejected.Add(1)
				later = append(later, int(message.RegionId-firstRangeID)/4)
			}
			mu.Unlock()
			select {
			case wake <- struct{}{}:
			default:
			}
		}
	}()
	_ = stream.Send(protocol.PackAnswers(header, node, nil))
	retry := time.NewTicker(2 * time.Second)
	defer retry.Stop()
	for ctx.Err() == nil {
		mu.Lock()
		waiting := answers
		some := due[:min(len(due), protocol.PackSize)]
		answers = nil
		due = due[len(some):]
		mu.Unlock()
		for pack := range slices.Chunk(waiting, protocol.PackSize) {
			_ = stream.Send(protocol.PackAnswers(header, node, pack))
		}
		if len(some) > 0 {
			var reports []*pdpb.RegionHeartbeatRequest
			for _, i := range some {
				reports = append(reports, f.report(i))
			}
			f.sent.Add(int64(len(reports)))
			_ = stream.Send(protocol.Pack(header, reports))
			continue
		}
		select {
		case <-wake:
		case <-retry.C:
			mu.Lock()
			due = append(due, later...)
			later = nil
			mu.Unlock()
		case <-ctx.Done():
		}
	}
}

func processorTime(n *cluster.Node) time.Duration {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", n.Pid()))
	fields := append(strings.Fields(string(stat)), make([]string, 15)...)
	user, _ := strconv.Atoi(fields[13])
	system, _ := strconv.Atoi(fields[14])
	return time.Duration(user+system) * 10 * time.Millisecond
}

// After a restore no range has a route until it has reported, and each report must be confirmed by
// another node. Nodes that are all honest and answer at once must get their routes without having
// their reports rejected. The group has one member, so that no election disturbs the flood.
//
//suite:quiet
func TestEveryRangeHasARouteSoonAfterARestore(t *testing.T) {
	labtest.Heavy(t)
	for _, ranges := range []int{32_000, 640_000} { // The first is the control.
		t.Run(fmt.Sprint(ranges), func(t *testing.T) { floodAfterRestore(t, ranges) })
	}
}

func floodAfterRestore(t *testing.T, ranges int) {
	c := labtest.Start(t, cluster.Config{Members: envInt("MEMBERS", 1)})
	r := newRegistrar(t, c, c.Dialer())
	r.runNodes(fleetNodes, 0)
	backup := filepath.Join(t.TempDir(), "backup")
	_, err := labtest.Run(t, "backup", backup, "--addr", c.AddrFlag())
	labtest.Must(t, err)
	for _, n := range c.Members {
		labtest.Must(t, n.Wipe())
		labtest.Must(t, n.Reboot())
	}
	_, err = labtest.RunNaming(t, "restore", backup, "--yes", "--name", "a",
		"--data", c.Members[0].DataDir())
	labtest.Must(t, err)
	for _, n := range c.Members {
		labtest.Must(t, n.Start())
	}
	labtest.Must(t, c.Settle(labtest.Context(t)))

	f := &fleet{c: c, clusterID: r.header.ClusterId, ranges: ranges}
	f.leaderAddr.Store(labtest.Leader(t, c).Addr)
	for i := range fleetNodes {
		go func() {
			for ; t.Context().Err() == nil; time.Sleep(300 * time.Millisecond) {
				f.session(t.Context(), i)
			}
		}()
	}
	var routes struct{ Count int }
	var progress string
	for began := time.Now(); routes.Count < ranges && time.Since(began) < 90*time.Second; {
		time.Sleep(5 * time.Second)
		leader := labtest.Leader(t, c)
		f.leaderAddr.Store(leader.Addr)
		_ = c.GetWithin(t.Context(), leader, "/pd/api/v1/regions/count", &routes)
		progress = fmt.Sprintf("after %v and %v of the leader's processor time, %d of %d ranges "+
			"have a route; %d reports were sent, %d questions answered, "+
			"and %d honest reports rejected",
			time.Since(began).Round(time.Second), processorTime(leader).Round(time.Second),
			routes.Count, ranges, f.sent.Load(), f.asked.Load(), f.rejected.Load())
		t.Log(progress)
	}
	if routes.Count < ranges || f.rejected.Load() > 0 {
		t.Errorf("the flood of reports chokes on itself, and clients cannot reach keys "+
			"without a route: %s", progress)
	}
}
