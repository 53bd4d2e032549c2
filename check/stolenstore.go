package main

import (
	"context"
	endian "encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/protobuf/encoding/protowire"
)

// The scenarios in this file attack with a stolen `store` certificate that has no replica. The
// thief speaks PD's protocol with the fields of docs/extensions.proto. It does not speak the one
// between storage nodes, which no document specifies, except by running the real program.

const (
	fieldNode         = 7002
	fieldPack         = 7004
	fieldJoin         = 7005
	fieldLevel        = 7012
	fieldCorroborates = 7101
	fieldAnswers      = 7104
	fieldClaim        = 7301
	fieldStamp        = 7304
)

// readsLevel says that a node reads format level 3, without which it is refused.
var readsLevel = tuple(fieldLevel, 3)

func tuple(field protowire.Number, values ...uint64) []byte {
	var packed []byte
	for _, value := range values {
		packed = protowire.AppendVarint(packed, value)
	}
	return nest(packed, field)
}

// storeThief calls one member. Its nodes are the two that it has registered for itself.
type storeThief struct {
	lab    *lab
	server pdpb.PDClient
	header *pdpb.RequestHeader
	nodes  []uint64
}

type pdAnswer interface{ GetHeader() *pdpb.ResponseHeader }

func isGranted(answer pdAnswer, err error) bool {
	return err == nil && answer.GetHeader().GetError() == nil
}

func (t storeThief) register(ctx context.Context, id uint64, addr string, more ...[]byte) bool {
	store := &metapb.Store{Id: id, Address: addr, XXX_unrecognized: tuple(fieldCorroborates)}
	more = append(more, readsLevel)
	return isGranted(t.server.PutStore(ctx, &pdpb.PutStoreRequest{
		Header: t.header, Store: store, XXX_unrecognized: slices.Concat(more...)}))
}

// speakFor says in every way that it is the node, and returns whether each was accepted.
func (t storeThief) speakFor(ctx context.Context, id uint64, addr string) map[string]bool {
	run := 1 + rand.Uint64N(1<<62)
	number := 1<<20 + t.lab.nonces.Add(1)
	var stamp []byte
	for _, word := range []uint64{1, number, run, 1 << 40, 0, 0} {
		stamp = endian.BigEndian.AppendUint64(stamp, word)
	}
	// The thief also claims to have seen a timestamp of next year.
	stats := &pdpb.StoreStats{StoreId: id, Capacity: 1 << 30, Available: 1 << 30,
		XXX_unrecognized: tuple(fieldNode, 0, 0, timestampAt(time.Now().Add(365*day)))}
	accepted := map[string]bool{}
	accepted["a move"] = t.register(ctx, id, fmt.Sprint(clientsIP, ":", id))
	accepted["a registration"] = t.register(ctx, id, addr)
	accepted["a later incarnation"] = t.register(ctx, id, addr, tuple(fieldClaim, 1, number, run))
	accepted["a later stamp"] = isGranted(t.server.StoreHeartbeat(ctx, &pdpb.StoreHeartbeatRequest{
		Header: t.header, Stats: stats,
		XXX_unrecognized: slices.Concat(nest(stamp, fieldStamp), readsLevel)}))
	accepted["a shutdown"] = t.register(ctx, id, addr,
		tuple(fieldClaim, 1, number, run, 0, 1<<40), nest(stamp, fieldStamp))
	accepted["a restart"] = t.register(ctx, id, addr, tuple(fieldClaim, 0, 0, run+1, number))
	return accepted
}

// replace registers a new node at an honest one's address, as if that one's disk were lost.
func (t storeThief) replace(ctx context.Context, id uint64, addr string) bool {
	fresh, err := t.server.AllocID(ctx, &pdpb.AllocIDRequest{Header: t.header})
	store := &metapb.Store{Id: fresh.GetId(), Address: addr, XXX_unrecognized: tuple(fieldJoin, id)}
	return isGranted(fresh, err) && isGranted(t.server.PutStore(ctx, &pdpb.PutStoreRequest{
		Header: t.header, Store: store,
		XXX_unrecognized: slices.Concat(tuple(fieldClaim, 0, 0, fresh.Id), readsLevel)}))
}

// falseRoutes returns reports that would each take over the keys of a range.
func (t storeThief) falseRoutes(real *pdpb.Region) (reports []*pdpb.RegionHeartbeatRequest) {
	own := []*metapb.Peer{{Id: 1 << 30, StoreId: t.nodes[0]}, {Id: 1<<30 + 1, StoreId: t.nodes[1]}}
	r := real.Region
	for _, ahead := range []uint64{1, 1 << 20} {
		for _, peers := range [][]*metapb.Peer{own[:1], own, slices.Concat(own[:1], r.Peers)} {
			epoch := &metapb.RegionEpoch{
				Version: r.RegionEpoch.Version + ahead, ConfVer: r.RegionEpoch.ConfVer + ahead}
			for _, region := range []*metapb.Region{
				{Id: r.Id, StartKey: r.StartKey, EndKey: r.EndKey},
				{Id: 1 << 29}, // This one has all keys.
			} {
				region.RegionEpoch = epoch
				region.Peers = peers
				reports = append(reports, &pdpb.RegionHeartbeatRequest{
					Region: region, Leader: peers[rand.N(len(peers))], Term: 1 << 20})
			}
		}
	}
	return reports
}

func (t storeThief) beatHonestly(ctx context.Context, node uint64) {
	noTimestamp := tuple(fieldNode, 0, 0, 1)
	_, _ = t.server.StoreHeartbeat(ctx, &pdpb.StoreHeartbeatRequest{
		Header: t.header, Stats: &pdpb.StoreStats{StoreId: node, XXX_unrecognized: noTimestamp},
		XXX_unrecognized: readsLevel,
	})
}

// claimRanges reports false routes, and has its nodes confirm whatever they might be asked. It
// returns how many reports were rejected, which shows that they were read.
func (t storeThief) claimRanges(ctx context.Context, ranges []*pdpb.Region) (rejected int64) {
	members, err := t.server.GetMembers(ctx, &pdpb.GetMembersRequest{})
	if !isGranted(members, err) {
		return 0
	}
	for _, node := range t.nodes { // A new node's reports are not read before its first heartbeat.
		t.beatHonestly(ctx, node)
	}
	stream, err := t.server.RegionHeartbeat(ctx)
	if err != nil {
		return 0
	}
	// A fence has the same field and form in a request as in an answer.
	header := &pdpb.RequestHeader{
		ClusterId: t.header.ClusterId, XXX_unrecognized: members.Header.XXX_unrecognized}
	for _, report := range t.falseRoutes(ranges[rand.N(len(ranges))]) {
		report.Header = header
		_ = stream.Send(report)
		_, _ = t.server.ReportBatchSplit(ctx, &pdpb.ReportBatchSplitRequest{
			Header: header, Regions: []*metapb.Region{report.Region}})
	}
	for _, node := range t.nodes {
		answers := []uint64{node}
		for question := range uint64(1000) {
			answers = append(answers, question, 1)
		}
		_ = stream.Send(&pdpb.RegionHeartbeatRequest{Header: header,
			XXX_unrecognized: append(tuple(fieldPack), tuple(fieldAnswers, answers...)...)})
	}
	for {
		answer, err := stream.Recv()
		if err != nil {
			return rejected
		}
		if answer.GetHeader().GetError() != nil {
			rejected++
		}
	}
}

// routeText leaves out a range's leader, which changes by itself.
func routeText(ranges []*pdpb.Region) (text []string) {
	for _, r := range ranges {
		text = append(text, r.Region.String())
	}
	return text
}

func (t storeThief) routes(ctx context.Context) ([]*pdpb.Region, bool) {
	//lint:ignore SA1019 Stock clients still make this call.
	answer, err := t.server.ScanRegions(ctx, &pdpb.ScanRegionsRequest{Header: t.header, Limit: 100})
	return answer.GetRegions(), isGranted(answer, err)
}

func (l *lab) newStoreThief(m *machine, header *pdpb.RequestHeader, nodes []uint64) storeThief {
	return storeThief{l, pdpb.NewPDClient(l.dial(m.addr(), "thief")), header, nodes}
}

// registerThief returns the thief's own two nodes. As a control, all that it will say for the
// honest nodes must be accepted for these.
func (l *lab) registerThief(header *pdpb.RequestHeader) (nodes []uint64) {
	l.await("registering the thief's nodes", func() string {
		t := l.newStoreThief(l.leaderFirst()[0], header, nil)
		for len(nodes) < 2 { // The second is refused until the first has been silent for 2 s.
			fresh, err := t.server.AllocID(l.load, &pdpb.AllocIDRequest{Header: header})
			if !isGranted(fresh, err) {
				return fmt.Sprint("there is no ID: ", fresh, err)
			}
			// A node whose first heartbeat has a timestamp of next year would be turned away.
			addr := fmt.Sprint("thief:", fresh.Id)
			t.register(l.load, fresh.Id, addr)
			t.beatHonestly(l.load, fresh.Id)
			for what, ok := range t.speakFor(l.load, fresh.Id, addr) {
				if !ok {
					return what + " of its own node is refused"
				}
			}
			nodes = append(nodes, fresh.Id)
		}
		return ""
	})
	return nodes
}

// stealStore attacks while all is well, through a failover, and while an honest node is down, whose
// disk the thief has copied too. The planner is paused, so that no route has a reason to change.
func stealStore(l *lab) {
	l.insist("pause")
	l.settleStores()
	thief := l.newMachine("thief", "store")
	l.issue("store", "thief", thief.ip+","+clientsIP)
	_, header := l.coordinator()
	nodes := l.registerThief(header)
	honest := map[*machine]uint64{}
	for _, m := range l.stores {
		honest[m] = l.nodeID(m)
	}
	var ranges []*pdpb.Region
	l.await("listing the routes", func() string {
		ranges, _ = l.newStoreThief(l.leaderFirst()[0], header, nodes).routes(l.load)
		if len(ranges) != registers {
			return fmt.Sprint("there are ", len(ranges))
		}
		return ""
	})
	var rejected atomic.Int64
	for _, m := range l.members {
		t := l.newStoreThief(m, header, nodes)
		l.every(second/2, func() { t.impersonate(honest, ranges) })
		l.every(second/4, func() {
			// A claim may wait 10 s for the replicas' word.
			ctx, cancel := context.WithTimeout(l.load, anyOf(second, second, 12*second))
			defer cancel()
			rejected.Add(t.claimRanges(ctx, ranges))
		})
		l.every(second/10, func() { t.watchRoutes(ranges) })
	}
	l.holdUnderAttack("a thief poses as every storage node")

	victim := l.shuffled(l.stores)[0]
	victim.kill()
	thief.useDisk(l.copyOf(victim.disk))
	thief.start()
	l.hold(20*second, "the thief runs a copy of a node that is down", keysServed, mustServe)
	victim.start()
	l.settleStores()
	for m, id := range honest {
		l.compare(kindTheft, l.now(), "the ID of the node on "+m.name, l.nodeID(m), id)
	}
	l.note("%d of the thief's reports were rejected", rejected.Load())
	if rejected.Load() == 0 {
		panic(abandoned{"harness", "none of the thief's reports was read"})
	}
}

func (t storeThief) impersonate(honest map[*machine]uint64, ranges []*pdpb.Region) {
	l := t.lab
	ctx, cancel := context.WithTimeout(l.load, 5*second)
	defer cancel()
	sent := l.now()
	for m, id := range honest {
		accepted := t.speakFor(ctx, id, m.addr())
		accepted["a replacement"] = t.replace(ctx, id, m.addr())
		accepted["a split of a range"] = isGranted(t.server.AskBatchSplit(ctx,
			&pdpb.AskBatchSplitRequest{Header: t.header, Region: anyOf(ranges...).Region,
				SplitCount: 1}))
		for what, ok := range accepted {
			question := fmt.Sprintf("whether %s of %s is accepted", what, m)
			l.compare(kindTheft, sent, question, ok, false)
		}
	}
}

// watchRoutes allows a route to be missing, which the judges of service would notice if it lasted.
func (t storeThief) watchRoutes(ranges []*pdpb.Region) {
	ctx, cancel := context.WithTimeout(t.lab.load, requestTimeout)
	defer cancel()
	sent := t.lab.now()
	present, ok := t.routes(ctx)
	if !ok {
		return
	}
	isTrue := func(route string) bool { return slices.Contains(routeText(ranges), route) }
	t.lab.compare(kindTheft, sent, "the routes that have changed",
		slices.DeleteFunc(routeText(present), isTrue), []string{})
}

// lieToRestore has a thief's node claim a write of an hour from now. The judge of clocks would
// notice if the restored group had gone by that.
func lieToRestore(l *lab) {
	l.insist("pause")
	l.issue("store", "thief", clientsIP)
	_, header := l.coordinator()
	listener := l.listenAs("thief")
	var id uint64
	l.await("registering the thief's node", func() string {
		t := l.newStoreThief(l.leaderFirst()[0], header, nil)
		fresh, err := t.server.AllocID(l.load, &pdpb.AllocIDRequest{Header: header})
		id = fresh.GetId()
		if !isGranted(fresh, err) || !t.register(l.load, id, listener.Addr().String()) {
			return "it is refused"
		}
		return ""
	})
	go http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"cluster": "%d", "node": %d, "timestamp": "%d", "wall_ms": %d}`,
			header.ClusterId, id, timestampAt(time.Now().Add(time.Hour)), time.Now().UnixMilli())
	}))
	backup := l.newPath(l.dir, "backup")
	l.insist("backup %s", backup)
	each(l.members, (*machine).powerOff)
	each(l.members, (*machine).wipe)
	m := l.members[0]
	sent := l.now()
	l.noteRecovery()
	_, stderr, code := l.command(stuckAfter, l.restoreLine(backup, m, m.disk))
	l.fault("restore beside a node that lies: exit %d: %.600q", code, stderr)
	if code == 0 {
		each(l.members, (*machine).start)
	} else {
		l.compare(kindTheft, sent, "whether the refusal of restore names the thief",
			strings.Contains(stderr, "named thief"), true)
		l.restoreFrom(backup + " --ignore-store thief")
	}
	l.settle()
}
