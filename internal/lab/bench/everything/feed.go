package everything

// These events measure the route feed. Like a storm's callers, their gateways run in this process,
// besides those that take timestamps.

import (
	"context"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/routefeed"
	"github.com/ledgerline/meridian/internal/lab/bench/load"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

const (
	// keptRoutes is how many routes each of a fleet's gateways loads before it drops them.
	keptRoutes = 20_000
	// watchedGateways are timed, while all the load's gateways follow the feed too.
	watchedGateways = 200
	// changeEvery is out of step with the feed's own periods.
	changeEvery = 330 * time.Millisecond
	// lookEvery is how often each gateway is looked at for a change.
	lookEvery = 20 * time.Millisecond
)

// fedRouter returns once a new gateway has the routes of the spans. It is closed when ctx ends.
func (r *run) fedRouter(ctx context.Context, spans ...client.Span) (*client.Router, error) {
	return r.routerWith(ctx, client.WithRouteFeed(spans...))
}

func (r *run) routerWith(ctx context.Context, options ...client.Option) (*client.Router, error) {
	withTLS := client.WithTLS(r.Gateway.ClientTLS(trust.Member, trust.Relay))
	c, err := client.Dial(ctx, r.Group.Addrs(), append(options, withTLS)...)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { c.Close() })
	router := c.NewRouter()
	return router, router.AwaitFeed(ctx)
}

// feedOne times two new gateways from their dials until they hold every route. Unless the feed has
// been used before, the first also waits for the servers to cut and to copy the pages.
func (r *run) feedOne(ctx context.Context, row *Row) error {
	var router *client.Router
	for _, figure := range []string{"first gateway after", "next after"} {
		began := time.Now()
		var err error
		router, err = r.fedRouter(ctx)
		if err != nil {
			return err
		}
		row.addTimeSince(figure, began)
	}
	row.to = time.Now().Add(load.MomentLength)
	stats := router.FeedStats()
	if stats.Routes != r.Nodes.Ranges {
		return fmt.Errorf("the feed has brought %d routes", stats.Routes)
	}
	row.add("a route takes", float64(stats.MemoryBytes)/float64(stats.Routes), "bytes")
	if _, err := r.checkAll(ctx, router, 0); err != nil {
		return err
	}
	return r.waitUntil(ctx, row.to)
}

// checkAll checks every route, and counts those that have reached a ConfVer.
func (r *run) checkAll(ctx context.Context, router *client.Router, confVer uint64) (int, error) {
	var i, reached int
	for route, err := range router.Scan(ctx, nil, nil) {
		if err != nil {
			return 0, err
		}
		if !r.Nodes.IsRoute(i, route) {
			r.wrongAnswers++
		}
		if route.Epoch.ConfVer >= confVer {
			reached++
		}
		i++
	}
	return reached, nil
}

// feedFleet has all callers load every route at once. Thousands of whole tables would not fit into
// one process. So each caller is only a session and a Follower, and takes one span after another.
func (r *run) feedFleet(ctx context.Context, row *Row) error {
	leader, _, err := r.Leader(ctx, nil)
	if err != nil {
		return err
	}
	servers := slices.Concat(cluster.Except(r.Group.Members, leader), r.Group.Relays)
	loaders, err := startAll(r.config.Callers, func(i int) (*loader, error) {
		return r.dialLoader(ctx, servers[i%len(servers)])
	})
	if err != nil {
		return err
	}
	row.from = time.Now()
	cpuBefore, _ := load.OwnUsage()
	var loading errgroup.Group
	for _, l := range loaders {
		loading.Go(func() (err error) {
			for first := 0; first < r.Nodes.Ranges && err == nil; first += keptRoutes {
				err = r.loadSpan(ctx, l, first, min(first+keptRoutes, r.Nodes.Ranges))
			}
			return err
		})
	}
	if err := loading.Wait(); err != nil {
		return err
	}
	row.to = time.Now()
	took := row.to.Sub(row.from)
	row.add("all loaded after", took.Seconds(), "s")
	row.add("at", float64(len(loaders)*r.Nodes.Ranges)/took.Seconds(), "routes/s")
	cpu, _ := load.OwnUsage()
	cores := float64(cpu-cpuBefore) / float64(took)
	row.add("callers", 100*cores/float64(runtime.GOMAXPROCS(0)), "% busy")
	return r.waitUntil(ctx, row.to)
}

func startAll[T any](count int, start func(i int) (T, error)) ([]T, error) {
	started := make([]T, count)
	var starting errgroup.Group
	starting.SetLimit(4 * maxDialing)
	for i := range started {
		starting.Go(func() (err error) {
			started[i], err = start(i)
			return err
		})
	}
	return started, starting.Wait()
}

type loader struct {
	link    *fastlane.Link
	cluster atomic.Uint64
}

func (r *run) dialLoader(ctx context.Context, server *cluster.Node) (*loader, error) {
	l := new(loader)
	caller := &fastlane.Caller{
		Dial:       port.Dialer{Machine: machine.Real(), Identity: r.Gateway}.Dial,
		MakesCalls: true, IsPatient: true, MaxBackoff: time.Second,
		Receive: func(*fastlane.Link, fastlane.Frame) {},
		Changed: func(*fastlane.Link, error) {},
		CheckCluster: func(id uint64) error {
			l.cluster.Store(id)
			return nil
		},
	}
	l.link = caller.Link(ctx, server.Addr)
	go func() {
		for machine.Sleep(ctx, 3*time.Second) {
			l.link.Check(nil)
		}
	}()
	for l.link.Session() == nil && machine.Sleep(ctx, lookEvery) {
	}
	return l, context.Cause(ctx)
}

// loadSpan checks every page's hash, and the number of routes. feedOne checks what pages hold.
func (r *run) loadSpan(ctx context.Context, l *loader, first, end int) error {
	verify := func(signed []byte) ([]byte, error) {
		said, _, err := r.Gateway.Verify(signed)
		return said, err
	}
	span := client.Span{Start: r.Nodes.Key(first), End: r.Nodes.Key(end)}
	follower := routefeed.NewFollower(l.cluster.Load(), verify, math.MaxInt, span)
	for q := follower.Poll(0); q != nil; {
		session := l.link.Session()
		if session == nil {
			return errors.New("a caller's session has ended")
		}
		q.WantsSignature = session.MustProve
		answer, err := session.Calls.AskFeed(ctx, q.Encode())
		if err == nil {
			err = follower.Take(q, answer)
		}
		switch {
		case err == nil:
			q = follower.Fetch()
		case errors.Is(err, routefeed.ErrBusy):
			machine.Sleep(ctx, fastlane.RetryAfter)
		default:
			return err
		}
	}
	if routes := follower.Edition().Table.Routes(); routes < end-first {
		return fmt.Errorf("the feed has brought %d routes of %d", routes, end-first)
	}
	return nil
}

// fedFleet starts gateways that are like those of the load, and stand for them.
func (r *run) fedFleet(ctx context.Context) ([]*client.Router, error) {
	count := min(r.config.Callers, watchedGateways)
	routers, err := startAll(count, func(int) (*client.Router, error) {
		return r.fedRouter(ctx, client.Span{End: r.Nodes.Key(1)})
	})
	machine.Sleep(ctx, settleTime)
	return routers, err
}

// feedChanges changes a few ranges again and again, and times each change of the first range from
// its node to every gateway.
func (r *run) feedChanges(ctx context.Context, row *Row) error {
	routers, err := r.fedFleet(ctx)
	if err != nil {
		return err
	}
	row.from = time.Now()
	row.to = row.from.Add(r.config.Hold)
	addTraffic := meterTraffic(routers)
	key := r.Nodes.Key(0)
	var changedAt []time.Time
	var confVers []uint64
	var waits []time.Duration
	seen := make([]int, len(routers))
	for time.Now().Before(row.to) || slices.Min(seen) < len(changedAt) {
		isDue := time.Since(row.from) >= time.Duration(len(changedAt))*changeEvery
		if isDue && time.Now().Before(row.to) {
			changedAt = append(changedAt, time.Now())
			confVers = append(confVers, r.Nodes.ChangeSome())
		}
		for i, router := range routers {
			route, err := router.Locate(ctx, key)
			if err != nil {
				return err
			}
			for ; seen[i] < len(confVers) && confVers[seen[i]] <= route.Epoch.ConfVer; seen[i]++ {
				waits = append(waits, time.Since(changedAt[seen[i]]))
				if !r.Nodes.IsRoute(0, route) {
					r.wrongAnswers++
				}
			}
		}
		if !machine.Sleep(ctx, lookEvery) {
			return context.Cause(ctx)
		}
	}
	slices.Sort(waits)
	row.add("a change's p50", waits[len(waits)/2].Seconds(), "s")
	row.add("p99", waits[len(waits)*99/100].Seconds(), "s")
	row.add("worst", waits[len(waits)-1].Seconds(), "s")
	addTraffic(row)
	return r.waitUntil(ctx, row.to)
}

// feedDeadZone is loseZone beside a fleet that follows the feed.
func (r *run) feedDeadZone(ctx context.Context, row *Row) error {
	routers, err := r.fedFleet(ctx)
	if err != nil {
		return err
	}
	defer meterTraffic(routers)(row)
	return r.loseZone(ctx, row)
}

// meterTraffic returns a function that adds the most that any gateway has since been sent.
func meterTraffic(routers []*client.Router) (add func(*Row)) {
	began := time.Now()
	before := make([]int64, len(routers))
	for i, router := range routers {
		before[i] = router.FeedStats().ReceivedBytes
	}
	return func(row *Row) {
		var most int64
		for i, router := range routers {
			most = max(most, router.FeedStats().ReceivedBytes-before[i])
		}
		row.add("a gateway got up to", float64(most)/time.Since(began).Seconds(), "bytes/s")
	}
}
