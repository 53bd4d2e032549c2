package rebuild

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// maxListedBytes bounds the keys in one answer to the operator. Further nodes count as unsearched.
const maxListedBytes = 1 << 20

// Dependents are the keys outside the rebuilt spans that may lose a write too. A transaction is
// acknowledged once its primary key is committed. If a rebuild loses that commit, the locks that
// are left on the transaction's other keys are rolled back.
type Dependents struct {
	// Keys are positions, in order.
	Keys       [][]byte
	Unsearched []Unsearched
}

// Unsearched says that a node may have more such keys, at the position From or above.
type Unsearched struct {
	Node rangemap.NodeID
	From []byte
}

// findDependents never fails, so that a slow disk cannot keep the dead keys out of service.
func (a *attempt) findDependents(ctx context.Context) (d Dependents) {
	spans := a.plan.deadSpans()
	if len(spans) == 0 {
		return d
	}
	ctx, cancel := context.WithTimeout(ctx, pdext.LockSearchTime+surveyTimeout)
	defer cancel()
	answers := make([]pdext.Locks, len(a.live))
	var calls sync.WaitGroup
	for i, n := range a.live {
		calls.Go(func() {
			search := pdext.LockSearch{Ballot: a.ballotFor(n), Spans: spans}
			err := a.call(ctx, n, pdext.LocksPath, search, &answers[i], maxLocksAnswerBytes)
			if err != nil {
				answers[i] = pdext.Locks{}
			}
		})
	}
	calls.Wait()
	size := 0
	for i, found := range answers {
		if size > maxListedBytes && len(found.Keys) > 0 {
			found = pdext.Locks{StoppedAt: found.Keys[0]}
		}
		for _, key := range found.Keys {
			d.Keys = append(d.Keys, key)
			size += len(key) + 1
		}
		if !found.IsComplete {
			d.Unsearched = append(d.Unsearched, Unsearched{a.live[i].ID, found.StoppedAt})
		}
	}
	slices.SortFunc(d.Keys, bytes.Compare)
	d.Keys = slices.CompactFunc(d.Keys, bytes.Equal)
	return d
}
