package torture

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/lab/onekey"
)

// This file serves the checks that write and read keys of their own, directly at chosen replicas.

// laggingClock counts up from the last timestamp that the coordinator gave. The checks thus go on
// while the members are down, and their requests tell a node as little as a slow client's would.
type laggingClock struct {
	mu   sync.Mutex
	last uint64
}

func (c *laggingClock) follow(ctx context.Context, f *frontend) error {
	ts, err := onekey.FromCoordinator(f, f.header)(ctx)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.last = max(c.last, ts)
	return err
}

func (c *laggingClock) next(context.Context) (uint64, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.last++
	return c.last, nil
}

// firstKeyOf is the lowest key in a range.
func firstKeyOf(r *metapb.Region) []byte {
	key, _, _ := keycodec.Decode(r.StartKey)
	return key
}

// probeKey is a key near the start of a range. It has a zero byte, as no workload's key has.
func probeKey(r *metapb.Region, suffix string) []byte {
	return slices.Concat(firstKeyOf(r), []byte{0}, []byte(suffix))
}

// refusalIn returns the region error of a call that a replica has refused, or nil.
func refusalIn(err error) *errorpb.Error {
	if refusal, ok := errors.AsType[*onekey.Refusal](err); ok {
		return refusal.Reason
	}
	return nil
}
