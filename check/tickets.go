package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/ledgerline/meridian/client"
)

// The scenarios in this file have gateways that start from saved tickets and routes, as
// docs/fast-lane.md and docs/route-feed.md describe them.

// restarted is the name in the record of the gateways that keep starting from a state directory.
const restarted = "restarted gateway"

// visit starts a gateway, takes some timestamps and every route, and reports whether it got any.
// Each route must be as new as a lookup at the start, whatever the directory holds.
func (l *lab) visit(holder, stateDir string, limit time.Duration, more ...client.Option) bool {
	ctx, cancel := context.WithTimeout(l.load, limit)
	defer cancel()
	began := l.now()
	options := l.options(holder, append(more, client.WithStateDir(stateDir))...)
	c, err := client.Dial(ctx, l.seeds(), options...)
	if err != nil {
		return false
	}
	defer c.Close()
	isServed := false
	for range 5 {
		o := op{Kind: kindTimestamp, Via: restarted, Sent: l.now()}
		ts, err := c.Timestamp(ctx)
		o.Value = uint64(ts)
		o.OK = err == nil
		l.add(o)
		isServed = isServed || o.OK
		if errors.Is(err, client.ErrWentBack) {
			l.observe("P1/went-back", "the client %s returned: %v", o.Via, err)
		}
	}
	router := c.NewRouter()
	defer router.Close()
	if coin() {
		_ = router.AwaitFeed(ctx) // Without the feed, it fails at once.
	}
	for prefix := range registers {
		if route, err := router.Locate(ctx, position(registerKey(prefix))); err == nil {
			l.addRoute(restarted, began, foundRoute{prefix, route})
			isServed = true
		}
	}
	time.Sleep(rand.N(second / 2)) // The directory is written in the background.
	return isServed
}

// savedState returns a new directory, once a gateway has saved its tickets and routes there.
func (l *lab) savedState(holder string) string {
	dir := l.newPath(l.dir, "state")
	l.await("a gateway's saved state", func() string {
		l.visit(holder, dir, longestStall, client.WithRouteFeed())
		files, _ := filepath.Glob(dir + "/*")
		if _, err := os.Stat(dir + "/routes"); err != nil || len(files) < 2 {
			return fmt.Sprint("it has only ", files)
		}
		return ""
	})
	return dir
}

// restartGateways keeps starting two gateways at once. They begin from their own directory, from
// one that they share, or from copies of one that is old or damaged.
func restartGateways(l *lab) {
	oldest := l.savedState("gateway")
	shared := l.copyOf(oldest)
	copies := []string{l.copyOf(oldest), l.copyOf(oldest)}
	l.every(second/4, func() {
		var running sync.WaitGroup
		from := anyOf("", oldest, oldest, shared)
		usesShared := rand.N(3) == 0
		for _, dir := range copies {
			if from != "" {
				copyState(from, dir, rand.N(4) == 0)
			}
			if usesShared {
				dir = shared
			}
			running.Go(func() { l.visit("gateway", dir, requestTimeout, client.WithRouteFeed()) })
		}
		running.Wait()
	})
	l.awaitClients(restarted)
}

// copyState ignores errors, since a gateway must start from whatever is left.
func copyState(from, to string, flipsBit bool) {
	files, _ := os.ReadDir(from)
	for _, file := range files {
		content, _ := os.ReadFile(filepath.Join(from, file.Name()))
		if flipsBit && len(content) > 0 {
			content[rand.N(len(content))] ^= 1 << rand.N(8)
		}
		_ = os.WriteFile(filepath.Join(to, file.Name()), content, 0o600)
	}
}

// filterClients adds rules of nftables for what the clients send and get.
func (l *lab) filterClients(sending, getting string) (undo func()) {
	l.fault("the clients send with %q, and get with %q", sending, getting)
	shell(`nft 'add table ip clients; flush table ip clients
		add chain ip clients out { type filter hook output priority 0; }
		add chain ip clients in { type filter hook input priority 0; }
		add rule ip clients out %s; add rule ip clients in %s'`, sending, getting)
	return func() { shell("nft delete table ip clients") }
}

// startWithoutTCP requires saved tickets to suffice after every frontend has restarted. As a
// control, an empty directory must not.
func startWithoutTCP(l *lab) {
	dir := l.savedState("gateway")
	each(l.frontends(), (*machine).kill)
	each(l.frontends(), (*machine).start)
	l.settle()
	undo := l.filterClients("tcp dport 2379 tcp flags syn drop", "counter")
	sent := l.now()
	l.compare(kindRight, sent, "whether a gateway starts from its tickets alone",
		l.visit("gateway", dir, 2*longestStall), true)
	l.compare(kindRight, sent, "whether a gateway starts without tickets or a connection",
		l.visit("gateway", l.newPath(l.dir, "state"), longestStall), false)
	undo()
	l.settle()
}

// rebindPorts is a NAT that gives every flow of datagrams another port, several times. Answers that
// are on their way then reach no socket, or another gateway's. The connections stay as they are.
func rebindPorts(l *lab) {
	var undo func()
	var leader *machine
	for i, mask := range []int{1, 4096, 2, 1} {
		if i == 2 {
			leader = l.leaderFirst()[0]
			leader.pause()
		}
		undo = l.filterClients(
			fmt.Sprint("udp dport 2379 udp sport set udp sport xor ", mask),
			fmt.Sprint("udp sport 2379 udp dport set udp dport xor ", mask))
		l.holdServingClients(7*second, "a NAT has new ports", "gateway", "batches", restarted)
	}
	undo()
	leader.resume()
	l.settle()
}

// revokeTickets requires that a revocation ends a gateway's sessions and its saved tickets, also
// after every frontend has restarted.
func revokeTickets(l *lab) {
	holder := fmt.Sprint("revoked", l.round)
	l.issue("gateway", holder, clientsIP)
	dir := l.savedState(holder)
	running, err := client.Dial(l.load, l.seeds(), l.options(holder)...)
	must(err)
	defer running.Close()
	expect := func(when string, want bool, limit time.Duration) {
		sent := l.now()
		ctx, cancel := context.WithTimeout(l.load, limit)
		defer cancel()
		_, err := running.Timestamp(ctx)
		l.compare(kindRight, sent, "whether a running gateway is served "+when, err == nil, want)
		l.compare(kindRight, sent, "whether saved tickets are served "+when,
			l.visit(holder, l.copyOf(dir), limit), want)
	}
	expect("before its revocation", true, stuckAfter)
	l.insist("cert revoke --yes %s", l.certs(holder))
	expect("after its revocation", false, 3*second)
	each(l.frontends(), (*machine).powerOff)
	each(l.frontends(), (*machine).start)
	expect("while the frontends start", false, 3*second)
	l.settle()
	l.insist("member handover")
	expect("by a new leader", false, 3*second)
}

// cutPowerUnderRoutes has the members start from the routes that they had saved.
func cutPowerUnderRoutes(l *lab) {
	dropUnsyncedWrites(l)
	awaitRoutes(l)
	l.awaitClients(restarted)
}
