package reports

import (
	"context"
	"iter"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

const retryPause = 100 * time.Millisecond

// node is one made-up storage node, with connections of its own.
type node struct {
	*Fleet
	// changed says that Fleet.ChangeSome has changed one of the node's ranges.
	changed chan struct{}

	index  int
	dialer port.Dialer
	// process is nil unless the node has a Machine.
	process *process
	// announceReady tells the fleet, once, that the node has prepared its first reports.
	announceReady func()
	// halt stops what launch started, and waits for it.
	halt func()

	members *members
	listed  protocol.NodeList
	// digest is nil until the node has reported everything once. It describes digestEra.
	digest    *rangemap.Digest
	digestEra era
	// reportedAfter is from the start of the first reports until the leader had sent a receipt for
	// the last of them. It is zero until then.
	reportedAfter atomic.Int64
	// windows counts the load windows that have ended.
	windows int
}

func (n *node) id() uint64 { return uint64(n.index + 1) }

func (n *node) describe() *metapb.Store {
	store := n.store(n.index)
	protocol.SetJoin(store, protocol.Join{IDFloor: n.rangeID(n.Ranges)})
	if n.process != nil {
		protocol.AddAbilities(store, protocol.AllAbilities)
	}
	return store
}

// join registers the node. It tries again for a while, since the leader may change meanwhile.
func (n *node) join(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	request := &pdpb.PutStoreRequest{Header: n.header(), Store: n.describe()}
	if n.process != nil {
		n.process.addClaim(request)
	}
	n.members = newMembers(n.dialer)
	defer n.members.close()
	for {
		var answer *pdpb.PutStoreResponse
		leader, err := n.members.findLeader(ctx, n.config.Addrs)
		if err == nil {
			answer, err = leader.pd.PutStore(ctx, request)
		}
		if err != nil && machine.Sleep(ctx, retryPause) {
			continue
		}
		err = refusal(answer, err)
		if err == nil && n.process != nil {
			n.process.takeGrant(answer)
		}
		return err
	}
}

func (n *node) launch() {
	ctx, cancel := context.WithCancel(n.life)
	done := make(chan struct{})
	n.halt = func() {
		cancel()
		<-done
	}
	n.running.Go(func() error {
		defer close(done)
		return n.runUntilDone(ctx)
	})
}

// runUntilDone reports to one leader after another until ctx ends. It returns an error only if the
// node never gets ready. A later failure shows when the routes are read back.
func (n *node) runUntilDone(ctx context.Context) error {
	n.members = newMembers(n.dialer)
	defer n.members.close()
	var leader leaderConn
	for began := time.Now(); ctx.Err() == nil; {
		var err error
		if leader.pd == nil {
			leader, err = n.members.findLeader(ctx, n.config.Addrs)
		}
		if err == nil {
			leader, err = n.serveTerm(ctx, leader)
		}
		if n.digest == nil && ctx.Err() == nil && time.Since(began) > progressTimeout {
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
		found <- n.members.awaitSuccessor(ctx, leader, n.config.Plain)
	}()
	err = n.reportTo(ctx, leader)
	machine.Sleep(ctx, retryPause)
	cancel()
	return <-found, err
}

func (n *node) digestOf(now era) *rangemap.Digest {
	if n.digest == nil || n.digestEra != now {
		n.digest = new(rangemap.Digest)
		n.digestEra = now
		for i := range n.led(n.index, now) {
			n.digest.Add(new(protocol.RangeOfReport(n.report(i, now))))
		}
	}
	return n.digest
}

func (n *node) isBusy(i int) bool { return i/n.Stores < busyRanges }

func (n *node) isDueInWindow(i int) bool {
	turns := plainRefreshWindows
	if n.packed.Load() {
		turns = refreshWindows
	}
	return n.isBusy(i) || (i/n.Stores+n.windows)%turns == 0
}

// messages yields the reports of those of the node's ranges that are due.
func (n *node) messages(
	header *pdpb.RequestHeader, now era, isDue func(i int) bool,
) iter.Seq[*pdpb.RegionHeartbeatRequest] {
	return func(yield func(*pdpb.RegionHeartbeatRequest) bool) {
		var pack []*pdpb.RegionHeartbeatRequest
		for i := range n.led(n.index, now) {
			if !isDue(i) {
				continue
			}
			message := n.report(i, now)
			message.Header = header
			if n.packed.Load() {
				pack = append(pack, message)
				if len(pack) < protocol.PackSize {
					continue
				}
				message = protocol.Pack(header, pack)
				pack = nil
			}
			if !yield(message) {
				return
			}
		}
		if len(pack) > 0 {
			yield(protocol.Pack(header, pack))
		}
	}
}
