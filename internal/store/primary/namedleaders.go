package primary

import (
	"context"
	"slices"
	"sync"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/store/rangedesc"
)

// maxNamedLeaders is enough for the ranges that are contended at one time.
const maxNamedLeaders = 1024

// namedLeaders is the coordinator's last answers to findLeader. It is safe for concurrent use.
type namedLeaders struct {
	mu sync.Mutex
	// named has the latest answer last.
	named []namedLeader
}

type namedLeader struct {
	region *metapb.Region
	node   uint64
}

func (l namedLeader) holds(position []byte) bool {
	return rangedesc.Descriptor{Region: l.region}.Contains(position)
}

func (l *namedLeaders) Add(region *metapb.Region, node uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.named = slices.DeleteFunc(l.named, func(old namedLeader) bool {
		return old.region.GetId() == region.GetId()
	})
	if len(l.named) == maxNamedLeaders {
		l.named = slices.Delete(l.named, 0, 1)
	}
	l.named = append(l.named, namedLeader{region, node})
}

// at is the node that was last named for a position, or 0.
func (l *namedLeaders) at(position []byte) uint64 { return l.latestAt(position).node }

// latestAt is the last answer for a position, or the zero value.
func (l *namedLeaders) latestAt(position []byte) namedLeader {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, named := range slices.Backward(l.named) {
		if named.holds(position) {
			return named
		}
	}
	return namedLeader{}
}

func (l *namedLeaders) forget(position []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.named = slices.DeleteFunc(l.named, func(old namedLeader) bool { return old.holds(position) })
}

// regionAt returns the range of a position, or nil if it is unknown. A question goes to a leader
// that either the coordinator or a replica here has named, so one of them has given the bounds.
func (a *Asker) regionAt(ctx context.Context, position []byte) *metapb.Region {
	if region := a.NamedLeaders.latestAt(position).region; region != nil {
		return region
	}
	region, _, _ := a.Locate(ctx, position)
	return region
}
