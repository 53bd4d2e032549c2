package everything

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/lab/bench/failover"
	"github.com/ledgerline/meridian/internal/lab/bench/load"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/machine"
)

// event is something that happens to a cluster under load. Its play returns once the cluster has
// recovered. It adds its own figures to the row, and may narrow the time that the row covers.
type event struct {
	name        string
	play        func(*run, context.Context, *Row) error
	needsRanges bool
	needsTLS    bool
	// needsCores says that this process has much to do, on cores that the gateways must give up.
	needsCores bool
	// needsFeed has all gateways follow the route feed, for the whole run.
	needsFeed bool
}

const steady = "steady"

var events = []event{
	{name: steady, play: (*run).steady},
	{name: "surge", play: raiseRate(1.5)},
	{name: "flood", play: raiseRate(3)},
	{name: "member-restart", play: (*run).restartMember},
	{name: "majority-off", play: (*run).loseMajority},
	{name: "fleet-start", play: restartFleet(false)},
	{name: "fleet-start-failover", play: restartFleet(true)},
	{name: "revocation", play: (*run).revoke, needsTLS: true},
	{name: "renewal", play: (*run).renew, needsTLS: true},
	{name: "light-fleet", play: (*run).attachLight, needsCores: true},
	{name: "all-frozen", play: (*run).freezeAll},
	{name: "cold-routers", play: storm(dialRouter), needsRanges: true, needsCores: true},
	{name: "grpc-callers", play: storm(dialGRPC), needsRanges: true, needsCores: true},
	{name: "feed-one", play: (*run).feedOne, needsRanges: true, needsCores: true},
	{name: "feed-fleet", play: (*run).feedFleet, needsRanges: true, needsCores: true},
	{name: "feed-restart", play: (*run).feedRestart, needsRanges: true, needsCores: true},
	{name: "feed-changes", play: (*run).feedChanges, needsRanges: true, needsFeed: true},
	{
		name: "feed-dead-zone", play: (*run).feedDeadZone,
		needsRanges: true, needsCores: true, needsFeed: true,
	},
	{name: "failover", play: (*run).failOver, needsRanges: true},
	{name: "cold-start", play: (*run).startCold, needsRanges: true},
	{name: "dead-zone", play: (*run).loseZone, needsRanges: true, needsCores: true},
	{name: "zone-return", play: (*run).returnZone, needsRanges: true, needsCores: true},
	{name: "member-wiped", play: (*run).wipeMember, needsRanges: true},
	{name: "wiped-then-failover", play: (*run).wipeThenFailOver, needsRanges: true},
}

// Events names the events for a group with so many relays. Each fault of package failover is one.
func Events(relays int, hasSites bool) (names []string) {
	for _, e := range events {
		names = append(names, e.name)
	}
	isNoFault := func(name string) bool { return name == "none" }
	return append(names, slices.DeleteFunc(failover.Kinds(relays, hasSites), isNoFault)...)
}

func eventNamed(name string) event {
	if i := slices.IndexFunc(events, func(e event) bool { return e.name == name }); i >= 0 {
		return events[i]
	}
	return event{name: name, play: func(r *run, ctx context.Context, row *Row) error {
		fault, err := failover.Inject(ctx, r.Rig, name, r.turn)
		row.add("stall", fault.StallMs, "ms")
		row.add("when mended", fault.MendedStallMs, "ms")
		return err
	}}
}

const (
	// notice is how long an order may take to reach every worker.
	notice = 200 * time.Millisecond
	// fleetDownTime is for the gateways to get their last answers, and close.
	fleetDownTime = 2 * time.Second
	// calmMoments is how many moments in a row show a recovery. They span two bursts.
	calmMoments = 5
)

func (r *run) steady(ctx context.Context, row *Row) error {
	row.to = row.from.Add(r.config.Duration)
	return r.waitUntil(ctx, row.to)
}

func raiseRate(factor float64) func(*run, context.Context, *Row) error {
	return func(r *run, ctx context.Context, row *Row) error {
		row.from = time.Now().Add(notice)
		row.to = row.from.Add(r.config.Hold)
		r.Order(ctx, load.Order{Rate: factor * r.config.Load.Rate, From: row.from, Until: row.to})
		return r.awaitCalm(ctx, row, "usual p99 after", row.to, r.isUsual)
	}
}

func (r *run) freezeAll(ctx context.Context, row *Row) error {
	for _, member := range r.Group.Members {
		member.Freeze()
	}
	machine.Sleep(ctx, r.config.Hold)
	for _, member := range r.Group.Members {
		member.Thaw()
	}
	thawed := time.Now()
	if err := r.awaitCalm(ctx, row, "all served after", thawed, areAllServed); err != nil {
		return err
	}
	return r.awaitCalm(ctx, row, "usual p99 after", thawed, r.isUsual)
}

// failOver kills the leader, and times its successor's range map. The row ends before the victim
// returns.
func (r *run) failOver(ctx context.Context, row *Row) error {
	leader, _, err := r.Leader(ctx, nil)
	if err != nil {
		return err
	}
	row.from = time.Now()
	leader.Kill()
	if err := r.AwaitFresh(ctx); err != nil {
		return err
	}
	row.addTimeSince("all fresh after", row.from)
	if err := r.awaitCalm(ctx, row, "all served after", row.from, areAllServed); err != nil {
		return err
	}
	row.to = time.Now()
	if err := r.Group.Start(ctx); err != nil {
		return err
	}
	return r.awaitWarm(ctx)
}

// startCold kills every member at once, and starts them again.
func (r *run) startCold(ctx context.Context, row *Row) error {
	for _, member := range r.Group.Members {
		member.Freeze() // Otherwise the last ones would hold an election.
	}
	for _, member := range r.Group.Members {
		member.Kill()
	}
	started := time.Now()
	if err := r.Group.Start(ctx); err != nil {
		return err
	}
	row.addTimeSince("leader after", started)
	last := r.Nodes.Ranges - 1
	if err := r.awaitRoutes(ctx, map[int]uint64{0: 0, last / 2: 0, last: 0}); err != nil {
		return err
	}
	row.addTimeSince("routes after", started)
	if err := r.AwaitFresh(ctx); err != nil {
		return err
	}
	row.addTimeSince("all fresh after", started)
	if err := r.awaitCalm(ctx, row, "all served after", started, areAllServed); err != nil {
		return err
	}
	return r.awaitWarm(ctx)
}

// awaitRoutes waits until the route of each range names that node as its leader, or any for 0.
func (r *run) awaitRoutes(ctx context.Context, leaders map[int]uint64) error {
	c, err := dialGRPC(ctx, r, r.Group.Members[0])
	if err != nil {
		return err
	}
	defer c.close()
	for i, wanted := range leaders {
		err := cluster.AwaitPromptly(ctx, func() error {
			leader, err := c.locate(ctx, i)
			if err == errWrongRoute {
				r.wrongAnswers++
			}
			if err == nil && wanted != 0 && leader != wanted {
				err = fmt.Errorf("made-up range %d is still routed to node %d", i, leader)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// awaitWarm waits until members that have just started hold their routes and their gateways, so
// that the next event finds the cluster as the first one did.
func (r *run) awaitWarm(ctx context.Context) error {
	if err := r.AwaitWarm(ctx); err != nil {
		return err
	}
	return r.Timeline.Await(ctx, time.Now().Add(settleTime), load.Flowing)
}

// awaitCalm finds the first calmMoments moments after a time that are calm together, and adds to
// the row how long after that time the first of them ended.
func (r *run) awaitCalm(
	ctx context.Context, row *Row, figure string, since time.Time, isCalm func([]load.Moment) bool,
) error {
	for from := since; ; from = from.Add(load.MomentLength) {
		to := from.Add(calmMoments * load.MomentLength)
		if err := r.waitUntil(ctx, to); err != nil {
			all := r.Timeline.All()
			last := all[len(all)-1]
			return fmt.Errorf("%w: %d gateways were starting, and %d requests were overdue",
				err, last.Starting, last.Overdue)
		}
		if moments := load.Between(r.Timeline.All(), from, to); isCalm(moments) {
			row.add(figure, moments[0].End().Sub(since).Seconds(), "s")
			return nil
		}
	}
}

// areAllServed says that every gateway was running, and that no request waited through a moment.
func areAllServed(moments []load.Moment) bool {
	return !slices.ContainsFunc(moments, func(m load.Moment) bool {
		return !load.Flowing(m) || m.Starting > 0
	})
}

// isUsual allows twice the steady p99, or 1 ms above it, since the p99 of half a second is noisy.
func (r *run) isUsual(moments []load.Moment) bool {
	span := load.Sum(moments)
	return span.PerS > r.usual.PerS/2 && span.P99Ms <= max(2*r.usual.P99Ms, r.usual.P99Ms+1)
}
