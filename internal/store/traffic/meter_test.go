package traffic

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/store/mvcc"
)

const keyCount = 100

func key(i int) []byte { return fmt.Appendf(nil, "k%03d", i) }

// scattered draws some of the keys, and sorts them as a client does.
func scattered(count int) (keys [][]byte) {
	for _, i := range slices.Sorted(slices.Values(rand.Perm(keyCount)[:count])) {
		keys = append(keys, key(i))
	}
	return keys
}

func prewrite(keys [][]byte, startTS uint64) *kvrpcpb.PrewriteRequest {
	request := &kvrpcpb.PrewriteRequest{PrimaryLock: keys[0], StartVersion: startTS}
	for _, k := range keys {
		request.Mutations = append(request.Mutations, &kvrpcpb.Mutation{Key: k, Value: k})
	}
	return request
}

// expectMiddle judges the median of many windows' split keys, whose standard error is about one
// key.
func expectMiddle(t *testing.T, load func(request int) mvcc.Load) {
	const windows = 101
	const requests = 2 * MaxSamples
	m := NewMeter()
	var middles [][]byte
	for range windows {
		for i := range requests {
			m.Add(1, load(i), mvcc.Load{}, time.Millisecond)
		}
		m.EndWindow()
		middles = append(middles, m.Of(1).BusiestMiddle(func([]byte) bool { return true }))
	}
	slices.SortFunc(middles, bytes.Compare)
	middle := middles[windows/2]
	if bytes.Compare(middle, keycodec.Encode(key(35))) < 0 ||
		bytes.Compare(middle, keycodec.Encode(key(65))) > 0 {
		t.Errorf("%d keys that are served evenly are split at %q", keyCount, middle)
	}
}

func TestTheSplitKeyHalvesTheKeysThatAreServed(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	labtest.Must(t, err)
	defer db.Close()
	write := func(request mvcc.Write, isKept bool) mvcc.Load {
		command, err := mvcc.Command(request)
		labtest.Must(t, err)
		batch := db.NewIndexedBatch()
		defer batch.Close()
		result, err := mvcc.Apply(batch, new(mvcc.Range), command)
		labtest.Must(t, err)
		if isKept {
			labtest.Must(t, batch.Commit(nil))
		}
		return result.Load
	}
	read := func(request any) mvcc.Load {
		result, err := mvcc.Read(db, mvcc.Range{}, request, 1<<20)
		labtest.Must(t, err)
		return result.Load
	}
	all := scattered(keyCount)
	write(prewrite(all, 1), true)
	write(&kvrpcpb.CommitRequest{Keys: all, StartVersion: 1, CommitVersion: 2}, true)
	batchGet := func(int) mvcc.Load {
		return read(&kvrpcpb.BatchGetRequest{Keys: scattered(20), Version: 3})
	}
	for name, load := range map[string]func(int) mvcc.Load{
		"batched reads":  batchGet,
		"batched writes": func(int) mvcc.Load { return write(prewrite(scattered(10), 3), false) },
		"scans": func(int) mvcc.Load {
			return read(&kvrpcpb.ScanRequest{Limit: keyCount, Version: 3})
		},
		"batches beside reads of one key": func(request int) mvcc.Load {
			if request%2 == 0 {
				return read(&kvrpcpb.GetRequest{Key: key(0), Version: 3})
			}
			return batchGet(request)
		},
	} {
		t.Run(name, func(t *testing.T) { expectMiddle(t, load) })
	}
}
