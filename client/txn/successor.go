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
	// lateCall is when the first probes leave. Each later round waits lateCall or an eighth of the
	// call's age, whichever is longer. Replicas take over a second to replace a silent leader.
	lateCall     = 250 * time.Millisecond
	probeTimeout = time.Second
)

// superseded is why a call was given up: another node leads its range.
type superseded struct{ by uint64 }

func (superseded) Error() string { return "another replica has taken over" }

// awaitSuccessor cancels a late call once another replica leads.
func (t target) awaitSuccessor(ctx context.Context, cancel context.CancelCauseFunc) {
	began := time.Now()
	for ctx.Err() == nil {
		for _, other := range t.route.Replicas {
			if other != t.replica && t.probe(ctx, other) {
				cancel(superseded{other.Node})
				return
			}
		}
		select {
		case <-time.After(max(lateCall, time.Since(began)/8)):
		case <-ctx.Done():
		}
	}
}

// probe says whether a replica leads. It reads the empty key, which only a leader would look for.
func (t target) probe(ctx context.Context, other client.Replica) bool {
	to, err := t.db.targetAt(t.route, other)
	if err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	request := &kvrpcpb.GetRequest{Context: to.header(), Version: t.db.newest.Load()}
	reply, err := to.node.KvGet(ctx, request)
	refused := reply.GetRegionError()
	return err == nil && (refused == nil || refused.KeyNotInRegion != nil ||
		refused.EpochNotMatch != nil)
}

// successorIn returns the node for which a call was given up, or 0.
func successorIn(err error) uint64 {
	var s superseded
	errors.As(err, &s)
	return s.by
}
