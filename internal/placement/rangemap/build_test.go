package rangemap

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"pgregory.net/rapid"

	"github.com/ledgerline/meridian/nodekit/model"
)

func build(runs ...*SortedRun) (*Map, []byte) {
	var parts []*Part
	for _, share := range DivideRuns(runs) {
		parts = append(parts, LayOut(share))
	}
	return Build(slices.Values(parts), len(parts), func(tasks ...func()) {
		var running sync.WaitGroup
		for _, task := range tasks {
			running.Go(task)
		}
		running.Wait()
	})
}

// Some reports are saved, with the tombstones of a map that learned them. All come after the load.
func TestABuiltMapEqualsOneThatLearnedTheSameRoutes(t *testing.T) {
	defer func(shipped int) { leafLen = shipped }(leafLen)
	defer func(shipped int) { partLen = shipped }(partLen)
	leafLen = 4
	rapid.Check(t, func(t *rapid.T) {
		partLen = rapid.IntRange(3, 30).Draw(t, "partLen")
		w := drawWorld(t)
		order := rapid.Permutation(w.reports).Draw(t, "order")
		learned := mapOfNodes(worldNodes)
		var runs []*SortedRun
		saved := order[:rapid.IntRange(1, len(order)).Draw(t, "saved")]
		for some := range slices.Chunk(saved, 7) {
			before := learned.Stamp()
			var encoded []byte
			for _, r := range some {
				learned.LearnLatest(r)
				encoded = r.Append(encoded)
			}
			encoded, _ = learned.AppendRoutes(encoded, before, 1<<20)
			run, _ := SortRoutes(encoded)
			runs = append(runs, run)
		}
		built, leftOver := build(runs...)
		m := mapOfNodes(worldNodes)
		_, _ = m.ConfirmDigest(worldNodes, new(Digest), 0) // This gives the node buckets.
		if !m.Adopt(built) || model.Decode(leftOver, m.LearnLatest) != nil || m.Adopt(New()) {
			t.Fatal("exactly an empty map must adopt")
		}
		expectSame(t, m, learned)
		for _, r := range saved {
			for now := range m.Scan(r.Start, r.End) {
				if now.Epoch.Version < r.Epoch.Version {
					t.Fatalf("%sis older than %s", describe(now), describe(r))
				}
			}
		}
		for _, r := range order {
			_ = m.Report(r)
			_ = learned.Report(r)
		}
		expectSame(t, m, learned)
	})
}

func expectSame(t *rapid.T, got, want *Map) {
	audit(t, got)
	exported, _ := got.AppendRoutes(nil, 0, 1<<20)
	reader := New()
	_ = model.Decode(exported, reader.Learn)
	for _, m := range []*Map{got, reader} {
		if describe(all(m)...) != describe(all(want)...) {
			t.Fatalf("got:\n%swant:\n%s", describe(all(m)...), describe(all(want)...))
		}
	}
	if got.Bytes() != want.Bytes() || got.MaxRangeBytes() != want.MaxRangeBytes() {
		t.Fatal("the totals differ")
	}
	for _, n := range got.Nodes() {
		var digest Digest
		for _, r := range all(want) {
			if r.Leader == n.ID {
				digest.Add(&r)
			}
			if got.HighestID() < uint64(r.ID) {
				t.Fatalf("the highest ID is below %d", r.ID)
			}
		}
		if differing, _ := got.ConfirmDigest(n.ID, &digest, 0); differing != (BucketSet{}) {
			t.Fatalf("the digest of node %d differs", n.ID)
		}
	}
	if got.FreshLen() != got.Len() {
		t.Fatal("the digests have not confirmed every range")
	}
	got.BeginTerm(0)
}

func TestABuiltMapHasTheSizeThatWasSavedLast(t *testing.T) {
	var runs []*SortedRun
	for _, size := range []int64{2 << 20, 3 << 20, 1 << 20} {
		r := simple(1, "", "", 1, false)
		r.Bytes = size
		run, _ := SortRoutes(r.Append(nil))
		runs = append(runs, run)
	}
	if built, leftOver := build(runs...); built.Bytes() != 1<<20 || len(leftOver) > 0 {
		t.Errorf("the range has %d bytes, and %d are left over", built.Bytes(), len(leftOver))
	}
}

// Each split of the last range leaves a route in the file that covers all later ranges.
func TestOldWideRoutesLeaveNoOthersOver(t *testing.T) {
	const count = 1000
	var encoded, old []byte
	for i := range uint64(count) {
		start := fmt.Sprintf("k%04d", i)
		wide := simple(RangeID(i+1), start, "", i+1, false)
		narrow := simple(RangeID(i+1), start, fmt.Sprintf("k%04d", i+1), i+2, false)
		encoded = narrow.Append(wide.Append(encoded))
		old = wide.Append(old)
	}
	run, _ := SortRoutes(encoded)
	built, leftOver := build(run)
	if built.Len() != count || !slices.Equal(leftOver, old) {
		t.Errorf("%d of %d ranges were built", built.Len(), count)
	}
}

func TestATombstoneEvictsOlderRoutesThatCameAfterAPurge(t *testing.T) {
	m := New()
	m.Learn(simple(1, "", "", 9, false))
	tombstone := Range{ID: 2, Epoch: Epoch{Version: 5}}
	m.Learn(tombstone)
	m.Forget(nil, nil)
	m.Learn(simple(3, "", "", 4, false))
	m.Learn(tombstone)
	if m.Len() != 0 {
		t.Error("a route has outlived a later tombstone")
	}
}
