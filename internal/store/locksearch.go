package store

import (
	"bytes"
	"context"
	"fmt"
	"sort"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/store/mvcc"
	"github.com/ledgerline/meridian/nodekit/model"
)

// searchLocks finds the keys outside some spans whose fate is decided inside them. It reads a
// snapshot outside the loop, and looks at followers too, since the other nodes may be the lost
// ones.
func (p *process) searchLocks(ctx context.Context, s pdext.LockSearch) (*pdext.Locks, error) {
	if s.Cluster != p.Cluster || s.Node != p.id {
		return nil, fmt.Errorf("this is node %d of cluster %d", p.id, p.Cluster)
	}
	ctx, cancel := context.WithTimeout(ctx, pdext.LockSearchTime)
	defer cancel()
	snapshot := p.volume.DB.NewSnapshot()
	defer snapshot.Close()
	found := new(pdext.Locks)
	size := 0
	goOn := func() bool {
		return size < pdext.MaxLockBytes && ctx.Err() == nil && p.backgroundCtx.Err() == nil
	}
	visit := func(position []byte, l *kvrpcpb.LockInfo) {
		writes := l.LockType != kvrpcpb.Op_Lock
		if writes && covers(s.Spans, keycodec.Encode(l.PrimaryLock)) && !covers(s.Spans, position) {
			found.Keys = append(found.Keys, bytes.Clone(position))
			size += len(position)
		}
	}
	var err error
	found.StoppedAt, found.IsComplete, err = mvcc.SearchLocks(snapshot, goOn, visit)
	return found, err
}

// covers takes spans that are in order, and do not overlap.
func covers(spans []pdext.Span, position []byte) bool {
	i := sort.Search(len(spans), func(i int) bool {
		return model.BeforeEnd(position, spans[i].End)
	})
	return i < len(spans) && bytes.Compare(spans[i].Start, position) <= 0
}
