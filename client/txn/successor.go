package txn

// A leader that is frozen or cut off leaves a call unanswered, and so does one that is only busy. A
// short timeout would add repeats to the load of the second. So a late call is left to run, while
// the range's other replicas are asked whether one of them leads now. If their answers show that
// the range has gained replicas, the route is looked up again, and those are asked too.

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
	return time.AfterFunc(delay, func() { t.probeOthers(ctx, cancel) }).Stop
}

// probeOthers keeps asking every other replica that it learns of, until ctx ends.
func (t target) probeOthers(ctx context.Context, cancel context.CancelCauseFunc) {
	isStale := make(chan struct{}, 1)
	isProbed := map[client.Replica]bool{t.replica: true}
	for pause := time.Duration(0); ; pause = max(lateCall, min(2*pause, routePatience)) {
		for _, other := range t.route.Replicas {
			if !isProbed[other] {
				isProbed[other] = true
				go t.awaitTakeoverBy(ctx, other, cancel, isStale) // Some others may be silent too.
			}
		}
		if !sleep(ctx, pause) {
			return
		}
		select {
		case <-isStale:
		case <-ctx.Done():
			return
		}
		route, err := t.db.router.Refresh(ctx, t.route.Start)
		if err != nil {
			return
		}
		if route.Range != t.route.Range {
			cancel(superseded{}) // The range has been split or merged, so the call is in vain.
		}
		t.route = route
	}
}

func (t target) awaitTakeoverBy(
	ctx context.Context, other client.Replica, cancel context.CancelCauseFunc,
	isStale chan<- struct{},
) {
	began := time.Now()
	for pause := time.Duration(0); sleep(ctx, max(pause, time.Since(began)/8)); {
		pause = lateCall
		switch t.probe(ctx, other) {
		case leads:
			t.conn.isSuperseded.Store(true)
			cancel(superseded{other.Node})
		case elects:
			pause = electionPause
		case contradictsRoute:
			select {
			case isStale <- struct{}{}:
			default: // A lookup is due already.
			}
		}
	}
}

// sleep returns false if the context has ended.
func sleep(ctx context.Context, pause time.Duration) bool {
	select {
	case <-time.After(pause):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// standing is what a probe has shown of a replica.
type standing int

const (
	// unchanged is a replica that is silent, or still follows the called node.
	unchanged standing = iota
	elects
	leads
	// contradictsRoute is one that is gone, or follows a node which the route does not name.
	contradictsRoute
)

// probe reads the empty key, which only a leader would look for.
func (t target) probe(ctx context.Context, other client.Replica) standing {
	to, err := t.db.targetAt(t.route, other)
	if err != nil {
		return unchanged
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	request := &kvrpcpb.GetRequest{Context: to.header(), Version: t.db.newest.Load()}
	reply, err := to.node.KvGet(ctx, request)
	refused := reply.GetRegionError()
	named := refused.GetNotLeader().GetLeader().GetStoreId()
	isGone := refused.GetRegionNotFound() != nil || refused.GetStoreNotMatch() != nil
	switch {
	case err != nil || named == t.replica.Node:
		return unchanged
	case refused == nil || refused.KeyNotInRegion != nil || refused.EpochNotMatch != nil:
		return leads
	case isGone || (named != 0 && indexOf(t.route.Replicas, named) < 0):
		return contradictsRoute
	}
	return elects
}

// successorIn returns the node for which a call was given up, or 0.
func successorIn(err error) uint64 {
	var s superseded
	errors.As(err, &s)
	return s.by
}
