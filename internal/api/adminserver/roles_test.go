package adminserver_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/api/adminclient"
	"github.com/ledgerline/meridian/internal/api/adminserver"
	"github.com/ledgerline/meridian/internal/api/health"
	"github.com/ledgerline/meridian/internal/consensus/member"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/placement/routesyncer"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/store/link"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// secured is a running cluster with TLS, whose storage nodes have all reported.
type secured struct {
	*testing.T
	*cluster.Cluster
	ctx              context.Context
	leader, follower *cluster.Node
	id               uint64
}

func startSecured(t *testing.T) secured {
	c := labtest.Start(t, cluster.Config{TLS: true, Relays: 1, Stores: 3, Ranges: 6})
	return secured{T: t, Cluster: c, ctx: labtest.Context(t)}
}

// run looks for the leader afresh for each part, since a busy machine may have caused an election.
func (s secured) run(name string, part func(secured)) {
	s.Run(name, func(t *testing.T) {
		s.T = t
		s.id = awaitAllReported(t, s.Cluster).Cluster
		s.leader = labtest.Leader(t, s.Cluster)
		s.follower = cluster.Except(s.Members, s.leader)[0]
		part(s)
	})
}

func awaitAllReported(t *testing.T, c *cluster.Cluster) (o health.Overview) {
	labtest.Await(t, func() error {
		err := adminclient.New(c.Addrs(), c.Dialer()).Get(t.Context(), "/api/overview", &o)
		if err == nil && (o.Stores != len(c.Stores) || o.Census.Unreported+o.Census.Gaps > 0) {
			err = fmt.Errorf("%+v", o)
		}
		return err
	})
	return o
}

func (s secured) as(role trust.Role, name string) port.Dialer {
	dialer, err := s.DialerAs(trust.Caller{Role: role, Name: name})
	labtest.Must(s, err)
	return dialer
}

func (s secured) grpcAs(role trust.Role, name string, n *cluster.Node) *grpc.ClientConn {
	conn, err := s.as(role, name).GRPC(n.Addr, labtest.RepeatThroughElections)
	labtest.Must(s, err)
	s.Cleanup(func() { conn.Close() })
	return conn
}

// send makes a request, given as "METHOD /path", with headers given as names and values in turn.
func send(
	t testing.TB, dialer port.Dialer, addr, request, body string, headers ...string,
) (int, string) {
	t.Helper()
	method, path, _ := strings.Cut(request, " ")
	r, err := http.NewRequestWithContext(labtest.Context(t), method, "http://"+addr+path,
		strings.NewReader(body))
	labtest.Must(t, err)
	for pair := range slices.Chunk(headers, 2) {
		r.Header.Set(pair[0], pair[1])
		if pair[0] == "Host" {
			r.Host = pair[1]
		}
	}
	r.Close = true
	response, err := dialer.HTTP().RoundTrip(r)
	labtest.Must(t, err)
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	labtest.Must(t, err)
	return response.StatusCode, string(answer)
}

func TestEachRoleIsHeldToItsRights(t *testing.T) {
	t.Parallel()
	s := startSecured(t)
	s.run("HTTP", testHTTPRights)
	s.run("gRPC", testGRPCRights)
	s.run("Raft, the fast lane and links", testMagicRights)
	s.run("forwarding keeps the caller", testForwarding)
	s.run("a storage node speaks only for itself", testSpeakingForOthers)
}

func testHTTPRights(s secured) {
	wildcards := regexp.MustCompile(`\{.*?\}`)
	for _, role := range []trust.Role{trust.Member, trust.Relay, trust.Store, trust.Gateway} {
		dialer := s.as(role, "eve")
		forbidden := []string{}
		for _, pattern := range adminserver.Patterns() {
			reads := strings.HasPrefix(pattern, "GET ") && !strings.Contains(pattern, "/debug/") &&
				!strings.Contains(pattern, "backup")
			probe := regexp.MustCompile(`^GET /(healthz|readyz|metrics|api/status)$`).
				MatchString(pattern)
			if !reads || (role == trust.Relay && !probe) {
				forbidden = append(forbidden,
					wildcards.ReplaceAllString(strings.ReplaceAll(pattern, "{$}", ""), "1"))
			}
		}
		if role != trust.Member {
			forbidden = append(forbidden, "POST "+routesyncer.Path)
		}
		for _, request := range forbidden {
			for _, n := range []*cluster.Node{s.leader, s.follower} {
				code, body := send(s, dialer, n.Addr, request, "")
				if code != http.StatusForbidden {
					s.Errorf("%s: %s at %s got %d %.80q", role, request, n.Name, code, body)
				}
			}
		}
	}
	for _, n := range []*cluster.Node{s.Relays[0], s.Stores[0]} {
		for _, role := range trust.Roles {
			code, _ := send(s, s.as(role, "eve"), n.Addr, "GET /debug/pprof/heap", "")
			if (code == http.StatusOK) != (role == trust.Admin) {
				s.Errorf("%s: a profile of %s got %d", role, n.Name, code)
			}
		}
	}
	for role, request := range map[trust.Role]string{
		trust.Admin:   "GET /debug/pprof/heap",
		trust.Gateway: "GET /api/nodes",
		trust.Relay:   "GET /readyz",
	} {
		labtest.Await(s, func() error {
			code, body := send(s, s.as(role, "ann"), s.follower.Addr, request, "")
			if code != http.StatusOK {
				return fmt.Errorf("%s: %s got %d %s", role, request, code, body)
			}
			return nil
		})
	}
}

// testGRPCRights calls every method that the protocols define, with every role that should be
// denied it. Its lists are deliberately written apart from the table in package port, so that they
// check it.
func testGRPCRights(s secured) {
	const lookups = `Tso|Get\w*Region(ByID)?|QueryRegion|\w*ScanRegions|Get(Members|ClusterInfo|Store|AllStores|GCSafePoint|GCState|Operator|MinTS)|Is\w+`
	const reports = `Bootstrap|AllocID|PutStore|\w+Heartbeat|(Ask|Report)(Batch)?Split|ReportMinResolvedTS`
	reading := `PD/(` + lookups + `)$|KV/Range$`
	allowed := map[trust.Role]string{
		trust.Relay:   reading,
		trust.Member:  reading,
		trust.Gateway: reading + `|Tikv/`,
		trust.Store:   reading + `|PD/(` + reports + `)$`,

		trust.Observer: `^$`,
	}
	catalogue := grpc.NewServer()
	pdpb.RegisterPDServer(catalogue, new(pdpb.UnimplementedPDServer))
	etcdpb.RegisterKVServer(catalogue, new(etcdpb.UnimplementedKVServer))
	tikvpb.RegisterTikvServer(catalogue, new(tikvpb.UnimplementedTikvServer))

	for service, info := range catalogue.GetServiceInfo() {
		servers := []*cluster.Node{s.leader, s.follower, s.Relays[0]}
		if service == "tikvpb.Tikv" {
			servers = s.Stores[:1]
		}
		for _, n := range servers {
			for _, role := range trust.Roles {
				conn := s.grpcAs(role, "eve", n)
				for _, m := range info.Methods {
					method := "/" + service + "/" + m.Name
					may := regexp.MustCompile(allowed[role]).MatchString(method) &&
						method != "/tikvpb.Tikv/SplitRegion"
					// An admin may do anything but pass for a storage node.
					if role == trust.Admin {
						may = m.Name == "AllocID" ||
							!regexp.MustCompile(`PD/(`+reports+`)$`).MatchString(method)
					}
					if may {
						continue
					}
					err := callEmpty(s.ctx, conn, method)
					if status.Code(err) != codes.PermissionDenied {
						s.Errorf("%s: %s at %s got %v", role, method, n.Name, err)
					}
				}
			}
		}
	}
}

func callEmpty(ctx context.Context, conn *grpc.ClientConn, method string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true},
		method, grpc.WaitForReady(true))
	if err != nil {
		return err
	}
	stream.SendMsg(new(emptypb.Empty))
	stream.CloseSend()
	return stream.RecvMsg(new(emptypb.Empty))
}

// opening sends the first bytes of a connection, and returns all that comes back.
func (s secured) opening(dialer port.Dialer, n *cluster.Node, first string) string {
	conn, err := dialer.Dial(s.ctx, n.Addr)
	labtest.Must(s, err)
	defer conn.Close()
	io.WriteString(conn, first)
	trust.TLSOf(conn).CloseWrite()
	answer, _ := io.ReadAll(conn)
	return string(answer)
}

// linkAs says whether the second storage node welcomes a caller who claims to be the first.
func (s secured) linkAs(role trust.Role, name string) bool {
	// Meant for no node, so that it disturbs none.
	hello := fmt.Sprintf(`{"Version":1,"Cluster":%d,"From":1,"To":99}`, s.id)
	return s.opening(s.as(role, name), s.Stores[1],
		link.Magic+string(binary.BigEndian.AppendUint32(nil, uint32(len(hello))))+hello) != ""
}

func testMagicRights(s secured) {
	for _, role := range trust.Roles {
		if role == trust.Observer {
			continue // The port refuses it before any protocol: see TestAnObserverOnlyObserves.
		}
		dialer := s.as(role, s.Stores[0].Name)
		refused := strings.Contains(s.opening(dialer, s.leader, member.PeerMagic),
			"may not join Raft")
		if refused == (role == trust.Member) {
			s.Errorf("%s: refused as a member of the group: %v", role, refused)
		}
		if welcomed := s.linkAs(role, s.Stores[0].Name); welcomed != (role == trust.Store) {
			s.Errorf("%s: welcomed as a storage node: %v", role, welcomed)
		}
		if err := s.openFrontend(dialer); errors.Is(err, fastlane.ErrRefused) ==
			(role == trust.Member || role == trust.Relay) {
			s.Errorf("%s: as a frontend got %v", role, err)
		}
	}
}

func (s secured) openFrontend(dialer port.Dialer) error {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	outcome := make(chan error)
	caller := &fastlane.Caller{
		Dial:         dialer.Dial,
		MaxBackoff:   time.Second,
		Frontend:     "127.0.0.1:1",
		CheckCluster: func(uint64) error { return nil },
		Receive:      func(*fastlane.Link, fastlane.Frame) {},
		Changed: func(_ *fastlane.Link, err error) {
			select {
			case outcome <- err:
			case <-ctx.Done():
			}
		},
	}
	caller.Link(ctx, s.leader.Addr)
	for {
		if err := <-outcome; err == nil || errors.Is(err, fastlane.ErrRefused) {
			return err
		}
	}
}

func testForwarding(s secured) {
	for _, n := range []*cluster.Node{s.leader, s.follower} {
		code, _ := send(s, s.as(trust.Gateway, "eve"), n.Addr, "POST /api/pause", "",
			"Meridian-On-Behalf-Of", "admin;127.0.0.1:1;ann")
		if code != http.StatusForbidden {
			s.Errorf("a gateway that claims to ask for an admin got %d at %s", code, n.Name)
		}
	}
	labtest.Await(s, func() error {
		code, body := send(s, s.as(trust.Admin, "ann"), s.follower.Addr, "POST /api/settings",
			`{"repair_wait":"7m"}`)
		if code != http.StatusOK {
			return errors.New(body)
		}
		return nil
	})
	var logs []byte
	for _, n := range s.Members {
		log, _ := os.ReadFile(n.LogPath())
		logs = append(logs, log...)
	}
	for _, line := range []string{
		`msg="admin action" who="admin ann" from=.* what="POST /api/settings" request=.*7m`,
		`msg="admin action denied" who="gateway eve" from=.* what="POST /api/pause"`,
	} {
		if !regexp.MustCompile(line).Match(logs) {
			s.Errorf("no member logged %s", line)
		}
	}
}

func testSpeakingForOthers(s secured) {
	eve := pdpb.NewPDClient(s.grpcAs(trust.Store, "eve", s.leader))
	header := &pdpb.RequestHeader{ClusterId: s.id}
	first, err := eve.GetRegion(s.ctx, &pdpb.GetRegionRequest{Header: header})
	labtest.Must(s, err)
	refused := func(answer interface{ GetHeader() *pdpb.ResponseHeader }, err error) {
		s.Helper()
		why := answer.GetHeader().GetError().GetMessage()
		if !strings.Contains(why, "store eve may not speak for") {
			s.Errorf("%T: got %q, %v", answer, why, err)
		}
	}
	usurper := &metapb.Store{Id: 9000, Address: s.Stores[0].Addr}
	protocol.SetJoin(usurper, protocol.Join{Replaces: 1})
	newer := *first.Region
	newer.RegionEpoch = &metapb.RegionEpoch{Version: 99, ConfVer: 99}

	refused(eve.PutStore(s.ctx, &pdpb.PutStoreRequest{
		Header: header,
		Store:  &metapb.Store{Id: 1, Address: "127.0.0.1:1"},
	}))
	refused(eve.PutStore(s.ctx, &pdpb.PutStoreRequest{Header: header, Store: usurper}))
	refused(eve.StoreHeartbeat(s.ctx, &pdpb.StoreHeartbeatRequest{
		Header: header,
		Stats:  &pdpb.StoreStats{StoreId: 1},
	}))
	refused(eve.AskBatchSplit(s.ctx, &pdpb.AskBatchSplitRequest{
		Header:     header,
		Region:     first.Region,
		SplitCount: 1,
	}))
	refused(eve.ReportBatchSplit(s.ctx, &pdpb.ReportBatchSplitRequest{
		Header:  header,
		Regions: []*metapb.Region{&newer},
	}))
	var rejection *pdpb.RegionHeartbeatResponse
	err = labtest.ThroughElections(s.ctx, func() error {
		reports, err := eve.RegionHeartbeat(s.ctx)
		labtest.Must(s, err)
		_ = reports.Send(&pdpb.RegionHeartbeatRequest{ // Recv tells why it failed.
			Header: header, Region: &newer, Leader: newer.Peers[0], Term: 99,
		})
		rejection, err = reports.Recv()
		return err
	})
	refused(rejection, err)
	if s.linkAs(trust.Store, "eve") {
		s.Error("a storage node took eve for node 1")
	}
}

func TestPagesFromOtherSitesCannotAct(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{})
	for _, n := range c.Members {
		for want, attempts := range map[int][][]string{
			http.StatusForbidden: {
				{"Sec-Fetch-Site", "cross-site"},
				{"Sec-Fetch-Site", "same-site", "Origin", "http://127.0.0.1:1"},
				{"Origin", "http://evil.example"},
				// DNS rebinding: the other site's name now points at us.
				{"Sec-Fetch-Site", "same-origin", "Origin", "http://evil.example:1", "Host",
					"evil.example:1"},
			},
			http.StatusOK: {
				{"Sec-Fetch-Site", "same-origin", "Origin", "http://" + n.Addr},
				{"Origin", "http://" + n.Addr},
			},
		} {
			for _, headers := range attempts {
				code := http.StatusBadGateway
				body := ""
				for code >= http.StatusBadGateway { // Retry through an election.
					code, body = send(t, c.Dialer(), n.Addr, "POST /api/resume", "", headers...)
				}
				if code != want {
					t.Errorf("%v at %s: got %d %s, want %d", headers, n.Name, code, body, want)
				}
			}
		}
	}
}
