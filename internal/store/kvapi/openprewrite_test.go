package kvapi

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/store/mvcc"
)

// slowLog is one range, in which something can happen between a proposal and its application.
type slowLog struct {
	Ranges
	db        *pebble.DB
	meanwhile func()
	ledSince  uint64
}

func (l *slowLog) Propose(_ context.Context, _ Route, command []byte) (mvcc.Result, error) {
	if happen := l.meanwhile; happen != nil {
		l.meanwhile = nil
		happen()
	}
	batch := l.db.NewIndexedBatch()
	defer batch.Close()
	result, err := mvcc.Apply(batch, new(mvcc.Range), command)
	result.LedSince = l.ledSince
	return result, errors.Join(err, batch.Commit(pebble.NoSync))
}

func TestAPrimaryLockIsRaisedAboveTheReadsThatMissedIt(t *testing.T) {
	at := func(millis int64) uint64 { return uint64(timestamp.At(1_000_000 + millis)) }
	get := func(key string, millis int64) any {
		return &kvrpcpb.GetRequest{Key: []byte(key), Version: at(millis)}
	}
	for name, c := range map[string]struct {
		// before is read before the prewrite, and during is read while it is in the log.
		before, during any
		// The lock was made by an earlier try if repeats is set. tookOver makes the node begin to
		// lead after the oracle's last answer, which was 0.
		repeats, tookOver, cutOff bool
		// pauses stops the noting of reads once the prewrite is in the log.
		pauses bool
		// oracle is the oracle's time in ms. The lock must be just above want, or refused.
		oracle, want int64
		refused      bool
	}{
		"no read":          {oracle: 90},
		"an earlier read":  {before: get("m", 50), oracle: 90, want: 50},
		"a repeat":         {before: get("m", 50), repeats: true, oracle: 90, want: 50},
		"a read meanwhile": {during: get("m", 50), oracle: 90, want: 50},
		"of another key":   {during: get("n", 50), oracle: 90},
		"a batch meanwhile": {oracle: 90, want: 50, during: &kvrpcpb.BatchGetRequest{
			Keys: [][]byte{[]byte("z"), []byte("m")}, Version: at(50),
		}},
		"a scan meanwhile": {oracle: 90, want: 50, during: &kvrpcpb.ScanRequest{
			StartKey: []byte("a"), Version: at(50),
		}},
		"a reverse scan meanwhile": {oracle: 90, want: 50, during: &kvrpcpb.ScanRequest{
			StartKey: []byte("z"), EndKey: []byte("a"), Reverse: true, Version: at(50),
		}},
		"a read after client-go is refused": {
			pauses: true, during: get("m", 50), oracle: 90, want: 90,
		},
		"a new leader":           {tookOver: true, oracle: 90, want: 90},
		"a new leader, cut off":  {tookOver: true, cutOff: true, refused: true},
		"an old leader, cut off": {before: get("m", 50), cutOff: true, want: 50},
		"the oracle has jumped":  {before: get("m", 3000), oracle: 3010, want: 3010},
		"a jump while cut off":   {before: get("m", 3000), cutOff: true, want: 3000},
		"a long jump":            {during: get("m", 60_000), oracle: 60_010, want: 60_010},
	} {
		t.Run(name, func(t *testing.T) {
			db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
			if err != nil {
				t.Fatal(err)
			}
			defer db.Close()
			var oracle int64
			var failure error
			issued := NewIssued(func() time.Duration { return 0 },
				func(context.Context) (uint64, error) { return at(oracle), failure })
			_ = issued.Refresh(t.Context())
			log := &slowLog{db: db}
			s := &server{ranges: log, issued: issued, reads: readMarks{issued: issued}}
			prewrite := func() error {
				_, err := s.prewrite(t.Context(), &kvrpcpb.PrewriteRequest{
					PrimaryLock: []byte("m"), StartVersion: at(-10), MinCommitTs: at(-10) + 1,
					Mutations: []*kvrpcpb.Mutation{{Key: []byte("m")}},
				})
				return err
			}
			if c.repeats {
				_ = prewrite()
			}
			oracle = c.oracle
			if c.cutOff {
				failure = errors.New("cut off")
			}
			if c.tookOver {
				log.ledSince = issued.Mark()
			}
			s.reads.note(c.before)
			log.meanwhile = func() {
				if c.pauses {
					s.SetAdmission(Refused)
				}
				s.reads.note(c.during)
			}
			if err := prewrite(); (err != nil) != c.refused {
				t.Fatalf("the prewrite got %v", err)
			}
			lock := firstLock(db, at(0))
			if got := lock.GetMinCommitTs(); !c.refused && got != at(c.want)+1 {
				t.Errorf("min_commit_ts is %d, and not %d", got, at(c.want)+1)
			}
		})
	}
}

// A restore may set the oracle back as far as the last write, and so below later reads.
func TestAReadFromBeforeARestoreHoldsUpNoCommit(t *testing.T) {
	at := func(millis int64) uint64 { return uint64(timestamp.At(1_000_000 + millis)) }
	var oracle int64
	issued := NewIssued(func() time.Duration { return 0 },
		func(context.Context) (uint64, error) { return at(oracle), nil })
	marks := &readMarks{issued: issued}
	commitAbove := func(oracleMillis int64) uint64 {
		oracle = oracleMillis
		_ = issued.Refresh(t.Context())
		p, _ := marks.open(keySpan{})
		marks.close(p)
		above, err := marks.commitAbove(t.Context(), p, 0)
		if err != nil {
			t.Fatal(err)
		}
		return above
	}
	commitAbove(0)
	oracle = time.Hour.Milliseconds()
	_ = issued.Refresh(t.Context())
	marks.note(&kvrpcpb.GetRequest{Key: []byte("m"), Version: at(oracle)})
	if above := commitAbove(3000); above != at(3000) {
		t.Errorf("a commit must be above %d, and the oracle is at %d", above, at(3000))
	}
}
