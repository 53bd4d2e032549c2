package kvapi

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/internal/store/mvcc"
)

// loneRange has all keys, and refuses every command after the first few.
type loneRange struct {
	Ranges
	db      *pebble.DB
	allowed int
	applied []*kvrpcpb.RawDeleteRangeRequest
}

func (r *loneRange) Read(
	_ context.Context, _ Route, read func(pebble.Reader, mvcc.Range) (mvcc.Load, error),
) error {
	_, err := read(r.db, mvcc.Range{})
	return err
}

func (r *loneRange) Propose(_ context.Context, _ Route, command []byte) (mvcc.Result, error) {
	if len(r.applied) == r.allowed {
		return mvcc.Result{}, &Refusal{&errorpb.Error{NotLeader: new(errorpb.NotLeader)}}
	}
	batch := r.db.NewIndexedBatch()
	defer batch.Close()
	result, err := mvcc.Apply(batch, new(mvcc.Range), command)
	r.applied = append(r.applied, result.Request.(*kvrpcpb.RawDeleteRangeRequest))
	return result, errors.Join(err, batch.Commit(pebble.NoSync))
}

// One key lies at each end of a span that is full of tombstones.
func TestALargeDeleteRangeIsProposedInPortions(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), MemTableSize: 64 << 20})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	for allowed := range 3 {
		batch := db.NewBatch()
		for row := range 100_000 {
			key, _ := mvcc.Span(fmt.Appendf(nil, "m%06d", row), nil)
			_ = batch.Delete(key, nil)
		}
		err := errors.Join(mvcc.Seed(batch, []byte("b"), nil), mvcc.Seed(batch, []byte("y"), nil),
			batch.Commit(pebble.NoSync))
		if err != nil {
			t.Fatal(err)
		}
		ranges := &loneRange{db: db, allowed: allowed}
		s := &server{ranges: ranges, issued: new(Issued)}
		reply, err := s.RawDeleteRange(t.Context(), &kvrpcpb.RawDeleteRangeRequest{
			Context: new(kvrpcpb.Context), StartKey: []byte("a"), EndKey: []byte("z"),
		})
		// A region error says that nothing was deleted.
		if err != nil || (reply.RegionError != nil) != (allowed == 0) ||
			(reply.Error != "") != (allowed == 1) {
			t.Fatalf("with %d commands allowed, the reply is %v (%v)", allowed, reply, err)
		}
		if allowed < 2 {
			continue
		}
		var spans string
		for _, portion := range ranges.applied {
			spans += fmt.Sprintf("%q-%q %t, ", portion.StartKey, portion.EndKey,
				portion.Context != nil)
		}
		if want := `"a"-"b\x00" true, "y"-"z" false, `; spans != want {
			t.Errorf("the commands are %swant %s", spans, want)
		}
	}
}
