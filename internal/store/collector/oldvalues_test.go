package collector

import (
	"bytes"
	"context"
	"fmt"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/store/mvcc"
)

// storedValues lists the transactions whose values are on the disk, the newest first.
func (r *oneRange) storedValues() (starts []string) {
	entries, err := r.db.NewIter(nil)
	labtest.Must(r.t, err)
	defer entries.Close()
	for ok := entries.First(); ok; ok = entries.Next() {
		if _, start, found := bytes.Cut(entries.Value(), []byte("value of ")); found {
			starts = append(starts, string(start))
		}
	}
	return starts
}

func TestAStalledSearchDropsOldValuesAndKeepsEveryOutcome(t *testing.T) {
	r, config := newOneRange(t)
	config.Replicas = func(context.Context) ([]Replica, error) {
		return []Replica{{Route: new(kvrpcpb.Context)}}, nil
	}
	key := []byte("k")
	ops := map[uint64]kvrpcpb.Op{30: kvrpcpb.Op_Lock, 50: kvrpcpb.Op_Del}
	for start := uint64(10); start <= 60; start += 10 {
		mutation := &kvrpcpb.Mutation{Op: ops[start], Key: key}
		if mutation.Op == kvrpcpb.Op_Put {
			mutation.Value = fmt.Append(nil, "value of ", start)
		}
		r.write(&kvrpcpb.PrewriteRequest{
			Mutations: []*kvrpcpb.Mutation{mutation}, PrimaryLock: key, StartVersion: start,
		})
		r.write(&kvrpcpb.CommitRequest{
			Keys: [][]byte{key}, StartVersion: start, CommitVersion: start + 1,
		})
	}
	c := &removal{Config: config, cleared: new(clearedPoint)}
	for _, step := range []struct {
		stalled uint64
		left    string
	}{{0, "[60 40 20 10]"}, {35, "[60 40 20]"}, {45, "[60 40]"}, {55, "[60]"}} {
		c.cleared.stalled.Store(step.stalled)
		labtest.Must(t, c.dropOldValues(t.Context()))
		left := fmt.Sprint(r.storedValues())
		if left != step.left || r.state.Horizon != step.stalled {
			t.Errorf("at %d, %s are left, and the horizon is %d",
				step.stalled, left, r.state.Horizon)
		}
	}
	for start := uint64(10); start <= 60; start += 10 {
		// Without a horizon, only the version itself gives the outcome, as in an older release.
		outcome, err := mvcc.OutcomeAt(r.db, mvcc.Range{}, key, start)
		if err != nil || outcome.CommitTS != start+1 {
			t.Errorf("the outcome of transaction %d is %+v (%v)", start, outcome, err)
		}
	}
}
