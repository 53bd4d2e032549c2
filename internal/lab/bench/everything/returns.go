package everything

// These events time the routes when a member, a zone or a gateway comes back.

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/lab/bench/load"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/machine"
)

// leastRouteBytes is below what a made-up route takes in a member's file.
const leastRouteBytes = 50

// replaceDisk starts a follower again with an empty disk.
func (r *run) replaceDisk(ctx context.Context) (leader, follower *cluster.Node, err error) {
	leader, _, err = r.Leader(ctx, nil)
	if err != nil {
		return nil, nil, err
	}
	follower = cluster.Except(r.Group.Members, leader)[0]
	if err := follower.Wipe(); err != nil {
		return nil, nil, err
	}
	return leader, follower, follower.Start()
}

// awaitRefilled returns once a member has all routes, both on its disk and in its memory.
func (r *run) awaitRefilled(ctx context.Context, member *cluster.Node) error {
	for machine.Sleep(ctx, lookEvery) {
		file, err := os.Stat(filepath.Join(member.DataDir(), "routes"))
		if err == nil && file.Size() >= leastRouteBytes*int64(r.Nodes.Ranges) {
			return r.AwaitWarm(ctx)
		}
	}
	return errors.Join(errors.New("the member has not saved all routes"), context.Cause(ctx))
}

// wipeMember times a follower with an empty disk until it has all routes.
func (r *run) wipeMember(ctx context.Context, row *Row) error {
	_, follower, err := r.replaceDisk(ctx)
	if err == nil {
		err = r.awaitRefilled(ctx, follower)
	}
	if err != nil {
		return err
	}
	row.addTimeSince("has all routes after", row.from)
	return r.awaitWarm(ctx)
}

// wipeThenFailOver replaces a follower's disk, and kills the leader a second after that follower
// has begun to vote again.
func (r *run) wipeThenFailOver(ctx context.Context, row *Row) error {
	leader, follower, err := r.replaceDisk(ctx)
	if err == nil {
		err = r.Group.Settle(ctx)
	}
	if err != nil {
		return err
	}
	machine.Sleep(ctx, time.Second)
	row.addTimeSince("leader killed after", row.from)
	gateway, err := dialRouter(ctx, r, nil)
	if err != nil {
		return err
	}
	defer gateway.close()
	killed := time.Now()
	leader.Kill()
	// Kill waits while the kernel frees gigabytes, and the lookup begins only then.
	row.addTimeSince("process gone after", killed)
	if _, err := gateway.locate(ctx, r.Nodes.Ranges-1); err != nil {
		return err
	}
	row.addTimeSince("routes after", killed)
	if err := r.Group.Start(ctx); err != nil {
		return err
	}
	if err := r.awaitRefilled(ctx, follower); err != nil {
		return err
	}
	return r.awaitWarm(ctx)
}

// returnZone is loseZone, but its row covers the zone's return.
func (r *run) returnZone(ctx context.Context, row *Row) error {
	if err := r.loseZone(ctx, row); err != nil {
		return err
	}
	lost := load.Sum(load.Between(r.Timeline.All(), row.from, row.to))
	row.add("worst lookup while lost", lost.RouteWorstMs, "ms")
	row.from = row.to
	row.to = time.Now().Add(load.MomentLength)
	return r.waitUntil(ctx, row.to)
}

// feedRestart times a gateway with a state directory from its dial until it holds every route:
// without a file, with a current one, and after as many ranges have changed as one node holds.
func (r *run) feedRestart(ctx context.Context, row *Row) error {
	dir, err := os.MkdirTemp("", "meridian-gateway-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	// A server that nobody polls keeps no edition, and would first have to copy one. In a fleet,
	// every follower has gateways that stay. Each picks its server by chance.
	const staying = 10
	for range staying {
		if _, err := r.fedRouter(ctx, client.Span{End: r.Nodes.Key(1)}); err != nil {
			return err
		}
	}
	var confVer uint64
	for _, figure := range []string{"without a file", "with it", "after the moves"} {
		if figure == "after the moves" {
			r.Nodes.Spread(3 * r.Nodes.Ranges / r.Nodes.Stores)
			confVer = r.Nodes.ChangeSome()
			machine.Sleep(ctx, r.config.Hold+settleTime)
		}
		if err := r.startSaved(ctx, row, dir, figure, confVer); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) startSaved(ctx context.Context, row *Row, dir, figure string, confVer uint64) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	began := time.Now()
	router, err := r.routerWith(ctx, client.WithRouteFeed(), client.WithStateDir(dir))
	if err != nil {
		return err
	}
	row.addTimeSince(figure, began)
	row.add("received", float64(router.FeedStats().ReceivedBytes), "bytes")
	moved, err := r.checkAll(ctx, router, confVer)
	if confVer != 0 {
		row.add("moved", float64(moved), "ranges")
	}
	for err == nil && machine.Sleep(ctx, lookEvery) {
		if file, err := os.Stat(filepath.Join(dir, "routes")); err == nil &&
			file.ModTime().After(began) {
			return nil
		}
	}
	return errors.Join(err, context.Cause(ctx), router.FeedStats().SaveErr)
}
