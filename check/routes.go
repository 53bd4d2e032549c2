package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/fastlane"
)

// The clients in this file get routes by Lookup frames, which followers and relays merge. Each
// route enters the record beside those of PD's protocol, so the same judges compare them all.

// foundRoute is a route that some client was given for the register of a prefix.
type foundRoute struct {
	prefix int
	*client.Route
}

// addRoute records a route that must be current as of sent.
func (l *lab) addRoute(via string, sent time.Duration, r foundRoute) {
	key := registerKey(r.prefix)
	holdsKey := bytes.Compare(r.Start, position(key)) <= 0 &&
		client.Span{End: r.End}.EndsAfter(position(key))
	if !holdsKey {
		l.observe("P3/overlap", "%s gave a route for other keys than %s: %+v", via, key, *r.Route)
	}
	l.add(op{Kind: kindReplicas, Via: via, Key: fmt.Sprint(r.Range), Value: r.Epoch.ConfVer,
		Sent: sent, OK: true})
	l.add(op{Kind: kindRoute, Via: via, Key: key, Value: r.Epoch.Version, Route: r.Route,
		Sent: sent, OK: true})
}

// epochOf names one state of one range.
func epochOf(r *client.Route) string { return fmt.Sprint(r.Range, r.Epoch) }

// judgeForgeries requires that all routes with one epoch have the same keys and replicas.
func judgeForgeries(r *record, fail failFunc) {
	content := func(route *client.Route) string {
		var replicas []string
		for _, replica := range route.Replicas {
			replicas = append(replicas, fmt.Sprint(replica.ID, " on ", replica.Node))
		}
		slices.Sort(replicas)
		return fmt.Sprintf("%q to %q, %v", route.Start, route.End, replicas)
	}
	first := map[string]string{}
	for _, o := range r.Ops {
		if o.Route == nil {
			continue
		}
		epoch := epochOf(o.Route)
		saw := content(o.Route)
		if first[epoch] == "" {
			first[epoch] = saw
		}
		if saw != first[epoch] {
			fail(o.Got, "%s gave the range %s as %s, and not %s", o.Via, epoch, saw, first[epoch])
		}
	}
}

// callsAt keeps a gateway's session with one server. Its result returns nil while there is none.
func (l *lab) callsAt(m *machine) func() *fastlane.Calls {
	dial := new(net.Dialer).DialContext
	if l.tls {
		dial = (&tls.Dialer{Config: l.tlsConfig("gateway")}).DialContext
	}
	caller := &fastlane.Caller{
		Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			return dial(ctx, "tcp", addr)
		},
		MakesCalls:   true,
		MaxBackoff:   second / 4,
		CheckCluster: func(uint64) error { return nil },
		Changed:      func(*fastlane.Link, error) {},
		Receive:      func(*fastlane.Link, fastlane.Frame) {},
	}
	link := caller.Link(l.load, m.addr())
	return func() *fastlane.Calls {
		if session := link.Session(); session != nil {
			return session.Calls
		}
		return nil
	}
}

func lookupOf(prefixes []int) (body []byte) {
	for _, prefix := range prefixes {
		body = fastlane.AppendKey(body, position(registerKey(prefix)))
	}
	return body
}

// parseRoutes reads the answer to lookupOf(prefixes).
func parseRoutes(answer []byte, prefixes []int) (routes []foundRoute) {
	in := fastlane.RouteReader{Rest: answer}
	for _, prefix := range prefixes {
		r := &client.Route{Range: in.Number()}
		if r.Range == fastlane.NoRoute {
			continue
		}
		r.Epoch.Version = in.Number()
		r.Epoch.ConfVer = in.Number()
		r.Start = in.Bytes()
		r.End = in.Bytes()
		for range in.Number() {
			replica := client.Replica{ID: in.Number(), Node: in.Number(), Addr: string(in.Bytes())}
			r.Replicas = append(r.Replicas, replica)
		}
		routes = append(routes, foundRoute{prefix, r})
	}
	return routes
}

// lookUpAt keeps asking one server for a few keys in a random order, so that a mistake in dividing
// a merged answer shows. At the relay it shows a ticket of any member, whether that leads or not.
func (l *lab) lookUpAt(m *machine) {
	via := "lookups@" + m.name
	session := l.callsAt(m)
	var taggers []func() *fastlane.Calls
	if m == l.relay {
		each(l.members, func(m *machine) { taggers = append(taggers, l.callsAt(m)) })
	}
	ask := func(send func(context.Context, *fastlane.Calls, []byte) ([]byte, error)) {
		calls := session()
		if calls == nil {
			return
		}
		ctx, cancel := context.WithTimeout(l.load, requestTimeout)
		defer cancel()
		prefixes := rand.Perm(registers)[:1+rand.N(3)]
		// All callers send at the same moments, or there would seldom be anything to merge.
		time.Sleep(lookupBeat - l.now()%lookupBeat)
		sent := l.now()
		answer, err := send(ctx, calls, lookupOf(prefixes))
		routes := parseRoutes(answer, prefixes)
		for _, r := range routes {
			l.addRoute(via, sent, r)
		}
		l.add(op{Kind: kindLookup, Via: via, Sent: sent, OK: err == nil && len(routes) > 0})
	}
	for i := range len(l.members) {
		l.every(lookupBeat/2, func() {
			ask(func(ctx context.Context, calls *fastlane.Calls, keys []byte) ([]byte, error) {
				if taggers == nil {
					return calls.LookUp(ctx, keys)
				}
				if tagger := taggers[i](); tagger != nil {
					return tagger.LookUpThrough(ctx, calls, keys)
				}
				return nil, errReset
			})
		})
	}
}

const lookupBeat = 100 * time.Millisecond

func (l *lab) frontends() []*machine { return append(slices.Clone(l.members), l.relay) }

// watchRoutes starts every kind of client that gets routes, and waits until each has been served.
func watchRoutes(l *lab) {
	each(l.frontends(), l.lookUpAt)
	each(l.frontends(), l.followAt)
	l.useFedRouter()
	awaitRoutes(l)
}

// awaitRoutes waits until each server has given new routes, both by a lookup and by the feed.
func awaitRoutes(l *lab) {
	since := l.now()
	l.await("routes from every server", func() string {
		needed := []string{fedRouter}
		for _, m := range l.frontends() {
			needed = append(needed, "lookups@"+m.name, "feed@"+m.name)
		}
		for _, o := range l.snapshot().Ops {
			if o.OK && o.Sent >= since && o.Kind != kindCached {
				needed = slices.DeleteFunc(needed, func(via string) bool { return via == o.Via })
			}
		}
		if len(needed) > 0 {
			return fmt.Sprint("nothing succeeds for ", needed)
		}
		return ""
	})
}

// lookUpThroughFailovers requires the other servers to give routes while the leader is away.
func lookUpThroughFailovers(l *lab) {
	for _, f := range silences {
		leader := l.leaderFirst()[0]
		f.begin(leader)
		from := l.now()
		why := "the leader " + f.name
		l.hold(feedLag+2*second, why, fed, keysServed)
		for _, m := range without(l.frontends(), leader) {
			via := "lookups@" + m.name
			l.addWindow(window{Fact: viaServed, Via: via, Why: why, From: from, To: l.now()})
		}
		f.end(leader)
		l.settle()
	}
}

// silence is one way for a machine to stop answering, with its disk unharmed.
type silence struct {
	name       string
	begin, end func(*machine)
}

var (
	frozen   = silence{"is frozen", (*machine).pause, (*machine).resume}
	dead     = silence{"is dead", (*machine).kill, (*machine).start}
	cutOff   = silence{"is cut off", (*machine).unplug, (*machine).plugIn}
	silences = []silence{frozen, dead, cutOff}
)

// floodWithLookups keeps as many of the largest Lookups open as 50 sessions with each member may.
func floodWithLookups(l *lab) {
	keys := lookupOf(slices.Repeat(rand.Perm(registers), 6))
	var before, after overview
	l.query(&before, "status")
	flood, stop := context.WithCancel(l.load)
	defer stop()
	l.fault("a storm of lookups")
	for _, m := range slices.Repeat(l.members, 50) {
		session := l.callsAt(m)
		for range fastlane.MaxOpenLookups {
			go l.keepLookingUp(flood, session, keys)
		}
	}
	l.hold(20*second, "a storm of lookups", mustServe, keysServed)
	l.addWindow(window{Fact: viaServed, Via: "gateway", Why: "a storm of lookups",
		From: l.now() - 20*second, To: l.now()})
	stop()
	l.settle()
	l.query(&after, "status")
	l.note("%d Lookups of 48 keys were answered", l.floodAnswers.Load())
	if l.floodAnswers.Load() == 0 {
		panic(abandoned{"harness", "no lookup of the storm was answered"})
	}
	if after.Term != before.Term {
		l.observe("timing/leader", "lookups took the term from %d to %d", before.Term, after.Term)
	}
}

func (l *lab) keepLookingUp(ctx context.Context, session func() *fastlane.Calls, keys []byte) {
	for ctx.Err() == nil {
		if calls := session(); calls != nil {
			if _, err := calls.LookUp(ctx, keys); err == nil {
				l.floodAnswers.Add(1)
				continue
			}
		}
		time.Sleep(20 * time.Millisecond)
	}
}
