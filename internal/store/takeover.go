package store

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc"

	"github.com/ledgerline/meridian/internal/api/pdext"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// This file is a storage node's side of a change of the coordinator's leader. The node learns of
// the new leader from a long poll. It then confirms all the ranges that it leads with one digest, a
// set of hashes, and reports only those on which the leader's range map differs. Package rangemap
// explains the digest.

const (
	// digestTimeoutTicks is how long a digest may go unanswered before every range reports instead.
	digestTimeoutTicks = 5 * ticksPerSecond
	// busiestReported ranges report along with a digest, which carries no loads. The other ranges
	// that have traffic report at the end of the load window, as always.
	busiestReported = 32

	// pollTimeout is longer than a member holds a poll.
	pollTimeout = 30 * time.Second
	// pollPause separates the starts of polls that end early.
	pollPause = 200 * time.Millisecond
)

// confirmation is how far the node has come in confirming its ranges.
type confirmation struct {
	// doneFor is the last leader that has answered a digest, or has been sent every report instead.
	doneFor leadership.Fence
	// sentFor is the leader to which this stream has carried a digest, at sentAt.
	sentFor leadership.Fence
	sentAt  tick
}

// beginStream arranges for a new stream to carry all that the coordinator may lack.
func (n *node) beginStream() {
	n.confirmation.sentFor = leadership.Fence{}
	if !n.confirmation.doneFor.Before(n.fence) {
		n.reportAll()
	}
}

// takeDigest returns nil unless a digest is due.
func (n *node) takeDigest() *rangemap.Digest {
	c := &n.confirmation
	if !c.doneFor.Before(n.fence) || c.sentFor == n.fence {
		return nil
	}
	c.sentFor = n.fence
	c.sentAt = n.now
	digest := new(rangemap.Digest)
	for _, r := range n.replicas {
		if !r.leads() {
			continue
		}
		described := pdext.RangeOfReport(n.report(r))
		if !n.mayReport(r) {
			digest.Withhold(&described)
			n.reports.addLater(r)
			continue
		}
		described.Bytes += int64(r.reportedStoredBytes.Load())
		digest.Add(&described)
		r.reportedTo = n.fence
		if n.hasOwnDownTime(r) {
			n.reports.add(r)
		}
	}
	for _, id := range n.meter.busiest(busiestReported) {
		if r := n.replicas[id]; r != nil {
			n.reports.add(r)
		}
	}
	return digest
}

// hasOwnDownTime says whether one of r's replicas is down although its node is alive. Such a range
// needs a report of its own, because a digest gives only one down time for each node.
func (n *node) hasOwnDownTime(r *replica) bool {
	return r.group != nil && slices.ContainsFunc(r.Region.Peers, func(p *metapb.Peer) bool {
		return r.group.followers[p.Id].isDown()
	})
}

// reportDiffering takes the answer to a digest.
func (n *node) reportDiffering(from leadership.Fence, differing rangemap.BucketSet) {
	if from != n.confirmation.sentFor {
		return
	}
	n.confirmation.doneFor = from
	for id, r := range n.replicas {
		if differing.Has(rangemap.RangeID(id)) && r.leads() {
			n.reports.add(r)
		}
	}
}

func (n *node) tickConfirmation() {
	c := &n.confirmation
	if c.doneFor.Before(c.sentFor) && n.now-c.sentAt > digestTimeoutTicks {
		slog.Debug("a digest went unanswered, so every range reports", "node", n.id)
		c.doneFor = c.sentFor
		n.reportAll()
	}
}

// followLeaders is like retry, for work that lasts as long as a term. It moves the work to a
// successor as soon as one announces itself, whether the work was running or waiting to try again.
func (c *coordinator) followLeaders(
	ctx context.Context, cluster uint64, work func(context.Context, *leaderConn) error,
) (err error) {
	for leader := c.leader(); ; {
		c.use(leader)
		var next *leaderConn
		successor := leader.untilSuccessor(ctx, func(ctx context.Context) {
			if leader.cluster == cluster {
				err = work(ctx, leader)
			}
			if isFinal(err) || ctx.Err() != nil {
				return
			}
			err = c.retry(ctx, cluster, func(found *leaderConn) error {
				if found.fence != leader.fence || !slices.Equal(found.group, leader.group) {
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
func (c *leaderConn) untilSuccessor(
	ctx context.Context, work func(context.Context),
) (successor *leaderConn) {
	ctx, cancel := context.WithCancel(ctx)
	members := c.group
	if c.fence == (leadership.Fence{}) {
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
func (c *leaderConn) pollUntilLeading(ctx context.Context, addr string) *pdpb.GetMembersResponse {
	request := &pdpb.GetMembersRequest{Header: c.fencedHeader(c.fence)}
	for {
		began := c.dialer.Machine.Now()
		pd, err := c.client(addr)
		if err != nil {
			return nil
		}
		poll, cancel := context.WithTimeout(ctx, pollTimeout)
		answer, err := pd.GetMembers(poll, request, grpc.WaitForReady(true))
		cancel()
		fence, _ := pdext.FenceOf(answer.GetHeader())
		ours := answer.GetHeader().GetClusterId() == c.cluster
		if err == nil && ours && c.fence.Before(fence) && addrOf(answer.Leader) != "" {
			return answer
		}
		if !machine.Sleep(ctx, pollPause-(c.dialer.Machine.Now()-began)) || ctx.Err() != nil {
			return nil
		}
	}
}
