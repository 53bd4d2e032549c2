package main

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/routefeed"
	"github.com/ledgerline/meridian/client/txn"
)

// The clients in this file follow the route feed of docs/route-feed.md.

const (
	// fedRouter is the name in the record of a Router that follows the feed.
	fedRouter = "fed router"
	// feedLag is the 10 s in which a gateway must leave a frozen server, with some slack.
	feedLag = 12 * second
	// editionsUnderWay is more than can have been made already, and not have reached a relay.
	editionsUnderWay = 5
)

// followAt polls one server, whatever becomes of it. An edition is as good as a lookup that was
// sent when the poll's timestamp was asked for.
//
// If it gets no timestamp, it asks for one edition after another. A few may be left from before,
// but editionsUnderWay of them show that a leader still makes them.
func (l *lab) followAt(m *machine) {
	via := "feed@" + m.name
	session := l.callsAt(m)
	follower := routefeed.NewFollower(l.direct.oracle.Cluster(), nil, 1<<30)
	l.every(100*time.Millisecond, func() {
		ctx, cancel := context.WithTimeout(l.load, requestTimeout)
		defer cancel()
		o := op{Kind: kindEdition, Via: via, Sent: l.now(), OK: true}
		after, err := l.direct.oracle.Timestamp(ctx)
		if err != nil {
			for range editionsUnderWay {
				o.OK = o.OK && l.poll(session(), follower, follower.Edition().Head.Date)
			}
			l.add(o)
			return
		}
		o.OK = l.poll(session(), follower, after)
		l.add(o)
		if o.OK {
			for _, r := range routesIn(follower.Edition().Table) {
				l.addRoute(via, o.Sent, r)
			}
		}
	})
}

// poll reports whether it has got a whole edition that is dated after a timestamp.
func (l *lab) poll(calls *fastlane.Calls, f *routefeed.Follower, after client.Timestamp) bool {
	if calls == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(l.load, requestTimeout)
	defer cancel()
	request := f.Poll(after)
	request.WantsSignature = false
	for ; request != nil; request = f.Fetch() {
		answer, err := calls.AskFeed(ctx, request.Encode())
		if err != nil || f.Take(request, answer) != nil {
			return false
		}
	}
	return true
}

func routesIn(table *routefeed.Table) (routes []foundRoute) {
	for prefix := range registers {
		var paged routefeed.Route
		keys, isKnown := table.At(position(registerKey(prefix)), &paged)
		if !isKnown {
			continue
		}
		r := &client.Route{Range: paged.Range, Start: keys.Start, End: keys.End}
		r.Epoch.Version = paged.Version
		r.Epoch.ConfVer = paged.ConfVer
		for _, replica := range paged.Replicas {
			r.Replicas = append(r.Replicas,
				client.Replica{ID: replica.ID, Node: replica.Node, Addr: table.Addr(replica.Node)})
		}
		routes = append(routes, foundRoute{prefix, r})
	}
	return routes
}

// useFedRouter mixes a Router's cache with its lookups, and inserts keys along fed routes.
func (l *lab) useFedRouter() {
	c, err := client.Dial(l.load, l.seeds(), l.options("gateway", client.WithRouteFeed())...)
	must(err)
	router := c.NewRouter()
	var date client.Timestamp
	l.every(100*time.Millisecond, func() {
		if latest := router.FeedStats().Date; latest > date {
			date = latest
			l.add(op{Kind: kindFed, Via: fedRouter, Value: uint64(date), Sent: l.now(), OK: true})
		}
	})
	l.every(10*time.Millisecond, func() { l.useCache(router, rand.N(registers)) })
	db := l.newDB(txn.WithClientOptions(client.WithRouteFeed()))
	l.every(100*time.Millisecond, func() { l.insertWith(db, "fed txn", rand.N(registers)) })
}

func (l *lab) useCache(router *client.Router, prefix int) {
	ctx, cancel := context.WithTimeout(l.load, requestTimeout)
	defer cancel()
	o := op{Kind: kindCached, Via: fedRouter, Key: registerKey(prefix), Sent: l.now(), OK: true}
	find := router.Locate
	if rand.N(10) == 0 {
		find = router.Refresh
	}
	route, err := find(ctx, position(o.Key))
	if err != nil {
		return
	}
	o.Route = route
	o.Value = route.Epoch.Version<<32 | route.Epoch.ConfVer
	l.add(o)
	switch rand.N(20) {
	case 0:
		router.Forget(route)
	case 1:
		router.NoteLeader(route, route.Replicas[rand.N(len(route.Replicas))].Node)
	}
}

// judgeCache allows a Router's routes to be stale, but not to go back.
func judgeCache(r *record, fail failFunc) {
	for key, ops := range byKey(r.answered(kindCached)) {
		eachAfter(ops, ops, func(highest, o op) {
			if o.Value < highest.Value {
				fail(o.Got, "the route to %s went from %+v to %+v", key, highest.Route, o.Route)
			}
		})
	}
}

func judgeFeed(r *record, fail failFunc) {
	editions := r.answered(kindFed)
	for _, w := range r.Windows {
		if w.Fact != fed {
			continue
		}
		if gap := longestGap(editions, w.From, w.To); gap > feedLag {
			fail(w.From, "a Router got no edition for %v in %q", gap, w.Why)
		}
	}
}

// silenceFeeders takes away each server that a gateway would choose for the feed.
func silenceFeeders(l *lab) {
	for _, m := range append(l.leaderFirst()[1:], l.relay) {
		f := silences[l.rand.IntN(len(silences))]
		f.begin(m)
		l.hold(feedLag+2*second, m.name+" "+f.name, fed, keysServed)
		f.end(m)
		l.settle()
	}
}
