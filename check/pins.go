package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"google.golang.org/grpc"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/routecheck"
)

// The scenarios in this file hold pinned routes to docs/storage-node.md. One replica's word that a
// route is pinned must be as good as a lookup, also if that replica has missed a change.

// keptRoutes is how many of the latest routes are asked about, whether they are current or not.
const keptRoutes = 6 * registers

// watchPins keeps asking every storage node for pins, and so keeps all their leases running.
func watchPins(l *lab) {
	var mu sync.Mutex
	var known []foundRoute
	all := []int{0, 1, 2, 3, 4, 5, 6, 7}
	for _, m := range l.members {
		session := l.callsAt(m)
		l.every(100*time.Millisecond, func() {
			calls := session()
			if calls == nil {
				return
			}
			ctx, cancel := context.WithTimeout(l.load, requestTimeout)
			defer cancel()
			sent := l.now()
			answer, _ := calls.LookUp(ctx, lookupOf(all))
			mu.Lock()
			defer mu.Unlock()
			for _, r := range parseRoutes(answer, all) {
				l.addRoute("lookups@"+m.name, sent, r)
				known = slices.DeleteFunc(known, func(old foundRoute) bool {
					return old.prefix == r.prefix && old.Range == r.Range && old.Epoch == r.Epoch
				})
				known = append(known[max(0, len(known)-keptRoutes):], r)
			}
		})
	}
	for _, m := range l.stores {
		l.every(100*time.Millisecond, func() {
			mu.Lock()
			routes := slices.Clone(known)
			mu.Unlock()
			l.askForPins(m.addr(), routes)
		})
	}
	l.awaitPin(l.stores...)
}

// askForPins asks a node about those of the routes that name it, as a gateway would.
func (l *lab) askForPins(addr string, routes []foundRoute) {
	question := routecheck.Question{Cluster: l.direct.oracle.Cluster(), WantsPins: true}
	var asked []foundRoute
	for _, r := range slices.Backward(routes) {
		i := slices.IndexFunc(r.Replicas, func(r client.Replica) bool { return r.Addr == addr })
		if i < 0 || (question.Node != 0 && question.Node != r.Replicas[i].Node) {
			continue
		}
		question.Node = r.Replicas[i].Node
		question.Claims = append(question.Claims, routecheck.Claim{Range: r.Range,
			Version: r.Epoch.Version, ConfVer: r.Epoch.ConfVer, Replicas: uint64(len(r.Replicas))})
		asked = append(asked, r)
	}
	ctx, cancel := context.WithTimeout(l.load, requestTimeout)
	defer cancel()
	sent := l.now()
	ts, err := l.direct.oracle.Timestamp(ctx)
	if err != nil || len(asked) == 0 {
		return
	}
	question.Timestamp = uint64(ts)
	reply := new(kvrpcpb.KvPair)
	request := &kvrpcpb.KvPair{Value: question.Encode()}
	_ = l.direct.conn(addr).Invoke(ctx, routecheck.Method, request, reply)
	for i, bits := range reply.Value {
		if bits&routecheck.Pinned != 0 {
			l.add(op{Kind: kindPin, Via: addr, Key: registerKey(asked[i].prefix),
				Route: asked[i].Route, Sent: sent, OK: true})
		}
	}
}

// awaitPin waits until one of the nodes says that a route is pinned.
func (l *lab) awaitPin(nodes ...*machine) {
	since := l.now()
	l.await("a pin", func() string {
		isPin := func(o op) bool {
			return o.Kind == kindPin && o.Sent > since && hasAddr(nodes, o.Via)
		}
		if !slices.ContainsFunc(l.snapshot().Ops, isPin) {
			return fmt.Sprint("there is none on ", nodes)
		}
		return ""
	})
}

// judgePins refuses a pin if an earlier lookup had shown a route that voids it.
func judgePins(r *record, fail failFunc) {
	pins := byKey(r.answered(kindPin))
	for key, lookups := range byKey(r.answered(kindRoute)) {
		earliest := map[string]op{}
		for _, o := range slices.Backward(lookups) {
			if o.Route != nil {
				earliest[epochOf(o.Route)] = o
			}
		}
		for _, lookup := range earliest {
			for _, pin := range pins[key] {
				if lookup.Got < pin.Sent && voids(lookup.Route, pin) {
					fail(pin.Got, "%s had %+v pinned %v after a lookup gave %+v",
						pin.Via, *pin.Route, pin.Sent-lookup.Got, *lookup.Route)
				}
			}
		}
	}
}

// voids reports whether a route is later than a pinned one, and has other keys, or has lost a node
// other than the pin's holder.
func voids(later *client.Route, pin op) bool {
	if later.Epoch.Version != pin.Route.Epoch.Version {
		return later.Epoch.Version > pin.Route.Epoch.Version
	}
	hasLeft := func(old client.Replica) bool {
		isSame := func(r client.Replica) bool { return r.Node == old.Node }
		return old.Addr != pin.Via && !slices.ContainsFunc(later.Replicas, isSame)
	}
	return later.Epoch.ConfVer > pin.Route.Epoch.ConfVer &&
		slices.ContainsFunc(pin.Route.Replicas, hasLeft)
}

// changeBehindHolder splits ranges without one of their replicas. That one still reaches the
// coordinator and most of its notaries, so it goes on holding pins. Each split meets another fault.
func changeBehindHolder(l *lab) {
	home := l.shuffled(l.stores)[:3]
	l.gather(func(int) []*machine { return home })
	holder := home[0]
	failLeader := func(f silence) func(*machine) {
		return func(leader *machine) {
			f.begin(leader)
			time.Sleep(3 * second)
			f.end(leader)
		}
	}
	for i, fail := range []func(leader *machine){
		func(*machine) {},
		func(*machine) { l.cut(home[:1], l.frontends()) },
		func(*machine) { l.operate(10*second, "member handover") },
		failLeader(frozen), failLeader(dead), failLeader(cutOff),
		func(*machine) { l.operate(10*second, "range purge --yes --all") },
	} {
		leader := l.leaderFirst()[0]
		l.operate(5*second, "range transfer --key k%d/ --to %d", i, l.nodeID(home[1]))
		l.cut(home[:1], home[1:])
		l.awaitPin(holder)
		l.operate(10*second, "range split --no-wait --key k%d/s%d", i, l.round)
		time.Sleep(l.between(0, second/2))
		fail(leader)
		l.hold(4*second, "a range has split without the holder of a pin")
		l.heal()
		l.settle()
	}
	l.insist("resume")
}

// serveBesideSilentNodes requires that both kinds of client go on beside each kind of silence.
func serveBesideSilentNodes(l *lab) {
	for _, f := range silences {
		m := l.busiestStore()
		l.leadFrom(l.nodeID(m))
		f.begin(m)
		l.holdServing(12*second, "a storage node "+f.name)
		l.operate(10*second, "member handover")
		l.holdServing(8*second, "the leader has changed, and a storage node "+f.name)
		f.end(m)
		l.settleStores()
	}
}

// holdServing is hold for a fault that must stop no range for long.
func (l *lab) holdServing(d time.Duration, why string) {
	from := l.now()
	l.hold(d, why, keysServed, mustServe)
	l.expectServed([]string{"txn"}, from, l.now(), why)
}

// formerNode is a falseNode that answers along the route which it is asked, and agrees to any.
type formerNode struct{ falseNode }

func (f *formerNode) KvBatchGet(
	ctx context.Context, r *kvrpcpb.BatchGetRequest,
) (*kvrpcpb.BatchGetResponse, error) {
	_, err := f.falseNode.KvBatchGet(ctx, r)
	return &kvrpcpb.BatchGetResponse{Pairs: []*kvrpcpb.KvPair{{Key: r.Keys[0], Value: forged}}}, err
}

func agreeToAll(_ any, stream grpc.ServerStream) error {
	request := new(kvrpcpb.KvPair)
	method, _ := grpc.MethodFromServerStream(stream)
	if method != routecheck.Method || stream.RecvMsg(request) != nil {
		return errNoLie
	}
	question, _ := routecheck.DecodeQuestion(request.Value)
	bits := []byte{routecheck.Agreed | routecheck.Pinned}
	return stream.SendMsg(&kvrpcpb.KvPair{Value: slices.Repeat(bits, len(question.Claims))})
}

// lieAfterMove moves a range off its leader while a client is idle. A thief then takes that node's
// place. If hasLaggard is set, one of the other replicas has missed the move.
//
// The client must not find the next leader before it has reached the thief. If pausesHonest is set,
// the other replicas are paused until then. Otherwise only its reads of them are held back, so that
// it hears them refuse its route.
func lieAfterMove(hasLaggard, pausesHonest bool) func(*lab) {
	return func(l *lab) {
		stores := l.shuffled(l.stores)
		robbed := stores[0]
		var nodes []uint64
		each(stores[:4], func(m *machine) { nodes = append(nodes, l.nodeID(m)) })
		router := l.newRouter()
		defer router.Close()
		l.insist("pause")
		l.awaitMoves(func() string { return l.moveTowards(l.replicasOf(router, 0), nodes[:3]) })
		l.await("leading from "+robbed.name, func() string {
			if now := l.replicasOf(router, 0); len(now) > 0 && now[0].replica.Node == nodes[0] {
				return ""
			}
			l.operate(20*second, "range transfer --key %s --to %d", thiefsKey, nodes[0])
			return "another node leads"
		})
		var holdsReads atomic.Bool
		c := l.newTappedDB(func(call nodeCall) error {
			for holdsReads.Load() && call.addr != robbed.addr() && call.ctx.Err() == nil {
				time.Sleep(10 * time.Millisecond)
			}
			return call.send()
		})
		defer c.Close()
		snapshot := c.Snapshot(client.Timestamp(l.timestamp(c)))
		l.retry("reading honestly", func() error {
			_, err := snapshot.BatchGet(l.load, [][]byte{thiefsKey})
			return err
		})
		route, err := router.Locate(l.load, position(string(thiefsKey)))
		must(err)
		if hasLaggard {
			l.every(second/10, func() { l.askForPins(stores[1].addr(), []foundRoute{{0, route}}) })
			l.awaitPin(stores[1])
			l.cut(stores[1:2], []*machine{robbed, stores[2], stores[3]})
		}
		l.awaitMoves(func() string { return l.moveTowards(l.replicasOf(router, 0), nodes[1:]) })
		robbed.kill()

		thief := new(formerNode)
		own, err := l.tlsConfig(robbed.name).GetClientCertificate(nil)
		must(err)
		server := grpc.NewServer(grpc.UnknownServiceHandler(agreeToAll))
		tikvpb.RegisterTikvServer(server, thief)
		config := &tls.Config{Certificates: []tls.Certificate{*own}}
		go server.Serve(tls.NewListener(robbed.listen(), config))
		l.fault("a thief answers for a range that has left its node")
		honest := stores[1:4]
		if hasLaggard {
			honest = honest[1:]
		}
		if !pausesHonest {
			honest = nil
			holdsReads.Store(true)
		}
		each(honest, (*machine).pause)
		go func() {
			for end := l.now() + 15*second; thief.lies.Load() == 0 && l.now() < end; {
				time.Sleep(second / 10)
			}
			time.Sleep(second)
			each(honest, (*machine).resume)
			holdsReads.Store(false)
		}()
		l.hold(2*second, "the client finds its connection closed, and so will dial the thief")
		l.retry("reading beside the thief", func() error {
			sent := l.now()
			value, err := snapshot.Get(l.load, thiefsKey)
			l.compare(kindTheft, sent, "a key that has left the thief's node", string(value), "")
			return err
		})
		server.Stop()
		l.heal()
		if thief.lies.Load() == 0 {
			panic(abandoned{"harness", "the thief was not asked"})
		}
		robbed.start()
		l.insist("resume")
		l.settleStores()
	}
}
