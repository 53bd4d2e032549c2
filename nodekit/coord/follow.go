package coord

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc"

	"github.com/ledgerline/meridian/nodekit/model"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// pollTimeout is longer than a member holds a poll.
const pollTimeout = 30 * time.Second

// pollPause separates the starts of polls that end early.
const pollPause = 200 * time.Millisecond

// FollowLeaders is like retry, for work that lasts as long as a term. It moves the work to a
// successor as soon as one announces itself, whether the work was running or waiting to try again.
func (c *Client) FollowLeaders(
	ctx context.Context, cluster uint64, work func(context.Context, *Leader) error,
) (err error) {
	for leader := c.Leader(); ; {
		c.use(leader)
		var next *Leader
		successor := leader.untilSuccessor(ctx, func(ctx context.Context) {
			if leader.Cluster == cluster {
				err = work(ctx, leader)
			}
			if isFinal(err) || ctx.Err() != nil {
				return
			}
			err = c.Retry(ctx, cluster, func(found *Leader) error {
				if found.Fence != leader.Fence || !slices.Equal(found.group, leader.group) {
					next = found
					return nil
				}
				return work(ctx, found)
			})
		})
		leader = cmp.Or(successor, next)
		if isFinal(err) || leader == nil || ctx.Err() != nil {
			return cmp.Or(err, context.Cause(ctx))
		}
	}
}

// untilSuccessor runs work, and cancels it if a member says that it leads under a later fence than
// c's. It returns that member, if there is one.
func (c *Leader) untilSuccessor(
	ctx context.Context, work func(context.Context),
) (successor *Leader) {
	ctx, cancel := context.WithCancel(ctx)
	members := c.group
	if c.Fence == (model.Fence{}) {
		members = nil // PD holds no polls.
	}
	var polls sync.WaitGroup
	var first sync.Once
	for _, addr := range members {
		polls.Go(func() {
			if answer := c.pollUntilLeading(ctx, addr); answer != nil {
				first.Do(func() { successor, _ = c.adopt(answer, addrOf(answer.Leader)) })
				cancel()
			}
		})
	}
	work(ctx)
	cancel()
	polls.Wait()
	return successor
}

// pollUntilLeading returns once a member leads under a later fence than c's, or nil once ctx ends.
func (c *Leader) pollUntilLeading(ctx context.Context, addr string) *pdpb.GetMembersResponse {
	request := &pdpb.GetMembersRequest{Header: c.FencedHeader(c.Fence)}
	for {
		began := c.config.Now()
		pd, err := c.client(addr)
		if err != nil {
			return nil
		}
		poll, cancel := context.WithTimeout(ctx, pollTimeout)
		answer, err := pd.GetMembers(poll, request, grpc.WaitForReady(true))
		cancel()
		fence, _ := protocol.FenceOf(answer.GetHeader())
		ours := answer.GetHeader().GetClusterId() == c.Cluster
		if err == nil && ours && c.Fence.Before(fence) && addrOf(answer.Leader) != "" {
			return answer
		}
		if !sleep(ctx, pollPause-(c.config.Now()-began)) || ctx.Err() != nil {
			return nil
		}
	}
}
