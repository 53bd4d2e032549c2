package kvapi

import (
	"context"
	"errors"
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/store/mvcc"
)

// oneRange is a node with one range. It records the read that it is asked to pass on.
type oneRange struct {
	slowLog
	server *server
	// oracle is the oracle's time in ms.
	oracle   int64
	passedOn uint64
	failure  error
}

func atMillis(millis int64) uint64 { return uint64(timestamp.At(1_000_000 + millis)) }

func newOneRange(t *testing.T) *oneRange {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })
	r := &oneRange{slowLog: slowLog{db: db}}
	issued := NewIssued(func() time.Duration { return 0 },
		func(context.Context) (uint64, error) { return atMillis(r.oracle), nil })
	_ = issued.Refresh(t.Context())
	r.server = &server{ranges: r, issued: issued, reads: readMarks{issued: issued}}
	return r
}

func (r *oneRange) Raise(_ context.Context, _ Txn, readTS uint64) error {
	r.passedOn = readTS
	return r.failure
}

func (r *oneRange) Leading([]byte) (Route, bool) { return new(kvrpcpb.Context), true }

func (r *oneRange) Read(
	_ context.Context, _ Route, read func(pebble.Reader, mvcc.Range) (mvcc.Load, error),
) error {
	_, err := read(r.db, mvcc.Range{})
	return err
}

// prewrite locks a key for the transaction that began at 10 ms, and whose primary key is "a".
func (r *oneRange) prewrite(key string) error {
	_, err := r.server.prewrite(context.Background(), &kvrpcpb.PrewriteRequest{
		PrimaryLock: []byte("a"), StartVersion: atMillis(10), MinCommitTs: atMillis(10) + 1,
		Mutations: []*kvrpcpb.Mutation{{Key: []byte(key)}}, LockTtl: 20_000,
	})
	return err
}

func TestTheReadsThatMissedASecondaryLockArePassedOn(t *testing.T) {
	get := func(key string, millis int64) any {
		return &kvrpcpb.GetRequest{Key: []byte(key), Version: atMillis(millis)}
	}
	otherKey := "n"
	for hash := hashKeys([]byte(otherKey))[0]; ; hash = hashKeys([]byte(otherKey))[0] {
		if hash != hashKeys([]byte("m"))[0] && hash != hashRange(nil) {
			break
		}
		otherKey += "n"
	}
	for name, c := range map[string]struct {
		before, during any
		tookOver       bool
		failure        error
		// want is the time in ms that is passed on, or 0 for none. The oracle is at 3010.
		want    int64
		refused bool
	}{
		"no read":          {},
		"its own read":     {before: get("m", 10)},
		"of another key":   {before: get(otherKey, 50)},
		"an earlier read":  {before: get("m", 50), want: 50},
		"a read meanwhile": {during: get("m", 50), want: 50},
		"a batch": {want: 50, before: &kvrpcpb.BatchGetRequest{
			Keys: [][]byte{[]byte("z"), []byte("m")}, Version: atMillis(50),
		}},
		"a scan":                {want: 50, before: &kvrpcpb.ScanRequest{Version: atMillis(50)}},
		"a new leader":          {tookOver: true, want: 3010},
		"the oracle has jumped": {before: get("m", 3000), want: 3010},
		"an invented read":      {before: get("m", 60_000), want: 3010},
		"to a silent node": {
			before: get("m", 50), failure: errors.New("no answer"), want: 50, refused: true,
		},
	} {
		r := newOneRange(t)
		r.oracle = 3010
		r.failure = c.failure
		if c.tookOver {
			r.ledSince = r.server.issued.Mark()
		}
		r.server.reads.note(c.before)
		r.meanwhile = func() { r.server.reads.note(c.during) }
		if err := r.prewrite("m"); (err != nil) != c.refused {
			t.Errorf("%s: the prewrite got %v", name, err)
		}
		var want uint64
		if c.want != 0 {
			want = atMillis(c.want)
		}
		if r.passedOn != want {
			t.Errorf("%s: %d was passed on, and not %d", name, r.passedOn, want)
		}
	}
}

func TestAReadThatIsPassedOnRaisesOnlyAPrimaryLock(t *testing.T) {
	for name, c := range map[string]struct {
		key, when    string
		readTS, want uint64
	}{
		"an earlier lock":  {"a", "after", atMillis(90), atMillis(90)},
		"a later lock":     {"a", "before", atMillis(90), atMillis(90)},
		"one in the log":   {"a", "during", atMillis(90), atMillis(90)},
		"an invented read": {"a", "after", math.MaxUint64, atMillis(90)},
		"a secondary lock": {"m", "after", atMillis(90), atMillis(10)},
	} {
		r := newOneRange(t)
		raiseIf := func(when string) {
			if when != c.when {
				return
			}
			r.oracle = 90
			err := r.server.reads.raiseHere(t.Context(), r, Txn{atMillis(10), c.key}, c.readTS)
			if err != nil {
				t.Errorf("%s: %v", name, err)
			}
		}
		raiseIf("before")
		r.meanwhile = func() { raiseIf("during") }
		if err := r.prewrite(c.key); err != nil {
			t.Fatal(err)
		}
		raiseIf("after")
		lock := firstLock(r.db, atMillis(20))
		if got := lock.GetMinCommitTs(); got != c.want+1 {
			t.Errorf("%s: min_commit_ts is %d, and not %d", name, got, c.want+1)
		}
	}
}
