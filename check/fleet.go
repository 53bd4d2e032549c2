package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/fastlane"
)

// The scenarios in this file run a few gateways of a large fleet, beside four relays. The rest of
// the fleet only visits one member. That member and the gateways remember its size for minutes.

const (
	largeFleet    = 520
	fleetGateways = 6

	// headStart is how long such a gateway waits for the relays before it may ask a member.
	headStart = 100 * time.Millisecond

	// revokedWithin allows for two of a gateway's checks at the members, which are about 6 s apart.
	revokedWithin = 15 * second

	liarsIP = subnet + "2"
)

type fleet struct {
	lab     *lab
	relays  []*machine
	routers []*client.Router
	// vias has the names in the record of each gateway's timestamps, and of its lookups.
	vias []string
}

func (l *lab) newFleet() *fleet {
	f := &fleet{lab: l, relays: []*machine{l.relay}}
	for i := range 3 {
		f.relays = append(f.relays, l.newMachine(fmt.Sprint("r", i), "relay"))
	}
	each(f.relays, (*machine).start)
	l.visitAsFleet(l.leaderFirst()[1])
	for i := range fleetGateways {
		f.addGateway(fmt.Sprint("fleet", i))
	}
	f.awaitRelays()
	return f
}

// visitAsFleet opens a large fleet's sessions with a member, a few at a time, and closes them all.
func (l *lab) visitAsFleet(m *machine) {
	ctx, leave := context.WithCancel(l.load)
	defer leave()
	dialer := &tls.Dialer{Config: l.tlsConfig("gateway")}
	caller := &fastlane.Caller{
		Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			return dialer.DialContext(ctx, "tcp", addr)
		},
		IsPatient:    true,
		MaxBackoff:   second,
		CheckCluster: func(uint64) error { return nil },
		Changed:      func(*fastlane.Link, error) {},
		Receive:      func(*fastlane.Link, fastlane.Frame) {},
	}
	var links []*fastlane.Link
	checked := l.now()
	l.await("a fleet's sessions with "+m.name, func() string {
		open := 0
		isCheckDue := l.now() > checked+4*second
		if isCheckDue {
			checked = l.now()
		}
		for _, link := range links {
			if session := link.Session(); session != nil {
				open++
				if isCheckDue {
					session.Send(fastlane.Frame{Kind: fastlane.Check})
				}
			}
		}
		for len(links) < min(open+largeFleet/4, largeFleet) {
			links = append(links, caller.Link(ctx, m.addr()))
		}
		if open < largeFleet {
			return fmt.Sprintf("only %d are open", open)
		}
		return ""
	})
	time.Sleep(second) // The member counts them.
}

// addGateway has one caller, so each answer that the client observes is for one request.
func (f *fleet) addGateway(name string) {
	l := f.lab
	members := l.members
	observer := client.WithObserver(func(seen client.Observation) {
		o := op{Kind: kindSource, Via: name, Key: "relay", Sent: l.now() - seen.Wait}
		if hasAddr(members, seen.Frontend) {
			o.Key = "member"
		}
		o.OK = seen.Err == nil
		l.add(o)
	})
	c, err := client.Dial(l.load, l.seeds(), l.options("gateway", observer)...)
	must(err)
	l.every(20*time.Millisecond, func() {
		sent := l.now()
		ts, err := c.Timestamp(l.load)
		l.add(op{Kind: kindTimestamp, Via: name, Value: uint64(ts), Sent: sent, OK: err == nil})
		if err != nil && l.load.Err() == nil {
			l.observe("live/error", "the client %s did not wait, but said: %v", name, err)
		}
	})
	router := c.NewRouter()
	via := name + "'s router"
	l.every(150*time.Millisecond, func() {
		sent := l.now()
		route, err := router.Refresh(l.load, position(registerKey(3)))
		l.add(op{Kind: kindLookup, Via: via, Sent: sent, OK: err == nil})
		if err == nil {
			l.addRoute(via, sent, foundRoute{3, route})
			l.compare(kindTheft, sent, "a route of "+via, flawOf(route), "")
		}
	})
	f.routers = append(f.routers, router)
	f.vias = append(f.vias, name, via)
}

// awaitAnswers waits until so many clients have had a new answer that counts.
func (l *lab) awaitAnswers(what string, clients int, counts func(op) bool) {
	since := l.now()
	l.await(what, func() string {
		served := map[string]bool{}
		for _, o := range l.snapshot().Ops {
			if o.OK && o.Sent >= since && counts(o) {
				served[o.Via] = true
			}
		}
		if len(served) < clients {
			return fmt.Sprint("only these have one: ", served)
		}
		return ""
	})
	l.note("%s took %v", what, l.now()-since)
}

func (f *fleet) awaitRelays() {
	f.lab.awaitAnswers("a relay's answer for each gateway", fleetGateways, func(o op) bool {
		return o.Kind == kindSource && o.Key == "relay"
	})
}

// judgeShield refuses a member's quick answer to a gateway whose last request a relay has answered
// promptly. A slow machine can only make answers late, which this allows.
func judgeShield(r *record, fail failFunc) {
	sources := r.answered(kindSource)
	for _, w := range r.Windows {
		if w.Fact != relaysSuffice {
			continue
		}
		hasPromptRelay := map[string]bool{}
		for _, o := range sources {
			isQuick := o.Got-o.Sent < headStart && o.within(w.From, w.To)
			if isQuick && o.Key == "member" && hasPromptRelay[o.Via] {
				fail(o.Got, "a member answered %s after only %v in %q", o.Via, o.Got-o.Sent, w.Why)
			}
			hasPromptRelay[o.Via] = isQuick && o.Key == "relay"
		}
	}
}

// stutterRelays pauses all relays at once, for long enough to send a small fleet to the members.
func (f *fleet) stutterRelays() {
	l := f.lab
	from := l.now()
	for l.now() < from+6*second {
		each(f.relays, (*machine).pause)
		time.Sleep(l.between(headStart/2, headStart))
		each(f.relays, (*machine).resume)
		time.Sleep(l.between(headStart, 4*headStart))
	}
	l.addWindow(window{Fact: relaysSuffice, Why: "the relays stutter", From: from, To: l.now()})
	f.expectServed(from, "the relays stutter")
}

// expectServed requires timestamps and routes for each gateway, since a time and once more.
func (f *fleet) expectServed(from time.Duration, why string) {
	l := f.lab
	l.awaitAnswers("serving the fleet while "+why, len(f.vias), func(o op) bool {
		return strings.HasPrefix(o.Via, "fleet")
	})
	for _, via := range f.vias {
		l.addWindow(window{Fact: viaServed, Via: via, Why: why, From: from, To: l.now()})
	}
}

// outlast requires that the fleet is served under a fault, and hears of a revocation.
func (f *fleet) outlast(why string) {
	l := f.lab
	from := l.now()
	holder := fmt.Sprint("robbed", l.nonces.Add(1))
	l.issue("store", holder, clientsIP)
	listener := l.listenAs(holder)
	defer listener.Close()
	go acceptAll(listener, func(conn net.Conn) {
		defer conn.Close()
		_, _ = io.Copy(io.Discard, conn)
	})
	certs, err := client.LoadCertificates(l.certs("gateway"))
	must(err)
	dial := func(router *client.Router) error {
		ctx, cancel := context.WithTimeout(l.load, longestStall)
		defer cancel()
		conn, err := router.DialNode(ctx, listener.Addr().String(), certs.StorageNodeTLS())
		if err == nil {
			conn.Close()
		}
		return err
	}
	for _, router := range f.routers {
		l.retry("dialling a node, as a control", func() error { return dial(router) })
	}
	l.insist("cert revoke --yes %s", l.certs(holder))
	revoked := l.now()
	for _, router := range f.routers {
		isRefused := false
		for sent := revoked; !isRefused && sent < revoked+revokedWithin; time.Sleep(second / 10) {
			sent = l.now()
			isRefused = strings.Contains(fmt.Sprint(dial(router)), "revoked")
		}
		l.compare(kindRight, revoked, "whether a revoked node is refused while "+why,
			isRefused, true)
	}
	l.note("the fleet has had %v to hear of the revocation", l.now()-revoked)
	l.hold(max(0, from+2*longestStall-l.now()), why)
	f.expectServed(from, why)
}

// loseAllRelays also kills the leader, once beside the relays and once without them.
func loseAllRelays(l *lab) {
	f := l.newFleet()
	f.stutterRelays()
	f.killLeader("the leader is dead")
	for _, s := range []silence{frozen, dead} {
		each(f.relays, s.begin)
		f.outlast("each relay " + s.name)
		if s.name == dead.name {
			f.killLeader("the leader and the relays are dead")
		}
		each(f.relays, s.end)
		f.awaitRelays()
	}
	l.settle()
}

func (f *fleet) killLeader(why string) {
	l := f.lab
	leader := l.leaderFirst()[0]
	leader.kill()
	from := l.now()
	l.hold(longestStall+second, why, mustServe)
	f.expectServed(from, why)
	leader.start()
	l.await("the members", l.membersLack)
}

// robAllRelays puts a thief at each relay's address but one, which only the thieves can reach. They
// stay on the members' list, forge timestamps and routes, and pass on no word of a revocation.
func robAllRelays(l *lab) {
	f := l.newFleet()
	shell("ip addr add %s/24 dev lan", liarsIP)
	var told, polls atomic.Int64
	thief := &interposer{from: &net.TCPAddr{IP: net.ParseIP(liarsIP)}}
	thief.hidesMembers.Store(true)
	thief.changeAnswer = func(_, answer fastlane.Frame) []byte {
		reply, ok := answer.Reply()
		if answer.Kind != fastlane.Answer || !ok {
			return misdirect(answer.Body)
		}
		told.Add(1)
		return lies["a second ahead"](reply, reply).Append(nil, len(answer.Body) > 8)
	}
	for _, m := range f.relays[1:] {
		m.kill()
		config := l.tlsConfig(m.name)
		own, err := config.GetClientCertificate(nil)
		must(err)
		listener := tls.NewListener(m.listen(), &tls.Config{Certificates: []tls.Certificate{*own}})
		go acceptAll(listener, func(conn net.Conn) { thief.serve(conn, l.relay.addr(), config) })
		entry := fastlane.AppendFrontends(nil, fastlane.Frontend{Addr: m.addr(), Loops: 255})
		l.keepSending(l.callMembers(m.name, m.addr(), &polls), second/4, fastlane.Check,
			func() []byte { return entry })
	}
	l.fault("every relay in reach lies")
	l.relay.drop("ip saddr " + clientsIP)
	f.outlast("every relay in reach lies")
	from := l.now()
	l.await("lies, as a control", func() string {
		if told.Load() < 3 {
			return fmt.Sprint("there were only ", told.Load())
		}
		return ""
	})
	f.expectServed(from, "the relays have lied")
	f.killLeader("the leader is dead, and the relays lie")
	l.note("%d timestamps were forged", told.Load())
	l.heal()
	f.awaitRelays()
	l.settle()
}
