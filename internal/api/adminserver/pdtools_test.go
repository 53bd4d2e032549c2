package adminserver_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	reflectionpb "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/descriptorpb"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/adminclient"
	"github.com/ledgerline/meridian/internal/api/health"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/version"
)

// The requests in this file are the ones that pd-ctl sends. They go to a follower, with an admin's
// certificate, and their effects are read through Meridian's own API. That other roles are denied
// each of them is part of TestEachRoleIsHeldToItsRights.
func TestPDsToolsCanOperateTheCluster(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{TLS: true, Relays: 1, Stores: 4, Racks: 4, Ranges: 6})
	s := secured{T: t, Cluster: c, ctx: labtest.Context(t)}
	s.run("reads", testPDReads)
	s.run("reflection", testReflection)
	s.run("versions", testVersions)
	s.run("refusals", testPDRefusals)
	// This part leaves planning paused, so that only the requested moves happen in the next two.
	s.run("configuration", testPDConfig)
	s.run("stores", testPDStores)
	s.run("operators", testPDOperators)
	s.run("the replica count", testPDReplicaCount)
	s.run("members", testPDMembers)
}

// pdSend sends "METHOD path", with a path under /pd/api/v1/.
func (s secured) pdSend(request, body string) (int, string) {
	request = strings.Replace(request, " ", " /pd/api/v1/", 1)
	return send(s, s.Dialer(), s.follower.Addr, request, body)
}

// pdExpect repeats a request until its answer has a status and, ignoring white space, a text. It
// has to repeat, since an election can fail any request.
func (s secured) pdExpect(request, body string, status int, text string) {
	s.Helper()
	squeeze := func(text string) string { return strings.Join(strings.Fields(text), "") }
	labtest.Await(s, func() error {
		code, answer := s.pdSend(request, body)
		if code != status || !strings.Contains(squeeze(answer), squeeze(text)) {
			return fmt.Errorf("%s %s: got %d %s, want %d with %s",
				request, body, code, answer, status, text)
		}
		return nil
	})
}

// pdChange sends a write until it has had its effect. A new leader forgets the moves that were
// requested of the old one, so one accepted request may not be enough.
func (s secured) pdChange(request, body string, hasEffect func() bool) {
	s.Helper()
	if hasEffect() {
		s.Fatalf("%s %s has had its effect before it was sent", request, body)
	}
	labtest.Await(s, func() error {
		code, answer := s.pdSend(request, body)
		if !hasEffect() {
			return fmt.Errorf("%s %s has had no effect: %d %s", request, body, code, answer)
		}
		return nil
	})
}

// read gets a path of Meridian's own API.
func read[T any](s secured, path string) (value T) {
	s.Helper()
	labtest.Await(s, func() error {
		value = *new(T)
		return adminclient.New(s.Addrs(), s.Dialer()).Get(s.ctx, path, &value)
	})
	return value
}

// The lab gives each range a size of about 100 MB, so none is empty or due to be split.
func testPDReads(s secured) {
	second := keycodec.Encode([]byte("k00000001"))
	fifth := keycodec.Encode([]byte("k00000004"))
	escape := func(key []byte) string {
		return strings.ReplaceAll(fmt.Sprintf(" % X", key), " ", "%")
	}
	span := "start_key=" + escape(second) + "&end_key=" + escape(fifth)
	for path, want := range map[string]string{
		"stats/region?start_key=&end_key=":   `{"count": 6, "empty_count": 0,`,
		"stats/region?count&" + span:         `{"count": 3,`,
		"regions/store/1?type=all":           `{"regions": [`,
		"labels":                             `"key": "rack"`,
		"labels/stores?name=RACK&value=":     `{"count": 4,`,
		"labels/stores?name=rack&value=2":    `{"count": 1,`,
		"stores/check?state=Up":              `{"count": 4,`,
		"stores/check?state=Down":            `{"count": 0,`,
		"regions/check/extra-peer":           `"count": 0}`,
		"regions/check/oversized-region":     `"count": 0}`,
		"regions/check/empty-region":         `"count": 0}`,
		"regions/check/hist-size?bound=1000": `[{"count": 6, "end": 999, "start": 0}]`,
	} {
		s.pdExpect("GET "+path, "", http.StatusOK, want)
	}
}

// testReflection does what grpcurl does: it asks for the file of each service, and links that with
// its imports, using nothing but what the server sent.
func testReflection(s secured) {
	for _, n := range []*cluster.Node{s.leader, s.follower, s.Relays[0]} {
		client := reflectionpb.NewServerReflectionClient(s.grpcAs(trust.Gateway, "gil", n))
		for _, service := range []string{
			"pdpb.PD", "etcdserverpb.KV", "meta_storagepb.MetaStorage", "grpc.health.v1.Health",
		} {
			labtest.Await(s, func() error { return s.resolve(client, service) })
		}
	}
}

func (s secured) resolve(client reflectionpb.ServerReflectionClient, service string) error {
	stream, err := client.ServerReflectionInfo(s.ctx)
	if err != nil {
		return err
	}
	defer stream.CloseSend()
	// If this fails, Recv returns the reason.
	_ = stream.Send(&reflectionpb.ServerReflectionRequest{
		MessageRequest: &reflectionpb.ServerReflectionRequest_FileContainingSymbol{
			FileContainingSymbol: service,
		},
	})
	answer, err := stream.Recv()
	if err != nil {
		return err
	}
	set := new(descriptorpb.FileDescriptorSet)
	for _, encoded := range answer.GetFileDescriptorResponse().GetFileDescriptorProto() {
		file := new(descriptorpb.FileDescriptorProto)
		labtest.Must(s, proto.Unmarshal(encoded, file))
		set.File = append(set.File, file)
	}
	files, err := protodesc.NewFiles(set)
	if err == nil {
		_, err = files.FindDescriptorByName(protoreflect.FullName(service))
	}
	if err != nil {
		return fmt.Errorf("%s: %w (%v)", service, err, answer.GetErrorResponse())
	}
	return nil
}

func testVersions(s secured) {
	release := `"version": "` + version.Release + `"`
	s.pdExpect("GET version", "", http.StatusOK, release)
	if got := read[health.Status](s, "/api/status").Version; got != version.Release {
		s.Errorf("the status has the version %q", got)
	}
	for _, n := range []*cluster.Node{s.follower, s.Relays[0], s.Stores[0]} {
		_, metrics := send(s, s.Dialer(), n.Addr, "GET /metrics", "")
		_, labels, _ := strings.Cut(metrics, "\nmeridian_build_info{")
		labels, _, _ = strings.Cut(labels, "\n")
		if !strings.HasSuffix(labels, `version="`+version.Release+`"} 1`) {
			s.Errorf("the build metric of %s ends in %q", n.Name, labels)
		}
	}

	stores := read[admin.Node](s, "/api/nodes/1").Version
	s.pdExpect("GET config/cluster-version", "", http.StatusOK, `"`+stores+`"`)
}

func testPDRefusals(s secured) {
	const ruleSet = "meridian rule set"
	for _, each := range []struct{ request, body, advice string }{
		{"POST store/1/label", `{"zone":"z"}`, "--labels"},
		{"POST store/1/weight", `{"leader":1,"region":1}`, ruleSet},
		{"POST stores/limit", `{"rate":5}`, "meridian settings set"},
		{"POST store/1/state?state=Tombstone", "", "meridian node remove"},
		{"DELETE store/1?force=true", "", "no parameter"},
		{"DELETE stores/remove-tombstone", "", "meridian node list"},
		{"POST members/name/a", `{"leader-priority":1}`, "meridian member prefer"},
		{"POST operators", `{"name":"add-peer","region_id":4,"store_id":1}`, ruleSet},
		{"POST operators", `{"name":"split-region","region_id":4,"policy":"usekey"}`, "one key"},
		{"DELETE operators", "", "meridian range cancel"},
		{"POST schedulers", `{"name":"shuffle-hot-region-scheduler","limit":1}`, ruleSet},
		{"POST schedulers/planner", `{"delay":60}`, "meridian pause"},
		{"POST config", `{"leader-schedule-limit":4}`, "meridian settings"},
		{"POST config/rules/batch", `[]`, ruleSet},
		{"POST admin/unsafe/remove-failed-stores", `{"stores":[1]}`, "meridian range recover"},
		{"PATCH no/such/path", "", "docs/pd-compatibility.md"},
	} {
		s.pdExpect(each.request, each.body, http.StatusBadRequest, each.advice)
	}
	code, answer := send(s, s.Dialer(), s.follower.Addr, "DELETE /pd/api/v1/store/1", "",
		"Origin", "https://elsewhere.example", "Sec-Fetch-Site", "cross-site")
	if code != http.StatusForbidden {
		s.Errorf("a request from another site got %d %s", code, answer)
	}
	if intent := read[admin.Node](s, "/api/nodes/1").Intent; intent != rangemap.Serving {
		s.Errorf("after the refused requests, node 1 is %v", intent)
	}
}

func testPDConfig(s secured) {
	settingIs := func(name, value string) func() bool {
		return func() bool {
			settings := read[[]admin.Setting](s, "/api/settings")
			return slices.ContainsFunc(settings, func(k admin.Setting) bool {
				return k.Name == name && k.Value == value
			})
		}
	}
	s.pdChange("POST config", `{"max-store-down-time":"7m"}`, settingIs("repair_wait", "7m0s"))
	s.pdChange("POST config", `{"max-merge-region-size":1}`, settingIs("merge_bytes", "1048576"))

	halt := func(value, then string) {
		s.pdExpect("POST config", `{"halt-scheduling":"`+value+`"}`, http.StatusOK, "")
		s.pdExpect("GET schedulers?status=paused", "", http.StatusOK, then)
	}
	halt("true", `["planner"]`)
	halt("false", `[]`)
	halt("true", `["planner"]`)
	s.pdExpect("POST schedulers/planner", `{"delay":0}`, http.StatusOK, "")
	s.pdExpect("GET schedulers?status=paused", "", http.StatusOK, `[]`)
	halt("true", `["planner"]`)
}

func testPDStores(s secured) {
	node := func() admin.Node { return read[admin.Node](s, "/api/nodes/1") }
	s.pdChange("DELETE store/1", "", func() bool { return node().Intent == rangemap.Draining })
	// Two nodes cannot hold three replicas of a range, so `meridian drain` would refuse this too.
	s.pdExpect("DELETE store/2", "", http.StatusConflict, "")
	s.pdChange("POST store/1/state?state=Up", "",
		func() bool { return node().Intent == rangemap.Serving })

	const evict = `{"name":"evict-leader-scheduler","store_id":1}`
	const config = "scheduler-config/evict-leader-scheduler"
	began := func() bool { return !node().MaintenanceUntil.IsZero() }
	ended := func() bool { return !began() }
	s.pdChange("POST schedulers", evict, began)
	// pd-ctl looks for the scheduler in this list before it takes a store out.
	s.pdExpect("GET schedulers", "", http.StatusOK, "evict-leader-scheduler")
	s.pdExpect("GET "+config+"/list", "", http.StatusOK, `"1": [`)
	s.pdChange("DELETE "+config+"/delete/1", "", ended)
	s.pdChange("POST "+config+"/config", evict, began)
	s.pdExpect("POST schedulers", evict, http.StatusOK, "after 60 minutes")
	long := admin.NodeAction{Nodes: []rangemap.NodeID{1}, For: 8 * time.Hour}
	labtest.Await(s, func() error {
		return adminclient.New(s.Addrs(), s.Dialer()).Post(s.ctx, "/api/maintenance", long, nil)
	})
	s.pdExpect("POST schedulers", evict, http.StatusOK, "after 480 minutes")
	s.pdChange("DELETE schedulers/evict-leader-scheduler", "", ended)
}

func testPDOperators(s secured) {
	all := func() []admin.Range { return read[[]admin.Range](s, "/api/ranges") }
	first := func() admin.Range { return all()[0] }
	add := func(hasEffect func() bool, format string, args ...any) {
		s.Helper()
		s.pdChange("POST operators", fmt.Sprintf(format, args...), hasEffect)
	}
	r := first()
	var follower, outsider rangemap.NodeID
	for id := rangemap.NodeID(1); id <= 4; id++ {
		if _, holds := r.On(id); !holds {
			outsider = id
		} else if id != r.Leader {
			follower = id
		}
	}
	add(func() bool { return first().Leader == follower },
		`{"name":"transfer-leader","region_id":%d,"to_store_id":%d}`, r.ID, follower)

	hasMoved := func() bool {
		now := first()
		_, stays := now.On(r.Leader)
		_, arrived := now.On(outsider)
		return arrived && !stays
	}
	add(hasMoved, `{"name":"transfer-peer","region_id":%d,"from_store_id":%d,"to_store_id":%d}`,
		r.ID, r.Leader, outsider)

	key := keycodec.Encode([]byte("a"))
	isSplit := func() bool {
		now := all()
		return string(now[0].End) == string(key) && string(now[1].Start) == string(key)
	}
	add(isSplit, `{"name":"split-region","region_id":%d,"policy":"usekey","keys":["%X"]}`,
		r.ID, key)

	halves := all()
	add(func() bool { return string(first().End) == string(r.End) },
		`{"name":"merge-region","source_region_id":%d,"target_region_id":%d}`,
		halves[0].ID, halves[1].ID)

	s.pdExpect("DELETE operators/999999", "", http.StatusNotFound, "999999")
}

func testPDReplicaCount(s secured) {
	replicas := func() int { return read[[]admin.Rule](s, "/api/rules")[0].Replicas }
	s.pdChange("POST config", `{"max-replicas":4}`, func() bool { return replicas() == 4 })
	s.pdExpect("POST config", `{"max-replicas":3}`, http.StatusConflict, "meridian rule set")
	if n := replicas(); n != 4 {
		s.Errorf("the count was lowered to %d without a confirmation", n)
	}
}

func testPDMembers(s secured) {
	group := func() health.Status { return read[health.Status](s, "/api/group") }
	before := group().Term
	s.pdChange("POST leader/resign", "", func() bool { return group().Term > before })
	labtest.Await(s, func() error {
		successor := cluster.Except(s.Members, labtest.Leader(s.T, s.Cluster))[0].Name
		code, answer := s.pdSend("POST leader/transfer/"+successor, "")
		if code != http.StatusOK || group().Leader != successor {
			return fmt.Errorf("%s does not lead: %d %s", successor, code, answer)
		}
		return nil
	})

	s.pdExpect("DELETE members/id/1", "", http.StatusNotFound, "no member has the ID 1")
	// The requests go to s.follower, so that one must stay.
	leaving := cluster.Except(s.Members, s.follower)[0].Name
	s.pdChange("DELETE members/name/"+leaving, "", func() bool {
		now := group()
		if now.Leader == leaving {
			s.pdSend("POST leader/resign", "")
		}
		_, listed := now.Member(leaving)
		return !listed
	})
}

// The store here is played by the test, as TiKV would register and report.
func TestAHeartbeatIsToldTheClusterVersion(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{})
	ctx := labtest.Context(t)
	conn, err := c.Dialer().GRPC(c.Members[0].Addr, labtest.RepeatThroughElections)
	labtest.Must(t, err)
	defer conn.Close()
	pd := pdpb.NewPDClient(conn)
	expect(t, "the cluster version", "8.5.1", func() (any, error) {
		members, err := pd.GetMembers(ctx, new(pdpb.GetMembersRequest))
		if err != nil {
			return nil, err
		}
		header := &pdpb.RequestHeader{ClusterId: members.Header.ClusterId}
		// A second attempt is told in its header that the cluster is bootstrapped already.
		_, err = pd.Bootstrap(ctx, &pdpb.BootstrapRequest{
			Header: header,
			Store:  &metapb.Store{Id: 1, Address: "tikv.invalid:20160", Version: "v8.5.1"},
			Region: &metapb.Region{
				Id:          2,
				RegionEpoch: &metapb.RegionEpoch{Version: 1, ConfVer: 1},
				Peers:       []*metapb.Peer{{Id: 3, StoreId: 1}},
			},
		})
		if err != nil {
			return nil, err
		}
		answer, err := pd.StoreHeartbeat(ctx,
			&pdpb.StoreHeartbeatRequest{Header: header, Stats: &pdpb.StoreStats{StoreId: 1}})
		return answer.GetClusterVersion(), err
	})
}
