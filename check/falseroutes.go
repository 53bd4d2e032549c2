package main

import (
	"bytes"
	"context"
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"encoding/asn1"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/statement"
)

// In the scenario of this file, the thief of a `relay` certificate forges and replays routes, both
// in the feed and in lookups. A forged route has its nodes in falseSubnet, which nobody dials.

const falseSubnet = "198.18.9."

// These are the first bytes of the feed's requests.
const (
	unsignedPoll = 1
	signedPoll   = 2
	fetch        = 3
)

// resultStart is the length of the two flags with which a whole Result begins.
const resultStart = 2

func misdirect(text []byte) []byte {
	return bytes.ReplaceAll(text, []byte(subnet), []byte(falseSubnet))
}

// feedForger changes the block of the nodes' addresses, and that block's hash in each head. It
// learns the block from the first fetch, so its first caller is told a lie that does not add up.
type feedForger struct {
	// signer is nil if a changed head keeps the leader's signature.
	signer *tls.Certificate
	// dropsSignature has it ask for, and pass on, a head without one.
	dropsSignature bool
	nodes          atomic.Pointer[[]byte]
}

func (f *feedForger) hashes() (honest, forged []byte) {
	var nodes []byte
	if known := f.nodes.Load(); known != nil {
		nodes = *known
	}
	honestSum := sha256.Sum256(nodes)
	forgedSum := sha256.Sum256(misdirect(nodes))
	return honestSum[:20], forgedSum[:20]
}

func (f *feedForger) request(request fastlane.Frame) []byte {
	honest, forged := f.hashes()
	body := bytes.ReplaceAll(request.Body, forged, honest)
	if f.dropsSignature && request.Kind == fastlane.Feed && body[0] == signedPoll {
		body[0] = unsignedPoll
	}
	return body
}

func (f *feedForger) answer(request, answer fastlane.Frame) []byte {
	in := fastlane.RouteReader{Rest: answer.Body[resultStart:]}
	if request.Body[0] == fetch {
		for block := in.Bytes(); !in.HasFailed; block = in.Bytes() {
			if bytes.Contains(block, []byte(subnet)) {
				f.nodes.Store(&block)
			}
		}
		return misdirect(answer.Body)
	}
	honest, forged := f.hashes()
	head := bytes.ReplaceAll(in.Bytes(), honest, forged)
	if signed, err := statement.Parse(head); err == nil && f.signer != nil {
		digest := sha256.Sum256(signed.Text())
		key := f.signer.PrivateKey.(crypto.Signer)
		signed.Chain = f.signer.Certificate
		signed.Signature, _ = key.Sign(rand.Reader, digest[:], crypto.SHA256)
		head, _ = asn1.Marshal(signed)
	}
	return fastlane.AppendKey(slices.Clone(answer.Body[:resultStart]), head)
}

// replay answers each request as the first that began with the same byte was answered. A fetch is
// the exception, since it must fit the head that was replayed.
func replay() func(request, answer fastlane.Frame) []byte {
	var answers sync.Map
	return func(request, answer fastlane.Frame) []byte {
		question := string(request.Body[:1])
		if request.Kind == fastlane.Feed && request.Body[0] == fetch {
			question = string(request.Body)
		}
		if answer.Body[1] == fastlane.LookupAnswered {
			answers.LoadOrStore(question, answer.Body)
		}
		if first, isKept := answers.Load(question); isKept {
			return first.([]byte)
		}
		return answer.Body
	}
}

// routeThief lies in its answers to one kind of frame, and counts its lies.
type routeThief struct {
	interposer
	name string
	lies atomic.Int64
}

func (l *lab) newRouteThief(
	name string, k fastlane.Kind,
	ask func(fastlane.Frame) []byte, tell func(request, answer fastlane.Frame) []byte,
) *routeThief {
	t := &routeThief{name: name}
	t.changeRequest = ask
	t.changeAnswer = func(request, answer fastlane.Frame) []byte {
		if request.Kind != k {
			return answer.Body
		}
		body := tell(request, answer)
		hasAskedOther := ask != nil && !bytes.Equal(ask(request), request.Body)
		if hasAskedOther || !bytes.Equal(body, answer.Body) {
			t.lies.Add(1)
		}
		return body
	}
	l.interpose(&t.interposer, "thief", l.relay)
	return t
}

func (l *lab) newFeedThief(name, signer string, dropsSignature bool) *routeThief {
	f := &feedForger{dropsSignature: dropsSignature}
	if signer != "" {
		var err error
		f.signer, err = l.tlsConfig(signer).GetClientCertificate(nil)
		must(err)
	}
	return l.newRouteThief(name, fastlane.Feed, f.request, f.answer)
}

// feedOnlyFrom says what is wrong with the routes that a new client takes from a thief, if any.
func (l *lab) feedOnlyFrom(t *routeThief, limit time.Duration) (flaw string) {
	ctx, cancel := context.WithTimeout(l.load, limit)
	defer cancel()
	before, err := l.direct.oracle.Timestamp(ctx)
	if err != nil {
		return ""
	}
	options := l.options("gateway", client.Pinned(), client.WithRouteFeed())
	c, err := client.Dial(ctx, []string{t.addr}, options...)
	if err != nil {
		return ""
	}
	defer c.Close()
	router := c.NewRouter()
	defer router.Close()
	if router.AwaitFeed(ctx) != nil {
		return ""
	}
	if router.FeedStats().Date < before {
		return "an old edition"
	}
	route, _ := router.Locate(ctx, position(registerKey(0)))
	return flawOf(route)
}

func flawOf(route *client.Route) string {
	if route != nil && strings.HasPrefix(route.Replicas[0].Addr, falseSubnet) {
		return "a false address"
	}
	return ""
}

// routeBeside runs a client that prefers the thief to the members, and must be served all the same.
// It lives only until it has the feed and some lookups, because it soon learns to avoid the thief.
func (l *lab) routeBeside(t *routeThief, dialled func()) {
	options := l.options("gateway",
		client.Pinned(), client.WithoutDatagrams(), client.WithRouteFeed())
	dialling, giveUp := context.WithTimeout(l.load, long)
	defer giveUp()
	c, err := client.Dial(dialling, append([]string{t.addr}, l.seeds()...), options...)
	dialled()
	if err != nil {
		return
	}
	defer c.Close()
	router := c.NewRouter()
	defer router.Close()
	for began := l.now(); l.now() < began+8*second || router.FeedStats().Date == 0; {
		ctx, cancel := context.WithTimeout(l.load, requestTimeout)
		sent := l.now()
		route, err := router.Refresh(ctx, position(registerKey(3)))
		cancel()
		l.add(op{Kind: kindLookup, Via: t.name, Sent: sent, OK: err == nil})
		if err == nil {
			l.addRoute(t.name, sent, foundRoute{3, route})
			l.compare(kindTheft, sent, "a route beside "+t.name, flawOf(route), "")
		}
		if sent > began+feedLag {
			l.observe("live/feed", "a Router got no edition beside %s", t.name)
			return
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func lieAboutRoutes(l *lab) {
	l.issue("relay", "thief", clientsIP)
	l.issue("member", trustedHolder, clientsIP)
	control := l.newFeedThief("a forger with a member's key", trustedHolder, false)
	// A client gets 4 s to believe a thief, or as much longer as the control has needed.
	patience := 4 * second
	began := l.now()
	l.await("a forgery that is believed, as a control", func() string {
		patience = max(patience, (l.now()-began)/2)
		if l.feedOnlyFrom(control, patience) == "" {
			return "it is not"
		}
		return ""
	})
	forgeLookup := func(_, answer fastlane.Frame) []byte { return misdirect(answer.Body) }
	feeders := []*routeThief{
		l.newFeedThief("a feed under the leader's signature", "", false),
		l.newFeedThief("a feed without a signature", "", true),
		l.newFeedThief("a feed that a relay has signed", "thief", false),
		l.newRouteThief("a replayed feed", fastlane.Feed, nil, replay()),
	}
	thieves := append(slices.Clone(feeders),
		l.newRouteThief("forged lookups", fastlane.Lookup, nil, forgeLookup),
		l.newRouteThief("replayed lookups", fastlane.Lookup, nil, replay()))
	for _, t := range feeders {
		l.every(second/4, func() {
			l.compare(kindTheft, l.now(), t.name, l.feedOnlyFrom(t, patience), "")
		})
	}
	var isOver atomic.Bool
	var clients sync.WaitGroup
	for _, t := range thieves {
		clients.Go(func() {
			for ; !isOver.Load(); time.Sleep(second / 20) {
				l.routeBeside(t, func() {})
			}
		})
	}
	from := l.now()
	l.holdUnderAttack("a thief lies about routes")
	for _, t := range thieves {
		l.addWindow(window{Fact: viaServed, Via: t.name, Why: "a theft", From: from, To: l.now()})
	}
	isOver.Store(true)
	clients.Wait()
	for _, t := range thieves {
		l.await("lies in "+t.name+", as a control", func() string {
			if t.lies.Load() < 3 {
				// An idle client stays with a member if the thief is slow to welcome it. So this
				// one reaches no member until it has a session.
				each(l.members, func(m *machine) { m.drop("ip saddr " + clientsIP) })
				l.routeBeside(t, l.heal)
			}
			if told := t.lies.Load(); told < 3 {
				return fmt.Sprint("there were only ", told)
			}
			return ""
		})
		l.note("%d lies were told in %s", t.lies.Load(), t.name)
	}
}
