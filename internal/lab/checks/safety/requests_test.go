package safety

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/tikv/pd/client/opt"
	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/onekey"
	"github.com/ledgerline/meridian/internal/lab/stock"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/trust"
)

// requester sends hand-made requests with one role's certificate.
type requester struct {
	t       *testing.T
	cluster *cluster.Cluster
	role    trust.Role
	pd      pdpb.PDClient
	header  *pdpb.RequestHeader
}

func newRequester(t *testing.T, c *cluster.Cluster, role trust.Role) *requester {
	r := &requester{t: t, cluster: c, role: role}
	r.pd = pdpb.NewPDClient(r.dial(labtest.Leader(t, c).Addr))
	members, err := r.pd.GetMembers(t.Context(), new(pdpb.GetMembersRequest))
	labtest.Must(t, err)
	r.header = &pdpb.RequestHeader{ClusterId: members.Header.ClusterId}
	return r
}

func (r *requester) dial(addr string) *grpc.ClientConn {
	dialer, err := r.cluster.DialerAs(trust.Caller{Role: r.role, Name: "requester"})
	labtest.Must(r.t, err)
	conn, err := dialer.GRPC(addr, labtest.RepeatThroughElections)
	labtest.Must(r.t, err)
	r.t.Cleanup(func() { conn.Close() })
	return conn
}

// leaderOf waits until a node takes a write of key, and returns it with the route.
func (r *requester) leaderOf(key string) (node tikvpb.TikvClient, route *kvrpcpb.Context) {
	r.t.Helper()
	labtest.Await(r.t, func() error {
		ctx, cancel := context.WithTimeout(r.t.Context(), 2*time.Second)
		defer cancel()
		r.pd = pdpb.NewPDClient(r.dial(labtest.Leader(r.t, r.cluster).Addr))
		lookup := &pdpb.GetRegionRequest{Header: r.header, RegionKey: keycodec.Encode([]byte(key))}
		found, err := r.pd.GetRegion(ctx, lookup)
		if found.GetLeader() == nil {
			return fmt.Errorf("no route: %v", err)
		}
		which := &pdpb.GetStoreRequest{Header: r.header, StoreId: found.Leader.StoreId}
		// A gateway's certificate may not call GetStore, and would get the address from a Router.
		admin, err := r.cluster.GRPC(labtest.Leader(r.t, r.cluster))
		if err != nil {
			return err
		}
		defer admin.Close()
		store, err := pdpb.NewPDClient(admin).GetStore(ctx, which)
		if store.GetStore() == nil {
			return fmt.Errorf("no address: %v, %v", store, err)
		}
		node = tikvpb.NewTikvClient(r.dial(store.Store.Address))
		route = &kvrpcpb.Context{
			RegionId: found.Region.Id, RegionEpoch: found.Region.RegionEpoch, Peer: found.Leader,
		}
		return r.keys().Put(ctx, onekey.Replica{Node: node, Route: route}, []byte(key), nil)
	})
	return node, route
}

func (r *requester) keys() *onekey.Client {
	return onekey.New(onekey.FromCoordinator(r.pd, r.header))
}

func (r *requester) timestamp() uint64 {
	ctx, cancel := context.WithCancel(r.t.Context())
	defer cancel()
	stream, err := r.pd.Tso(ctx)
	labtest.Must(r.t, err)
	labtest.Must(r.t, stream.Send(&pdpb.TsoRequest{Header: r.header, Count: 1}))
	answer, err := stream.Recv()
	labtest.Must(r.t, err)
	return uint64(timestamp.At(answer.Timestamp.Physical)) + uint64(answer.Timestamp.Logical)
}

// Every lock stores the primary key again, so a prewrite of 1.1 MB would write 4.4 GB.
func TestOnePrewriteKillsNoReplica(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Stores: 3, Ranges: 10, TLS: true, AdmitsClientGo: true})
	gateway := newRequester(t, c, trust.Gateway)
	node, route := gateway.leaderOf("x")
	// The second primary is of a legal length, and would still make half a gigabyte.
	for primaryBytes, keys := range map[int]int{1 << 20: 4200, 8000: 60_000} {
		request := &kvrpcpb.PrewriteRequest{
			Context: route, StartVersion: 1, LockTtl: 3000,
			PrimaryLock: []byte("x" + strings.Repeat("p", primaryBytes)),
		}
		for i := range keys {
			mutation := &kvrpcpb.Mutation{Key: fmt.Appendf(nil, "x%d", i), Value: []byte("v")}
			request.Mutations = append(request.Mutations, mutation)
		}
		reply, err := node.KvPrewrite(labtest.Context(t), request)
		if reply.GetRegionError().GetRaftEntryTooLarge() == nil {
			t.Fatalf("a prewrite of %d bytes got %.200v, %v", request.Size(), reply, err)
		}
	}
	for round := range 3 {
		gateway.leaderOf("a")
		gateway.leaderOf("x")
		for _, n := range c.Stores {
			if !n.Running() {
				t.Fatalf("round %d: %s is dead: %s", round, n.Name, n.LogTail(20))
			}
			if round < 2 {
				n.Kill()
				labtest.Must(t, n.Start())
			}
		}
	}
	drop := &kvrpcpb.RawBatchDeleteRequest{Keys: [][]byte{[]byte("x")}}
	node, drop.Context = gateway.leaderOf("x")
	drop.Context.RequestSource = pdext.RawDropSource
	reply, err := node.RawBatchDelete(t.Context(), drop)
	if !strings.Contains(reply.GetError(), "role admin") {
		t.Errorf("a gateway's drop of a raw key got %v, %v", reply, err)
	}
}

// Each heartbeat rewrites the lock with its value, so these outgrow one iteration's batch.
//
//suite:real It reads a process's memory from /proc.
func TestHeartbeatsOfALargeLockSurviveACrash(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Stores: 1, TLS: true, AdmitsClientGo: true})
	gateway := newRequester(t, c, trust.Gateway)
	node, route := gateway.leaderOf("x")
	ctx := labtest.Context(t)
	key := []byte("x")
	startTS := gateway.timestamp()
	_, err := node.KvPrewrite(ctx, &kvrpcpb.PrewriteRequest{
		Context: route, StartVersion: startTS, PrimaryLock: key, LockTtl: 1,
		Mutations: []*kvrpcpb.Mutation{{Key: key, Value: make([]byte, 7<<20)}},
	})
	labtest.Must(t, err)
	// Only a heartbeat that raises the time to live writes, and a batch keeps many in order.
	const count = 60
	batch := new(tikvpb.BatchCommandsRequest)
	for i := range uint64(count) {
		beat := &tikvpb.BatchCommandsRequest_Request_TxnHeartBeat{
			TxnHeartBeat: &kvrpcpb.TxnHeartBeatRequest{
				Context: route, StartVersion: startTS, PrimaryLock: key, AdviseLockTtl: i + 1,
			},
		}
		batch.Requests = append(batch.Requests, &tikvpb.BatchCommandsRequest_Request{Cmd: beat})
		batch.RequestIds = append(batch.RequestIds, i)
	}
	stream, err := node.BatchCommands(ctx)
	labtest.Must(t, err)
	labtest.Must(t, stream.Send(batch))
	for answered := 0; answered < count; {
		replies, err := stream.Recv()
		labtest.Must(t, err)
		answered += len(replies.Responses)
	}
	if status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", c.Stores[0].Pid())); err == nil {
		t.Logf("the node's peak memory was %s", regexp.MustCompile(`VmHWM.*`).Find(status))
	}
	c.Stores[0].Kill()
	labtest.Must(t, c.Stores[0].Start())
	node, route = gateway.leaderOf("y") // A write of x would roll its lock back.
	scan := &kvrpcpb.ScanLockRequest{Context: route, MaxVersion: math.MaxUint64}
	found, err := node.KvScanLock(ctx, scan)
	if len(found.GetLocks()) != 1 || found.Locks[0].LockTtl != count {
		t.Errorf("the locks are %v, %v", found, err)
	}
}

func TestAnInventedTimestampDoesNotMoveARecovery(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Stores: 3, Ranges: 3, TLS: true, AdmitsClientGo: true})
	ctx := labtest.Context(t)
	future := uint64(timestamp.At(time.Now().Add(364 * 24 * time.Hour).UnixMilli()))
	node, route := newRequester(t, c, trust.Gateway).leaderOf("x")
	invent := func() {
		request := &kvrpcpb.PrewriteRequest{Context: route, StartVersion: future}
		_, err := node.KvPrewrite(ctx, request)
		labtest.Must(t, err)
	}
	invent()
	admin := newRequester(t, c, trust.Admin)
	raise := &pdpb.UpdateGCSafePointRequest{Header: admin.header, SafePoint: future}
	if answer, _ := admin.pd.UpdateGCSafePoint(ctx, raise); answer.GetNewSafePoint() != 0 {
		t.Error("the GC safe point is a year ahead")
	}

	labtest.AwaitNotaries(t, c)
	honest := admin.timestamp()
	c.Members[1].Kill()
	c.Members[2].Kill()
	time.Sleep(2 * time.Second)
	invent() // Now the node cannot ask.
	request := &kvrpcpb.PrewriteRequest{Context: route, StartVersion: honest}
	reply, err := node.KvPrewrite(ctx, request)
	// The timestamp is judged before the route, which may have changed.
	if err != nil || reply.Errors != nil || reply.RegionError.GetMaxTimestampNotSynced() != nil {
		t.Errorf("without a coordinator, an honest write got %v, %v", reply, err)
	}

	run := func(args ...string) string {
		args = append(args, "--addr", c.Members[0].Addr, "--certs", c.Certs(trust.Admin))
		out, err := labtest.RunNaming(t, args...)
		if err != nil {
			t.Fatalf("%v: %v: %s", args, err, out)
		}
		return out
	}
	run("recover", "--yes")
	ts, err := strconv.ParseUint(regexp.MustCompile(`\d{15,}`).FindString(run("timestamp")), 10, 64)
	labtest.Must(t, err)
	if ahead := time.Until(time.UnixMilli(timestamp.Timestamp(ts).Millis())); ahead > time.Hour {
		t.Errorf("timestamps are %.0f days ahead", ahead.Hours()/24)
	}
}

// putOnce uses up exactly one revision. After an election, it looks before it writes again.
func putOnce(t *testing.T, c *cluster.Cluster, through *cluster.Node, key, value string) {
	conn, err := c.GRPC(through)
	labtest.Must(t, err)
	defer conn.Close()
	etcd := etcdpb.NewKVClient(conn)
	ctx := labtest.Context(t)
	labtest.Must(t, labtest.ThroughElections(ctx, func() error {
		found, err := etcd.Range(ctx, &etcdpb.RangeRequest{Key: []byte(key)})
		if err != nil || (len(found.Kvs) == 1 && string(found.Kvs[0].Value) == value) {
			return err
		}
		_, err = etcd.Put(ctx, &etcdpb.PutRequest{Key: []byte(key), Value: []byte(value)})
		return err
	}))
}

func TestAMemberHonoursOrRefusesEveryOption(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{TLS: true, AdmitsClientGo: true})
	ctx := labtest.Context(t)
	admin := newRequester(t, c, trust.Admin)
	follower := c.Members[0]
	if follower == labtest.Leader(t, c) {
		follower = c.Members[1]
	}
	conn := admin.dial(follower.Addr)
	etcd := etcdpb.NewKVClient(conn)
	for _, pair := range []string{"a3", "b2", "c0", "a1"} { // Revisions 2 to 5.
		putOnce(t, c, follower, pair[:1], pair[1:])
	}
	type query = etcdpb.RangeRequest
	for want, request := range map[string]*query{
		"3: a1 b2 c0":     {Revision: 5},
		"3: c0 b2":        {SortOrder: etcdpb.RangeRequest_DESCEND, Limit: 2},
		"3: c a b":        {SortTarget: etcdpb.RangeRequest_VALUE, KeysOnly: true},
		"3: b2 c0 a1":     {SortTarget: etcdpb.RangeRequest_MOD},
		"3: c0":           {MinModRevision: 4, MinCreateRevision: 3},
		"3:":              {CountOnly: true},
		"been compacted":  {Revision: 4},
		"future revision": {Revision: 6},
	} {
		request.Key = []byte("a")
		request.RangeEnd = []byte("z")
		answer, err := etcd.Range(ctx, request)
		got := fmt.Sprint(err, " ", answer.GetCount(), ":")
		for _, pair := range answer.GetKvs() {
			got += " " + string(pair.Key) + string(pair.Value)
		}
		if !strings.HasSuffix(got, want) && !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%v: got %q, want %q", request, got, want)
		}
	}
	_, err := etcd.Put(ctx, &etcdpb.PutRequest{Key: []byte("z"), IgnoreLease: true})
	if err == nil {
		t.Error("ignore_lease was ignored")
	}
	list := &etcdpb.MemberListRequest{Linearizable: true}
	if got, err := etcdpb.NewClusterClient(conn).MemberList(ctx, list); len(got.GetMembers()) != 3 {
		t.Errorf("the members are %v, %v", got, err)
	}

	// This is how the newest client looks for a router service when it starts.
	stock.Hush()
	pd, err := stock.PD(ctx, c.Addrs(), c.Certs(trust.Gateway))
	labtest.Must(t, err)
	defer pd.Close()
	for prefix, want := range map[string]int{"/ms/1/router/registry/": 0, "b": 1} {
		found, err := pd.Get(ctx, []byte(prefix), opt.WithPrefix())
		if err != nil || len(found.Kvs) != want {
			t.Errorf("MetaStorage has %v under %s (%v)", found, prefix, err)
		}
	}

	for path, want := range map[string]int{
		"/pd/api/v1/schedulers?status=paused":             http.StatusOK,
		"/pd/api/v1/regions/key?key=61&format=hex":        http.StatusOK,
		"/pd/api/v1/regions/key?key=not-hex&format=hex":   http.StatusBadRequest,
		"/pd/api/v1/hotspot/regions/read?store_id=nobody": http.StatusBadRequest,
		"/pd/api/v1/operators?kind=admin":                 http.StatusBadRequest,
		"/api/nodes?state=dead":                           http.StatusBadRequest,
	} {
		web := &http.Client{Transport: c.Dialer().HTTP()}
		var got int
		labtest.Await(t, func() error {
			response, err := web.Get("http://" + follower.Addr + path)
			labtest.Must(t, err)
			response.Body.Close()
			got = response.StatusCode
			if got >= http.StatusBadGateway {
				return fmt.Errorf("%s: no leader answers: %s", path, response.Status)
			}
			return nil
		})
		if got != want {
			t.Errorf("%s: got status %d, want %d", path, got, want)
		}
	}
}
