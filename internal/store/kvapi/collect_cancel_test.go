package kvapi_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/store/kvapi"
	"github.com/ledgerline/meridian/internal/store/mvcc"
)

// watchedReader calls a function before each search of a database.
type watchedReader struct {
	pebble.Reader
	beforeSearch func()
}

func (r watchedReader) NewIter(options *pebble.IterOptions) (*pebble.Iterator, error) {
	r.beforeSearch()
	return r.Reader.NewIter(options)
}

// The safe point has moved, so a node searches its rows for old versions. There are none. SIGTERM
// cancels the search just after it has begun, and the node cannot stop until it ends. A real node
// has billions of rows, so the test counts the blocks that are read from then on.
func TestANodeStopsOnSIGTERMWhileItLooksForOldVersions(t *testing.T) {
	const rows = 200_000
	db := must(pebble.Open("", &pebble.Options{FS: vfs.NewMem()}))
	defer db.Close()
	record := must((&kvrpcpb.MvccWrite{Type: kvrpcpb.Op_Put, StartTs: 1}).Marshal())
	batch := db.NewBatch()
	for row := range rows {
		// This is the key of a version that was committed at timestamp 2.
		key, _ := mvcc.Span(keycodec.Encode(fmt.Appendf(nil, "row/%08d", row)), nil)
		ok(batch.Set(binary.BigEndian.AppendUint64(append(key, 'v'), ^uint64(2)), record, nil))
	}
	ok(batch.Commit(pebble.NoSync))
	ok(db.Flush())
	ok(db.Compact(t.Context(), nil, []byte{0xff}, false))
	blocksRead := func() int64 {
		cache := db.Metrics().BlockCache
		return cache.Hits + cache.Misses
	}

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	before := blocksRead()
	_ = kvapi.Collect(ctx, nil, watchedReader{db, cancel}, 100)
	if blocks := blocksRead() - before; blocks > 500 {
		t.Errorf("a search of %d rows read %d blocks after it was cancelled", rows, blocks)
	}
}
