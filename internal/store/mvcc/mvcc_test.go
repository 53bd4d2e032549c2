package mvcc

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"pgregory.net/rapid"

	"github.com/ledgerline/meridian/client/keycodec"
)

func openDB(t testing.TB) *pebble.DB {
	db, err := pebble.Open("", &pebble.Options{
		FS:                      vfs.NewMem(),
		BlockPropertyCollectors: []func() pebble.BlockPropertyCollector{NewLockCollector},
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })
	return db
}

func do(db *pebble.DB, r *Range, request any) (Result, error) {
	command, err := Command(request.(Write))
	if err != nil {
		return Read(db, *r, request, 1<<20)
	}
	batch := db.NewIndexedBatch()
	defer batch.Close()
	result, err := Apply(batch, r, command)
	if err != nil {
		return result, err
	}
	return result, batch.Commit(pebble.NoSync)
}

// requestOf reads a transcript's command. Its input is keys, or for a prewrite lines of "Op key
// value".
func requestOf(t *testing.T, d *datadriven.TestData) any {
	number := func(name string) (n uint64) {
		d.MaybeScanArgs(t, name, &n)
		return n
	}
	keys := bytes.Fields([]byte(d.Input))
	reader := &kvrpcpb.Context{
		ResolvedLocks:  []uint64{number("resolved")},
		CommittedLocks: []uint64{number("committed")},
	}
	switch d.Cmd {
	case "prewrite":
		request := &kvrpcpb.PrewriteRequest{
			PrimaryLock:  keys[1],
			StartVersion: number("ts"),
			MinCommitTs:  number("ts") + 1,
			LockTtl:      100,
		}
		for line := range strings.Lines(d.Input) {
			words := append(bytes.Fields([]byte(line)), nil)
			request.Mutations = append(request.Mutations, &kvrpcpb.Mutation{
				Op:    kvrpcpb.Op(kvrpcpb.Op_value[string(words[0])]),
				Key:   words[1],
				Value: words[2],
			})
		}
		return request
	case "commit":
		return &kvrpcpb.CommitRequest{
			Keys:          keys,
			StartVersion:  number("ts"),
			CommitVersion: number("at"),
		}
	case "rollback":
		return &kvrpcpb.BatchRollbackRequest{Keys: keys, StartVersion: number("ts")}
	case "status":
		return &kvrpcpb.CheckTxnStatusRequest{
			PrimaryKey:         keys[0],
			LockTs:             number("ts"),
			CallerStartTs:      number("caller"),
			CurrentTs:          number("ms") << logicalBits,
			RollbackIfNotExist: d.HasArg("force"),
		}
	case "resolve":
		return &kvrpcpb.ResolveLockRequest{
			Keys:          keys,
			StartVersion:  number("ts"),
			CommitVersion: number("at"),
		}
	case "heartbeat":
		return &kvrpcpb.TxnHeartBeatRequest{
			PrimaryLock:   keys[0],
			StartVersion:  number("ts"),
			AdviseLockTtl: number("ttl"),
		}
	case "collect":
		return &Garbage{Keys: keys, SafePoint: number("ts")}
	case "get":
		return &kvrpcpb.BatchGetRequest{Context: reader, Keys: keys, Version: number("ts")}
	case "locks":
		return &kvrpcpb.ScanLockRequest{MaxVersion: latest}
	}
	d.Fatalf(t, "unknown command %s", d.Cmd)
	return nil
}

// Rewrite the transcripts with -rewrite. The range holds the keys before "m".
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata/transcripts", func(t *testing.T, path string) {
		db := openDB(t)
		r := &Range{End: keycodec.Encode([]byte("m"))}
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			if d.Cmd == "stored" {
				entries := 0
				walk(db, nil, nil, func([]byte, int) bool { entries++; return true })
				garbage, _ := GarbageSearch{SafePoint: latest}.Find(t.Context(), db, 10)
				return fmt.Sprintf("%d entries, garbage in %s, marks %+v",
					entries, garbage, r.Watermarks)
			}
			result, err := do(db, r, requestOf(t, d))
			if err != nil {
				t.Fatal(err)
			}
			if result.Outside != nil {
				return "outside the range"
			}
			// Text protobuf is spaced unevenly.
			reply := strings.Join(strings.Fields(fmt.Sprint(result.Reply)), " ")
			if reply == "" || reply == "{}" {
				return "ok"
			}
			return strings.ReplaceAll(reply, " >", ">")
		})
	})
}

// Short strings of few and awkward bytes, so that prefixes, padding and markers collide.
var awkward = rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 0xf7, 0xf8, 0xff}), 0, 11)

func TestASpanHoldsExactlyItsRangesPositions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := Range{Start: awkward.Draw(t, "start"), End: awkward.Draw(t, "end")}
		position := awkward.Draw(t, "position")
		lower, upper := Span(r.Start, r.End)
		for _, key := range [][]byte{
			pebbleKey(position, kindLock), timedKey(position, kindVersion, 0),
		} {
			inSpan := bytes.Compare(lower, key) <= 0 && bytes.Compare(key, upper) < 0
			if inSpan != r.contains(position) {
				t.Fatalf("key %x in span: %v", key, inSpan)
			}
		}
		if _, ok := keyAt(keycodec.Bound(position)); !ok {
			t.Fatalf("a transactional client cannot decode the bound %x", keycodec.Bound(position))
		}
	})
}

func TestMiddleHalvesTheDataAndSparesASingleKey(t *testing.T) {
	db := openDB(t)
	Seed(db, []byte("k00"), nil)
	if middle, err := Middle(t.Context(), db, nil, nil); middle != nil || err != nil {
		t.Fatalf("one key was split at %q, %v", middle, err)
	}
	for i := range 100 {
		Seed(db, fmt.Appendf(nil, "k%02d", i), []byte("value"))
	}
	middle, err := Middle(t.Context(), db, nil, nil)
	if left, _, _ := Measure(db, nil, middle); err != nil || left < 49 || left > 51 {
		t.Fatalf("%d of 100 keys are before %q, %v", left, middle, err)
	}
}

func TestMiddleHasDataOnBothSides(t *testing.T) {
	db := openDB(t)
	for i := range 100 {
		Seed(db, fmt.Appendf(nil, "account/%06d", i), []byte("value"))
	}
	if middle, err := Middle(t.Context(), db, nil, nil); middle != nil || err != nil {
		t.Fatalf("raw keys with one prefix were split at %q, %v", middle, err)
	}
	Seed(db, []byte("a"), nil)
	middle, err := Middle(t.Context(), db, nil, nil)
	if left, _, _ := Measure(db, nil, middle); err != nil || left != 1 {
		t.Fatalf("%d keys are before %q, and only one can be split off: %v", left, middle, err)
	}
}

// Any command, from the log or as a client's request, must either fail to decode or stay inside its
// range.
func FuzzApply(f *testing.F) {
	for _, seed := range []Write{
		&kvrpcpb.PrewriteRequest{
			StartVersion: 1,
			Mutations:    []*kvrpcpb.Mutation{{Key: []byte("c")}, {Key: []byte("z")}},
		},
		&kvrpcpb.RawPutRequest{Key: []byte("c")},
		&kvrpcpb.RawDeleteRangeRequest{StartKey: []byte("c"), EndKey: []byte("d")},
		&kvrpcpb.DeleteRangeRequest{StartKey: []byte("c"), EndKey: []byte("d")},
		&Garbage{SafePoint: 5, Keys: [][]byte{[]byte("c")}},
	} {
		command, _ := Command(seed)
		f.Add(command)
	}
	db := openDB(f)
	for _, key := range []string{"a", "c", "z"} {
		Seed(db, []byte(key), nil)
	}
	f.Fuzz(func(t *testing.T, command []byte) {
		batch := db.NewIndexedBatch()
		r := Range{Start: []byte("b"), End: []byte("m")}
		defer batch.Close()
		Apply(batch, &r, command)
		for changes := batch.Reader(); ; {
			_, key, _, ok, _ := changes.Next()
			if !ok {
				return
			}
			if position, _, err := parseKey(key); err != nil || !r.contains(position) {
				t.Fatalf("wrote %q, %v", position, err)
			}
		}
	})
}

func FuzzStoredRecords(f *testing.F) {
	f.Add(pebbleKey([]byte("a"), kindLock))
	f.Add([]byte{2, 0x10, 5, 'v'})
	f.Fuzz(func(t *testing.T, record []byte) {
		decodeLock(record)
		parseKey(record)
	})
}

func FuzzRead(f *testing.F) {
	scan, _ := (&kvrpcpb.ScanRequest{StartKey: []byte("c"), Limit: 9, Version: 1 << 62}).Marshal()
	f.Add(scan)
	db := openDB(f)
	for _, key := range []string{"a-foreign", "c", "z-foreign"} {
		Seed(db, []byte(key), []byte(key))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		for _, request := range []interface{ Unmarshal([]byte) error }{
			new(kvrpcpb.GetRequest), new(kvrpcpb.BatchGetRequest), new(kvrpcpb.ScanRequest),
			new(kvrpcpb.ScanLockRequest),
			new(kvrpcpb.RawGetRequest), new(kvrpcpb.RawBatchGetRequest),
			new(kvrpcpb.RawScanRequest), new(kvrpcpb.RawChecksumRequest),
		} {
			if request.Unmarshal(encoded) != nil {
				continue
			}
			result, err := Read(db, Range{Start: []byte("b"), End: []byte("m")}, request, 1<<20)
			if err != nil ||
				(result.Outside == nil && strings.Contains(fmt.Sprint(result.Reply), "-foreign")) {
				t.Fatalf("%T %v read %v, %v", request, request, result.Reply, err)
			}
		}
	})
}
