package reports

import (
	"context"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/leadership"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/pdext"
)

// A node beats once a second, and has each range report once in this many beats.
const beatsPerRound = 60

// node is one made-up storage node, with a connection of its own.
type node struct {
	*run
	index int
	// ready is told once, and is nil from then on.
	ready chan<- struct{}
	start <-chan struct{}
}

// live reports to one leader after another until ctx ends. Only never getting ready is an error:
// a later failure shows when the routes are read back.
func (n *node) live(ctx context.Context) error {
	for began := time.Now(); ctx.Err() == nil; machine.Sleep(ctx, 100*time.Millisecond) {
		if err := n.reportToLeader(ctx); n.ready != nil && ctx.Err() == nil && time.Since(began) > patience {
			return err
		}
	}
	return nil
}

func (n *node) reportToLeader(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conn, _, err := n.findLeader(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	leader, header := pdpb.NewPDClient(conn), n.header()
	fence, fenced, err := n.beat(ctx, leader, header)
	if err != nil {
		return err
	}
	if fenced {
		pdext.SetKnownFence(header, fence)
		n.packed.Store(!n.Plain)
	}
	stream, err := leader.RegionHeartbeat(ctx)
	if err != nil {
		return err
	}
	go func() {
		// Commands are read and dropped, as there is no data to move.
		defer cancel()
		for stream.RecvMsg(new(pdpb.RegionHeartbeatResponse)) == nil {
		}
	}()

	messages := n.messages(header, 0, 1)
	if n.ready != nil {
		n.ready <- struct{}{}
		n.ready = nil
	}
	select {
	case <-n.start:
	case <-ctx.Done():
	}
	for beats := 0; err == nil; beats++ {
		for _, message := range messages {
			if err := stream.Send(message); err != nil {
				return err
			}
		}
		_, _, err = n.beat(ctx, leader, header)
		machine.Sleep(ctx, time.Second)
		messages = n.messages(header, beats%beatsPerRound, beatsPerRound)
	}
	return err
}

// messages reports one in every so many of the node's ranges, from the first on.
func (n *node) messages(header *pdpb.RequestHeader, first, every int) (messages []*pdpb.RegionHeartbeatRequest) {
	var reports []*pdpb.RegionHeartbeatRequest
	for i := n.index + first*n.Stores; i < n.Ranges; i += every * n.Stores {
		report := n.report(i)
		report.Header = header
		reports = append(reports, report)
	}
	if !n.packed.Load() {
		return reports
	}
	for pack := range slices.Chunk(reports, pdext.PackSize) {
		messages = append(messages, pdext.Pack(header, pack))
	}
	return messages
}

func (n *node) beat(ctx context.Context, leader pdpb.PDClient, header *pdpb.RequestHeader) (fence leadership.Fence, fenced bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	held := uint64(n.Ranges * min(replicas, n.Stores) / n.Stores)
	used := held * rangeBytes
	stats := &pdpb.StoreStats{StoreId: uint64(n.index + 1), Capacity: 2 * used, Available: used, UsedSize: used, RegionCount: uint32(held)}
	answer, err := leader.StoreHeartbeat(ctx, &pdpb.StoreHeartbeatRequest{Header: header, Stats: stats})
	fence, fenced = pdext.FenceOf(answer.GetHeader())
	return fence, fenced, refusal(answer, err)
}
