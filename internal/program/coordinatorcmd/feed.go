package coordinatorcmd

import (
	"context"

	"github.com/ledgerline/meridian/internal/api/pdapi"
	"github.com/ledgerline/meridian/internal/placement/feedserver"
	"github.com/ledgerline/meridian/internal/tso/frontend"
)

// startFeed has a frontend's sessions serve the route feed, until ctx ends.
func startFeed(
	ctx context.Context, config feedserver.Config, group pdapi.Group, fe *frontend.Frontend,
) *feedserver.Server {
	config.Cluster = group.Cluster
	config.Members = group.Members
	config.Leader = group.Leader
	config.IsInTouch = fe.ReachesLeaderThrough
	config.Probe = func(ctx context.Context) { _, _, _ = fe.Take(ctx, 1) }
	server := feedserver.New(config)
	fe.TakeFeeds(func(q *frontend.FeedRequest, body []byte) { server.Serve(q, body) })
	go server.Run(ctx)
	return server
}
