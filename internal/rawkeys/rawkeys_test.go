package rawkeys_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/rawkeys"
	"github.com/ledgerline/meridian/internal/store/layout"
)

// A layout's filler is raw keys, so these tests need no release that writes such keys. Package
// upgrade has the test on data which one has written.

const prefix = "old/"

var withPrefix = rawkeys.Conversion{Prefix: []byte(prefix)}

func quietly(string, int64) {}

type scene struct {
	*cluster.Cluster
	t   *testing.T
	ctx context.Context
	db  *txn.DB
	// keys and values are the raw keys, in order.
	keys, values [][]byte
}

func start(t *testing.T, stores, ranges, fillerBytes int) *scene {
	t.Parallel()
	flags := []string{"--filler-bytes", fmt.Sprint(fillerBytes)}
	c := labtest.Start(t, cluster.Config{
		Members: 1, Stores: stores, Ranges: ranges,
		Flags: map[cluster.Role][]string{cluster.Store: flags},
	})
	s := &scene{Cluster: c, t: t, ctx: t.Context(), db: labtest.DB(t, c)}
	l := layout.Layout{Nodes: stores, Racks: stores, Ranges: ranges, FillerBytes: fillerBytes}
	for r := range l.Share() {
		for key, value := range l.Filler(r) {
			s.keys = append(s.keys, key)
			s.values = append(s.values, bytes.Clone(value))
		}
	}
	return s
}

func (s *scene) open(interceptors ...grpc.UnaryClientInterceptor) *rawkeys.Cluster {
	c, err := rawkeys.Open(labtest.Context(s.t), s.Addrs(), nil, interceptors...)
	labtest.Must(s.t, err)
	s.t.Cleanup(c.Close)
	return c
}

func (s *scene) copyOf(i int) []byte { return append([]byte(prefix), s.keys[i]...) }

func (s *scene) copies() []txn.Pair {
	t, err := s.db.Begin(s.ctx)
	labtest.Must(s.t, err)
	pairs, err := t.Scan(s.ctx, []byte(prefix), []byte("old0"), 0)
	labtest.Must(s.t, err)
	return pairs
}

// expectCopies requires a copy of each raw key from the first-th on, and no other.
func (s *scene) expectCopies(first int) {
	s.t.Helper()
	pairs := s.copies()
	if len(pairs) != len(s.keys)-first {
		s.t.Fatalf("there are %d copies, and not %d", len(pairs), len(s.keys)-first)
	}
	for i, pair := range pairs {
		at := first + i
		if !bytes.Equal(pair.Key, s.copyOf(at)) || !bytes.Equal(pair.Value, s.values[at]) {
			s.t.Fatalf("copy %d is wrong, and has the key %q", i, pair.Key)
		}
	}
}

func expectRefusal(t *testing.T, why string, _ rawkeys.Report, err error) {
	t.Helper()
	if _, isRefused := errors.AsType[rawkeys.Refusal](err); !isRefused ||
		!strings.Contains(err.Error(), why) {
		t.Fatalf("it should be refused with %q, but ends with %v", why, err)
	}
}

// dyingAfter is a process that dies just after so many calls, before it has the last one's answer.
func dyingAfter(calls int64, die context.CancelFunc) grpc.UnaryClientInterceptor {
	var made atomic.Int64
	return func(
		ctx context.Context, method string, request, reply any, conn *grpc.ClientConn,
		call grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		if made.Load() < calls {
			err := call(ctx, method, request, reply, conn, options...)
			if isWaitForLock(reply) || made.Add(1) < calls {
				return err
			}
		}
		die()
		return status.Error(codes.Unavailable, "the process has died")
	}
}

// isWaitForLock picks the calls that dyingAfter does not count. Their number depends on the
// machine's speed, so the deaths would skip some steps of the command, or all.
func isWaitForLock(reply any) bool {
	prewritten, _ := reply.(*kvrpcpb.PrewriteResponse)
	_, isStatus := reply.(*kvrpcpb.CheckTxnStatusResponse)
	return isStatus || len(prewritten.GetErrors()) > 0
}

// untilDone runs a command that dies one call later each time, and returns the count of deaths.
func (s *scene) untilDone(run func(context.Context, *rawkeys.Cluster) error) (deaths int64) {
	for ; ; deaths++ {
		ctx, die := context.WithCancel(s.ctx)
		err := run(ctx, s.open(dyingAfter(deaths+1, die)))
		hasDied := ctx.Err() != nil
		die()
		if err == nil {
			return deaths
		}
		if !hasDied {
			s.t.Fatalf("after %d deaths: %v", deaths, err)
		}
	}
}

// Meanwhile an application deletes the first copy as soon as it exists, and that must stay deleted.
func TestAConversionAndADropGoOnAfterEveryCrash(t *testing.T) {
	s := start(t, 1, 4, 20_000)
	labtest.Await(t, func() error { return s.db.Delete(s.ctx, []byte("any")) })
	hasDeleted := false
	deaths := s.untilDone(func(ctx context.Context, c *rawkeys.Cluster) error {
		report, err := c.Convert(ctx, withPrefix, quietly)
		if err == nil && (report.Keys != int64(len(s.keys)) || report.Earlier == 0) {
			t.Errorf("of %d keys, the report is %+v", len(s.keys), report)
		}
		if !hasDeleted && len(s.copies()) > 0 {
			labtest.Must(t, s.db.Delete(s.ctx, s.copyOf(0)))
			hasDeleted = true
		}
		return err
	})
	s.expectCopies(1)
	deaths += s.untilDone(func(ctx context.Context, c *rawkeys.Cluster) error {
		_, err := c.Drop(ctx, quietly)
		return err
	})
	s.expectCopies(1)
	// The last run may have died after its last write, and is then repeated.
	if again, err := s.open().Drop(s.ctx, quietly); err != nil || again.Uncopied != 1 {
		t.Errorf("a repeated drop gives %+v, %v", again, err)
	}
	left, err := s.open().Discard(s.ctx, quietly)
	record, _ := s.db.Get(s.ctx, []byte(rawkeys.RecordKey))
	// The raw key of the deleted copy has stayed.
	if err != nil || left.Keys != 1 || record != nil || deaths < 15 {
		t.Errorf("after %d deaths, %d raw keys and the record %q are left: %v",
			deaths, left.Keys, record, err)
	}
}

func TestAConversionOverwritesNothing(t *testing.T) {
	s := start(t, 1, 3, 20_000)
	last := s.copyOf(len(s.keys) - 1)
	labtest.Await(t, func() error { return s.db.Put(s.ctx, last, []byte("mine")) })
	c := s.open()
	report, err := c.Convert(s.ctx, withPrefix, quietly)
	expectRefusal(t, "is not overwritten", report, err)
	if written := len(s.copies()) - 1; written != 0 {
		t.Fatalf("%d keys were written before the refusal", written)
	}

	// This time the key is written after the conversion has last looked at it.
	labtest.Must(t, s.db.Delete(s.ctx, last))
	intrude := sync.OnceFunc(func() { labtest.Must(t, s.db.Put(s.ctx, last, []byte("mine"))) })
	report, err = s.open(func(
		ctx context.Context, method string, request, reply any, conn *grpc.ClientConn,
		call grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		if prewrite, ok := request.(*kvrpcpb.PrewriteRequest); ok &&
			bytes.Equal(prewrite.PrimaryLock, s.copyOf(len(s.keys)*2/3)) {
			intrude()
		}
		return call(ctx, method, request, reply, conn, options...)
	}).Convert(s.ctx, withPrefix, quietly)
	expectRefusal(t, "is not overwritten", report, err)
	if value, err := s.db.Get(s.ctx, last); string(value) != "mine" {
		t.Fatalf("the application's key holds %.20q: %v", value, err)
	}
	report, err = c.Drop(s.ctx, quietly)
	expectRefusal(t, "not all been converted", report, err)

	labtest.Must(t, s.db.Delete(s.ctx, last))
	afresh := rawkeys.Conversion{Prefix: []byte(prefix), StartOver: true}
	report, err = c.Convert(s.ctx, afresh, quietly)
	expectRefusal(t, "leave out --start-over", report, err)
	_, err = c.Convert(s.ctx, withPrefix, quietly)
	labtest.Must(t, err)
	s.expectCopies(0)
}

func TestAnotherRunsCopiesAreNoObstacle(t *testing.T) {
	s := start(t, 1, 3, 20_000)
	overtake := sync.OnceFunc(func() {
		_, err := s.open().Convert(s.ctx, withPrefix, quietly)
		labtest.Must(t, err)
	})
	// The search for obstacles has then read only the first range.
	_, err := s.open().Convert(s.ctx, withPrefix, func(string, int64) { overtake() })
	labtest.Must(t, err)
	s.expectCopies(0)
}

func TestStartingOverErasesNoProgressThatAnotherRunHasMadeMeanwhile(t *testing.T) {
	s := start(t, 1, 3, 20_000)
	afresh := rawkeys.Conversion{Prefix: []byte(prefix), StartOver: true}
	overtake := sync.OnceFunc(func() {
		_, err := s.open().Convert(s.ctx, afresh, quietly)
		labtest.Must(t, err)
	})
	report, err := s.open().Convert(s.ctx, afresh, func(_ string, keys int64) {
		if keys == int64(len(s.keys)) {
			overtake() // The search for obstacles has just ended.
		}
	})
	labtest.Must(t, err)
	if report.Earlier != int64(len(s.keys)) {
		t.Errorf("it went on after %d keys, and not after the other run's", report.Earlier)
	}
	s.expectCopies(0)
}

// A copy can be lost with its range, or be deleted by mistake. Its raw key is then the only one.
func TestADropKeepsTheRawKeysWhoseCopiesAreGone(t *testing.T) {
	s := start(t, 1, 3, 20_000)
	labtest.Await(t, func() error { return s.db.Delete(s.ctx, []byte("any")) })
	c := s.open()
	_, err := c.Convert(s.ctx, withPrefix, quietly)
	labtest.Must(t, err)
	lost, err := s.db.DeleteSpan(s.ctx, s.copyOf(2), s.copyOf(len(s.keys)-2))
	labtest.Must(t, err)
	if again, err := c.Convert(s.ctx, withPrefix, quietly); again.Uncopied != int64(lost) {
		t.Errorf("%d copies were gone, and a repeated conversion reports %+v, %v", lost, again, err)
	}
	dropped, err := c.Drop(s.ctx, quietly)
	labtest.Must(t, err)
	// An application may have meant those deletions, so a mere repeat must not undo them.
	repeated, err := c.Convert(s.ctx, withPrefix, quietly)
	if dropped.Uncopied > 0 {
		expectRefusal(t, "--start-over", repeated, err)
	}
	if revived := len(s.copies()) - (len(s.keys) - lost); revived != 0 {
		t.Fatalf("a repeated conversion has revived %d keys", revived)
	}
	_, err = c.Convert(s.ctx, rawkeys.Conversion{Prefix: []byte(prefix), StartOver: true}, quietly)
	labtest.Must(t, err)
	s.expectCopies(0)
	if dropped.Uncopied != int64(lost) {
		t.Errorf("%d copies were gone, and the drop reports %+v", lost, dropped)
	}
}

func TestADropFinishesAnInterruptedDiscard(t *testing.T) {
	s := start(t, 1, 3, 20_000)
	_, err := s.open().Convert(s.ctx, withPrefix, quietly)
	labtest.Must(t, err)
	ctx, interrupt := context.WithCancel(s.ctx)
	defer interrupt()
	if _, err := s.open().Discard(ctx, func(_ string, keys int64) {
		if keys == int64(len(s.keys)) {
			interrupt() // Only the last page is left.
		}
	}); err == nil {
		t.Fatal("the discard was not interrupted")
	}
	_, err = s.open().Drop(s.ctx, quietly)
	labtest.Must(t, err)
	s.expectCopies(0)
}

func TestKeysThatAreTooLargeAreNeitherSkippedSilentlyNorDropped(t *testing.T) {
	s := start(t, 1, 1, 20_000)
	c := s.open()
	how := rawkeys.Conversion{Prefix: make([]byte, txn.MaxKeyBytes)}
	report, err := c.Convert(s.ctx, how, quietly)
	expectRefusal(t, "--leave-oversized", report, err)
	how.LeaveOversized = true
	converted, errConvert := c.Convert(s.ctx, how, quietly)
	dropped, errDrop := c.Drop(s.ctx, quietly)
	left, errDiscard := c.Discard(s.ctx, quietly)
	labtest.Must(t, errors.Join(errConvert, errDrop, errDiscard))
	if all := int64(len(s.keys)); converted.Left != all || dropped.Left != all || left.Keys != all {
		t.Errorf("of %d keys: %+v, then %+v, and then %+v", all, converted, dropped, left)
	}
}

func TestAKeyThatANodeWasNotAskedForIsNotCopied(t *testing.T) {
	s := start(t, 1, 2, 5000)
	_, err := s.open(func(
		ctx context.Context, method string, request, reply any, conn *grpc.ClientConn,
		call grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		err := call(ctx, method, request, reply, conn, options...)
		scan, isScan := request.(*kvrpcpb.RawScanRequest)
		if isScan && len(scan.StartKey) == 0 {
			pairs := &reply.(*kvrpcpb.RawScanResponse).Kvs
			*pairs = append(*pairs, &kvrpcpb.KvPair{Key: []byte("z"), Value: []byte("forged")})
		}
		return err
	}).Convert(s.ctx, withPrefix, quietly)
	if !strings.Contains(fmt.Sprint(err), "not asked for") {
		t.Errorf("the forged key is taken: %v", err)
	}
}

// Two commands run at once while a node is killed. Each range has several pages.
func TestCommandsConvertManyPagesThroughAFailure(t *testing.T) {
	const fillerBytes = 20 << 20
	s := start(t, 3, 2, fillerBytes)
	run := func(args ...string) (report rawkeys.Report, _ error) {
		said, err := labtest.Run(t, append(args, "--json", "--addr", s.AddrFlag())...)
		return report, errors.Join(err, json.Unmarshal([]byte(said), &report))
	}
	var runs sync.WaitGroup
	for range 2 {
		runs.Go(func() {
			report, err := run("raw", "convert", "--prefix", prefix)
			if err != nil || report.Keys != int64(len(s.keys)) {
				t.Errorf("of %d keys, the report is %+v: %v", len(s.keys), report, err)
			}
		})
	}
	labtest.Await(t, func() error {
		if value, err := s.db.Get(s.ctx, s.copyOf(0)); value == nil {
			return fmt.Errorf("nothing has been copied: %v", err)
		}
		return nil
	})
	s.Stores[0].Kill()
	runs.Wait()
	s.expectCopies(0)
	if report, err := run("raw", "drop", "--yes"); err != nil || report.Keys != int64(len(s.keys)) {
		t.Fatalf("of %d keys, the drop reports %+v: %v", len(s.keys), report, err)
	}
	s.expectCopies(0)
}

// The values are large, so their tombstones are too few to start a compaction. Only tables are
// counted: a layout writes its filler in one batch, and Pebble keeps that log file for reuse.
func TestADropGivesTheDiskSpaceBack(t *testing.T) {
	const fillerBytes = 100 << 20
	s := start(t, 1, 1, fillerBytes)
	awaitTables := func(least, most int64) {
		labtest.Await(t, func() error {
			tables, _ := filepath.Glob(filepath.Join(s.Stores[0].DataDir(), "current", "*.sst"))
			var used int64
			for _, table := range tables {
				if info, err := os.Stat(table); err == nil {
					used += info.Size()
				}
			}
			if used < least || used > most {
				return fmt.Errorf("the tables hold %d MB", used>>20)
			}
			return nil
		})
	}
	awaitTables(fillerBytes, math.MaxInt64)
	_, err := s.open().Discard(s.ctx, quietly)
	labtest.Must(t, err)
	awaitTables(0, fillerBytes/10)
}

func TestEachSafeguardOfRawKeysIsMissedWhenRemoved(t *testing.T) {
	for name, m := range map[string]struct {
		test string
		mutant.Mutant
	}{
		"an existing key": {"TestAConversionOverwritesNothing", mutant.Mutant{
			File: "convert.go", Old: "; exists ||", New: "; (false && exists) ||",
			Says: "should be refused",
		}},
		"another run's copy": {"TestAnotherRunsCopies", mutant.Mutant{
			File: "convert.go", Old: "\tif isRefused {", New: "\tif false {",
			Says: "exists, and is not overwritten",
		}},
		"an unfinished conversion": {"TestAConversionOverwritesNothing", mutant.Mutant{
			File: "drop.go", Old: "r == nil || r.Stage == copying", New: "r == nil",
			Says: "not all been converted",
		}},
		"a key that is left raw": {"TestKeysThatAreTooLarge", mutant.Mutant{
			File: "drop.go", Old: "report.Left++", New: "keys = append(keys, p.Key)",
			Says: "of 5 keys",
		}},
		"a copy that is gone": {"TestADropKeepsTheRawKeys", mutant.Mutant{
			File: "drop.go", Old: "; isCopied {", New: "; isCopied || true {",
			Says: "copies, and not",
		}},
		"a foreign key": {"TestAKeyThatANodeWasNotAskedFor", mutant.Mutant{
			File: "scan.go", Old: "(len(end) > 0 && bytes", New: "(len(end) < 0 && bytes",
			Says: "the forged key is taken",
		}},
	} {
		t.Run(name, func(t *testing.T) {
			m.File = "internal/rawkeys/" + m.File
			m.CaughtBy(t, "./internal/rawkeys", m.test)
		})
	}
}
