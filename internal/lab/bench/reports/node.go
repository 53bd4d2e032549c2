package reports

import (
	"context"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/meridian/internal/api/pdext"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

const (
	// heartbeatsPerReport makes each range report once a minute, since a node sends a heartbeat
	// every second.
	heartbeatsPerReport = 60
	retryPause          = 100 * time.Millisecond
)

// node is one simulated storage node, with connections of its own.
type node struct {
	*run
	index int
	// ready gets one value when the node has prepared its reports, and is nil from then on.
	ready chan<- struct{}
	start <-chan struct{}

	members *members
	// digest is nil until the node has reported everything once. Its ranges never change.
	digest     *rangemap.Digest
	heartbeats int
}

// runUntilDone reports to one leader after another until ctx ends. It returns an error only if the
// node never gets ready. A later failure shows when the routes are read back.
func (n *node) runUntilDone(ctx context.Context) error {
	n.members = newMembers(n.Dialer)
	defer n.members.close()
	var leader leaderConn
	for began := time.Now(); ctx.Err() == nil; {
		var err error
		if leader.pd == nil {
			leader, err = n.members.findLeader(ctx, n.Addrs)
		}
		if err == nil {
			leader, err = n.serveTerm(ctx, leader)
		}
		if n.ready != nil && ctx.Err() == nil && time.Since(began) > progressTimeout {
			return err
		}
	}
	return nil
}

// serveTerm reports to one leader. It returns a successor that has announced itself, if one has.
func (n *node) serveTerm(ctx context.Context, leader leaderConn) (successor leaderConn, err error) {
	ctx, cancel := context.WithCancel(ctx)
	found := make(chan leaderConn, 1)
	go func() {
		defer cancel()
		found <- n.members.awaitSuccessor(ctx, leader, n.Plain)
	}()
	err = n.reportTo(ctx, leader)
	machine.Sleep(ctx, retryPause)
	cancel()
	return <-found, err
}

func (n *node) reportTo(ctx context.Context, leader leaderConn) error {
	header := n.header()
	fence := leader.fence
	if fence == (leadership.Fence{}) {
		var err error
		fence, err = n.heartbeat(ctx, leader.pd, header)
		if err != nil {
			return err
		}
	}
	fenced := fence != leadership.Fence{}
	if fenced {
		pdext.SetKnownFence(header, fence)
		n.packed.Store(!n.Plain)
	}
	tasks, ctx := errgroup.WithContext(ctx)
	stream, err := leader.pd.RegionHeartbeat(ctx)
	if err != nil {
		return err
	}
	differing := make(chan rangemap.BucketSet, 1)
	tasks.Go(func() error { return receive(stream, differing) })
	tasks.Go(func() error {
		// A leader understands digests only if its answer to GetMembers carried a fence. PD's does
		// not.
		confirms := leader.fence != leadership.Fence{} && !n.Plain
		return n.keepReporting(ctx, stream, header, confirms, differing)
	})
	tasks.Go(func() error {
		for ctx.Err() == nil {
			if _, err := n.heartbeat(ctx, leader.pd, header); err != nil {
				return err
			}
			machine.Sleep(ctx, time.Second)
		}
		return ctx.Err()
	})
	return tasks.Wait()
}

// receive passes on the leader's answers to digests. It drops commands, as there is no data to
// move.
func receive(stream pdpb.PD_RegionHeartbeatClient, differing chan<- rangemap.BucketSet) error {
	for {
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		if buckets, ok := pdext.DifferingOf(message); ok {
			differing <- buckets
		}
	}
}

func (n *node) keepReporting(
	ctx context.Context, stream pdpb.PD_RegionHeartbeatClient, header *pdpb.RequestHeader,
	confirms bool, differing <-chan rangemap.BucketSet,
) error {
	var messages []*pdpb.RegionHeartbeatRequest
	if confirms && n.digest != nil {
		err := stream.Send(pdext.PackDigest(header, rangemap.NodeID(n.index+1), n.digest))
		if err != nil {
			return err
		}
		select {
		case buckets := <-differing:
			messages = n.messages(header, func(i int) bool {
				return buckets.Has(rangemap.RangeID(n.rangeID(i)))
			})
		case <-ctx.Done():
			return ctx.Err()
		}
	} else {
		messages = n.messages(header, func(int) bool { return true })
		n.makeDigest(confirms)
	}
	if n.ready != nil {
		n.ready <- struct{}{}
		n.ready = nil
	}
	select {
	case <-n.start:
	case <-ctx.Done():
	}
	for ctx.Err() == nil {
		for _, message := range messages {
			if err := stream.Send(message); err != nil {
				return err
			}
		}
		// Real nodes started at different times, so their periodic reports do not come together.
		second := time.Duration(time.Now().UnixNano()) +
			time.Duration(n.index)*time.Second/time.Duration(n.Stores)
		machine.Sleep(ctx, time.Second-second%time.Second)
		n.heartbeats++
		messages = n.messages(header, func(i int) bool {
			return (i/n.Stores+n.heartbeats)%heartbeatsPerReport == 0
		})
	}
	return ctx.Err()
}

func (n *node) makeDigest(needed bool) {
	if !needed {
		return
	}
	n.digest = new(rangemap.Digest)
	for i := n.index; i < n.Ranges; i += n.Stores {
		n.digest.Add(new(pdext.RangeOfReport(n.report(i))))
	}
}

// messages builds the reports of those of the node's ranges that are due.
func (n *node) messages(
	header *pdpb.RequestHeader, due func(i int) bool,
) (messages []*pdpb.RegionHeartbeatRequest) {
	var reports []*pdpb.RegionHeartbeatRequest
	for i := n.index; i < n.Ranges; i += n.Stores {
		if due(i) {
			report := n.report(i)
			report.Header = header
			reports = append(reports, report)
		}
	}
	if !n.packed.Load() {
		return reports
	}
	for pack := range slices.Chunk(reports, pdext.PackSize) {
		messages = append(messages, pdext.Pack(header, pack))
	}
	return messages
}

// heartbeat sends the node's heartbeat, and returns the leader's fence, which is zero for PD.
func (n *node) heartbeat(
	ctx context.Context, leader pdpb.PDClient, header *pdpb.RequestHeader,
) (leadership.Fence, error) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	held := uint64(n.Ranges * min(replicas, n.Stores) / n.Stores)
	used := held * rangeBytes
	stats := &pdpb.StoreStats{
		StoreId: uint64(n.index + 1), Capacity: 2 * used, Available: used, UsedSize: used,
		RegionCount: uint32(held),
	}
	answer, err := leader.StoreHeartbeat(ctx, &pdpb.StoreHeartbeatRequest{
		Header: header,
		Stats:  stats,
	})
	fence, _ := pdext.FenceOf(answer.GetHeader())
	return fence, refusal(answer, err)
}
