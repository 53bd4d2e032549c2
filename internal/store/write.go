package store

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/store/bancheck"
	"github.com/ledgerline/meridian/internal/store/kvapi"
	"github.com/ledgerline/meridian/internal/store/mvcc"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// write is a client's command on its way through a range. It takes three steps: the loop admits it,
// the loop proposes it, and the client's own goroutine releases its answer.
type write struct {
	route   kvapi.Route
	command []byte
	// request is nil if the command does not decode. That is refused when it is applied.
	request mvcc.Write
	// leave gives back the write's room in writeQueues. If isTaken, the loop will call it.
	leave   func()
	isTaken atomic.Bool

	// The loop sets these, and release reads them only once the loop has given an outcome.
	check  bancheck.Check
	region *metapb.Region
}

// Propose implements kvapi.Ranges.
func (s *ranges) Propose(
	ctx context.Context, route kvapi.Route, command []byte,
) (written mvcc.Result, err error) {
	leave, err := s.largeWrites.enter(ctx, route.GetRegionId(), len(command))
	if err != nil {
		return mvcc.Result{}, err
	}
	w := &write{route: route, command: command, leave: leave}
	defer w.end(ctx)
	w.request, _ = mvcc.Decode(command)
	err = s.with(func(p *process) (err error) {
		written, err = w.run(ctx, p)
		return err
	})
	return written, err
}

// end lets a large write whose caller has given up keep its room, since Raft still has its bytes.
func (w *write) end(ctx context.Context) {
	if w.isTaken.Load() && ctx.Err() != nil {
		time.AfterFunc(maxAbandonedStay, w.leave)
	} else {
		w.leave()
	}
}

// take fails for a large write that may have given back its room before the loop came to it.
func (w *write) take(ctx context.Context) error {
	if len(w.command) <= smallWriteBytes {
		return nil
	}
	w.isTaken.Store(true)
	return ctx.Err()
}

func (w *write) run(ctx context.Context, p *process) (mvcc.Result, error) {
	if err := checkMayDropRawKeys(w.request, p.formatLevel()); err != nil {
		return mvcc.Result{}, err
	}
	began := p.Machine.Now()
	inLoop := func(n *node, r *replica, finish func(outcome)) {
		if err := w.admit(ctx, n, r); err != nil {
			w.leave()
			finish(outcome{err: err})
			return
		}
		w.propose(n, r, finish)
	}
	result := p.withReplica(ctx, w.route, len(w.command), inLoop)
	if err := w.release(ctx, p.bans, result); err != nil {
		return mvcc.Result{}, err
	}
	p.meter.Add(w.route.RegionId, mvcc.Load{}, result.written.Load, p.Machine.Now()-began)
	return result.written, nil
}

// admit refuses a transaction that spans a rebuild, and begins the ban check.
func (w *write) admit(ctx context.Context, n *node, r *replica) error {
	if err := w.take(ctx); err != nil {
		return err
	}
	if err := n.rebuilds.checkSpansRebuild(ctx, r, w.request); err != nil {
		return err
	}
	w.check = n.beginBanCheck(ctx, r, true)
	return nil
}

// propose gives the command to Raft. finish is called when it has been applied, or cannot be.
func (w *write) propose(n *node, r *replica, finish func(outcome)) {
	entry := wire.Proposal{Version: w.route.RegionEpoch.GetVersion(), Write: w.command}
	n.propose(r, entry, func(result outcome) {
		w.leave()
		w.region = r.Region
		result.written.LedSince = r.ledSince
		finish(result)
	})
}

// release returns nil once the client may be told of its success. The range must first be known not
// to have been given up, and rebuilt without this write.
func (w *write) release(ctx context.Context, bans *bancheck.Gate, result outcome) error {
	if result.err != nil {
		return result.err
	}
	if !bans.Await(ctx, w.check, w.region) {
		return errOutcomeUnknown
	}
	return nil
}
