package store

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/store/kvapi"
	"github.com/ledgerline/meridian/internal/store/mvcc"
	"github.com/ledgerline/meridian/internal/store/resend"
)

// A raw write must not be carried out twice, although clients send it again. Package resend has the
// rules, and this file connects them to the log.

// errNewLeader says that a leader cannot judge a raw write yet, since an earlier copy of it may be
// among the entries that it has not applied.
var errNewLeader = errors.New("the leader has yet to apply its predecessors' writes")

// uptime is the node's count of ticks as a duration. It stands still while the process is paused.
func (n *node) uptime() time.Duration { return time.Duration(n.now) * tickInterval }

// proposeOnce is like propose, but refuses a raw write that may be a copy of an earlier one.
func (n *node) proposeOnce(r *replica, p proposal, raw resend.Write, finish func(outcome)) {
	if !raw.IsRaw() {
		n.propose(r, p, finish)
		return
	}
	if !r.serves() {
		finish(outcome{err: errNewLeader})
		return
	}
	if err := n.rawWrites.Begin(raw, r.Region.StartKey, r.Region.EndKey, n.uptime()); err != nil {
		finish(outcome{err: err})
		return
	}
	n.propose(r, p, func(result outcome) {
		_, refused := errors.AsType[*kvapi.Refusal](result.err)
		n.rawWrites.End(raw, refused || result.written.Outside != nil, n.uptime())
		finish(result)
	})
}

// redirectUnmarked replaces the error NotLeader where it would make an honest raw write fail.
//
// After NotLeader client-go marks the write as a retry, and a leader that has lately received the
// range, or has seen the same content, must then refuse it. After an EpochNotMatch that lists no
// ranges, the client asks the coordinator for the leader, and sends the write without a mark.
func (n *node) redirectUnmarked(route kvapi.Route, raw resend.Write, err error) error {
	refused, ok := errors.AsType[*kvapi.Refusal](err)
	if !ok || refused.Reason.NotLeader == nil || !raw.IsRaw() {
		return err
	}
	r := n.replicas[route.RegionId]
	isStockClient := kvapi.IsFromStockClient(route) // Other clients have no habit of marking.
	if r == nil || !isStockClient || !n.connectivity.isConnected(n.now) {
		return err
	}
	candidates := r.Region.Peers
	if leader := refused.Reason.NotLeader.Leader; leader != nil {
		candidates = []*metapb.Peer{leader}
	}
	now := n.uptime()
	isNew := func(p *metapb.Peer) bool { return now < n.newcomers[p.StoreId] }
	leaderIsNew := slices.ContainsFunc(candidates, isNew)
	if !n.rawWrites.ShouldStayUnmarked(raw, r.Region.StartKey, r.Region.EndKey, leaderIsNew, now) {
		return err
	}
	return refusal(errorpb.Error{
		Message:       "this replica does not lead: look up the range's route again",
		EpochNotMatch: new(errorpb.EpochNotMatch),
	})
}

// noteNewcomer notes that a node has just been given a replica, or may just have restarted.
func (n *node) noteNewcomer(node uint64) {
	now := n.uptime()
	maps.DeleteFunc(n.newcomers, func(_ uint64, until time.Duration) bool { return until <= now })
	n.newcomers[node] = now + resend.Window
}

// awaitServing returns once the range's leader has applied all that its predecessors committed, as
// it must for any read.
func (n *node) awaitServing(ctx context.Context, route kvapi.Route) error {
	v := n.readSnapshot(ctx, route)
	if v.err != nil {
		return v.err
	}
	return v.snapshot.Close()
}

// watchAnswer expects a copy of a batch if its answer is lost on the wire. A DeleteRange is left
// out, because it may take further steps before it is answered.
func (n *node) watchAnswer(ctx context.Context, request any, raw resend.Write, at time.Duration) {
	switch request.(type) {
	case *kvrpcpb.RawBatchPutRequest, *kvrpcpb.RawBatchDeleteRequest:
		port.OnLostAnswer(ctx, func() { n.rawWrites.Unanswered(raw, at) })
	}
}

// noteForeignWrite is for a write that this node has applied, but does not answer.
func (n *node) noteForeignWrite(written mvcc.Result) {
	if written.Outside == nil {
		n.rawWrites.Unanswered(resend.Describe(written.Request), n.uptime())
	}
}
