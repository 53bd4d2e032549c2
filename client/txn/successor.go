package txn

// A leader that is frozen or cut off leaves a call unanswered, and so does one that is only busy. A
// short timeout would add repeats to the load of the second. So a late call is left to run, while
// the range's other replicas are asked whether one of them leads now.

import (
	"context"
	"errors"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/client"
)

const (
	// lateCall is when the first probes leave. They also make the replicas challenge their leader,
	// which they replace about 600 ms later if it is silent.
	lateCall = 200 * time.Millisecond
	// A probe is repeated after an eighth of its call's age. It waits at least lateCall while the
	// replica still follows the called node, and otherwise electionPause.
	electionPause = 25 * time.Millisecond
	probeTimeout  = time.Second
)

// superseded is why a call was given up: another node leads its range.
type superseded struct{ by uint64 }

func (superseded) Error() string { return "another replica has taken over" }

// watchForSuccessor cancels a call once another replica leads, until stop is called or ctx ends.
func (t target) watchForSuccessor(
	ctx context.Context, cancel context.CancelCauseFunc,
) (stop func() bool) {
	delay := lateCall
	if t.conn.isSuperseded.Load() {
		delay = 0
	}
	return time.AfterFunc(delay, func() {
		for _, other := range t.route.Replicas {
			if other != t.replica {
				go t.awaitTakeoverBy(ctx, other, cancel) // Some others may be silent too.
			}
		}
	}).Stop
}

func (t target) awaitTakeoverBy(
	ctx context.Context, other client.Replica, cancel context.CancelCauseFunc,
) {
	began := time.Now()
	for ctx.Err() == nil {
		leads, pause := t.probe(ctx, other)
		if leads {
			t.conn.isSuperseded.Store(true)
			cancel(superseded{other.Node})
		}
		select {
		case <-time.After(max(pause, time.Since(began)/8)):
		case <-ctx.Done():
		}
	}
}

// probe says whether a replica leads, and how soon that may change. It reads the empty key, which
// only a leader would look for.
func (t target) probe(ctx context.Context, other client.Replica) (leads bool, pause time.Duration) {
	to, err := t.db.targetAt(t.route, other)
	if err != nil {
		return false, lateCall
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	request := &kvrpcpb.GetRequest{Context: to.header(), Version: t.db.newest.Load()}
	reply, err := to.node.KvGet(ctx, request)
	refused := reply.GetRegionError()
	if err != nil || refused.GetNotLeader().GetLeader().GetStoreId() == t.replica.Node {
		return false, lateCall
	}
	leads = refused == nil || refused.KeyNotInRegion != nil || refused.EpochNotMatch != nil
	return leads, electionPause
}

// successorIn returns the node for which a call was given up, or 0.
func successorIn(err error) uint64 {
	var s superseded
	errors.As(err, &s)
	return s.by
}
