package load

import (
	"bytes"
	"context"
	"errors"
	"math"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// scripted is a gateway that leaves each request to a function.
type scripted func(tag uint64) error

func (s scripted) request(tag uint64) error { return s(tag) }
func (s scripted) close()                   {}

// planFor is a short load on gateways that call serve.
func planFor(serve func(w *worker, tag uint64) error) Plan {
	return Plan{
		Gateways: 4, Rate: 5000, Duration: 200 * time.Millisecond,
		dial: func(_ context.Context, _ []string, w *worker) (gateway, error) {
			return scripted(func(tag uint64) error { return serve(w, tag) }), nil
		},
	}
}

// counting serves each request with the next number after from, as changed by twist.
func counting(from uint64, twist func(uint64) uint64) Plan {
	return planFor(func(w *worker, tag uint64) error {
		from++
		w.answer(tag, twist(from), nil)
		return nil
	})
}

func honest(ts uint64) uint64 { return ts }

func mustRun(t *testing.T, plan Plan) *Result {
	t.Helper()
	result, err := Run(t.Context(), plan)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func TestAnHonestCounterPasses(t *testing.T) {
	t.Parallel()
	r := mustRun(t, counting(0, honest))
	// 1,000 requests are expected, give or take 32.
	if r.Err() != nil || r.Unanswered > 0 || r.Answered < 750 || r.Answered > 1250 ||
		r.Seconds != 0.2 {
		t.Fatalf("%v%v", r, r.Err())
	}
	var inTimeline int64
	for _, m := range r.Timeline {
		inTimeline += m.Count
	}
	if inTimeline != r.Answered {
		t.Fatalf("the timeline has %d of %d answers", inTimeline, r.Answered)
	}
}

func TestATimestampThatGoesBackIsCaughtThoughUnique(t *testing.T) {
	t.Parallel()
	r := mustRun(t, counting(0, func(n uint64) uint64 {
		if n == 100 {
			return 2*98 + 1
		}
		return 2 * n
	}))
	if r.Violations != 1 ||
		!strings.Contains(r.FirstViolation, "197 answered a request sent after 198") ||
		r.Err() == nil {
		t.Fatalf("%d violations: %s", r.Violations, r.FirstViolation)
	}
}

func TestADuplicateIsCaughtThoughInOrder(t *testing.T) {
	t.Parallel()
	var asked, held uint64
	r := mustRun(t, planFor(func(w *worker, tag uint64) error {
		asked++
		switch asked {
		case 100:
			held = tag
		case 101: // Both were sent before either was answered, so their order is free.
			w.answer(held, asked, nil)
			fallthrough
		default:
			w.answer(tag, asked, nil)
		}
		return nil
	}))
	if r.Violations != 1 || r.FirstViolation != "timestamp 101 was given twice" {
		t.Fatalf("%d violations: %s", r.Violations, r.FirstViolation)
	}
}

func TestAWaitIncludesItsRetries(t *testing.T) {
	t.Parallel()
	const outage = 150 * time.Millisecond
	var ts uint64
	var failing time.Time
	r := mustRun(t, planFor(func(w *worker, tag uint64) error {
		if failing.IsZero() && w.requests[tag].due >= 0 {
			failing = time.Now()
		}
		if time.Since(failing) < outage {
			return errors.New("no leader")
		}
		ts++
		w.answer(tag, ts, nil)
		return nil
	}))
	if r.LongestStallMs < ms(outage) || r.Errors == 0 || r.FirstError != "no leader" ||
		r.Unanswered > 0 {
		t.Fatal(r)
	}
}

func TestUnansweredRequestsCount(t *testing.T) {
	t.Parallel()
	ctx, stop := context.WithCancel(t.Context())
	plan := planFor(func(*worker, uint64) error { return nil })
	var last Moment
	plan.Duration = 0
	plan.Watch = func(m Moment) {
		last = m
		stop()
	}
	r, err := Run(ctx, plan)
	if err != nil {
		t.Fatal(err)
	}
	if r.Unanswered == 0 || last.Overdue != r.Unanswered || r.P50Ms < ms(stopDrainTimeout) ||
		r.AchievedPerS != 0 || r.Err() == nil {
		t.Fatal(r)
	}
}

func TestAGatewayThatCannotConnectEndsTheRun(t *testing.T) {
	plan := planFor(nil)
	plan.dial = func(context.Context, []string, *worker) (gateway, error) {
		return nil, errors.New("refused")
	}
	_, err := Run(t.Context(), plan)
	if !errors.Is(err, ErrCannotConnect) || !strings.Contains(err.Error(), "refused") {
		t.Fatal(err)
	}
}

// together runs the plans as if on several machines.
func together(t *testing.T, ctx context.Context, plans ...Plan) []*Result {
	results := make([]*Result, len(plans))
	start := time.Now().Add(3 * time.Second)
	var running sync.WaitGroup
	for i, plan := range plans {
		plan.StartAt = start
		running.Go(func() {
			var err error
			results[i], err = Run(ctx, plan)
			if err != nil {
				t.Error(err)
			}
		})
	}
	running.Wait()
	if t.Failed() {
		t.FailNow()
	}
	return results
}

func TestMergeFindsWhatTwoMachinesBothGot(t *testing.T) {
	t.Parallel()
	even := counting(0, func(n uint64) uint64 { return 2 * n })
	odd := counting(0, func(n uint64) uint64 {
		if n == 50 {
			return 100
		}
		return 2*n - 1
	})
	even.Save = filepath.Join(t.TempDir(), "even")
	odd.Save = filepath.Join(t.TempDir(), "odd")
	alone := together(t, t.Context(), even, odd)
	merged, err := Merge([]string{even.Save, odd.Save}, tickLength)
	if err != nil {
		t.Fatal(err)
	}
	if alone[0].Violations+alone[1].Violations != 0 || merged.Violations != 1 {
		t.Fatalf("%v%v%v", alone[0], alone[1], merged)
	}
	if merged.Answered != alone[0].Answered+alone[1].Answered ||
		merged.LongestStallMs != max(alone[0].LongestStallMs, alone[1].LongestStallMs) {
		t.Fatalf("%v%v%v", alone[0], alone[1], merged)
	}
	first := merged.Phases[0]
	rest := merged.Phases[1]
	if first.Answered != merged.Timeline[0].Count ||
		first.Answered+rest.Answered != merged.Answered ||
		max(first.LongestStallMs, rest.LongestStallMs) != merged.LongestStallMs {
		t.Fatalf("the phases do not add up:\n%v", merged)
	}

	// A repeat is found exactly once, whether it is inside a saved sum or between two files.
	for _, inSum := range []int{1, 2} {
		files := []string{even.Save, odd.Save}
		sum := filepath.Join(t.TempDir(), "sum")
		if _, err := MergeAndSave(files[:inSum], sum); err != nil {
			t.Fatal(err)
		}
		again, err := Merge(append(files[inSum:], sum))
		if err != nil || again.Violations != 1 || again.Answered != merged.Answered ||
			again.P99Ms != merged.P99Ms {
			t.Fatalf("merging in two steps gave %v%v, and in one step %v", again, err, merged)
		}
	}

	whole, _ := os.ReadFile(odd.Save)
	os.WriteFile(odd.Save, whole[:len(whole)-20], 0o600)
	if _, err := Merge([]string{even.Save, odd.Save}); err == nil ||
		!strings.Contains(err.Error(), "cut short") {
		t.Fatalf("a truncated file gave %v", err)
	}
}

func TestAPassedTimestampExposesAMachineServedFromThePast(t *testing.T) {
	t.Parallel()
	freeAddr := func() string {
		conn, err := net.ListenPacket("udp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		return conn.LocalAddr().String()
	}
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	ahead := counting(1<<40, honest)
	behind := counting(0, honest)
	ahead.PassOn = freeAddr()
	behind.PassOn = freeAddr()
	ahead.PassTo = []string{behind.PassOn}
	behind.PassTo = []string{ahead.PassOn}
	ahead.Duration = 0
	behind.Duration = 0
	var aheadBegan, caught atomic.Bool
	ahead.Watch = func(Moment) { aheadBegan.Store(true) }
	behind.Watch = func(m Moment) {
		caught.Store(caught.Load() || m.Violations > 0)
		if caught.Load() && aheadBegan.Load() {
			stop()
		}
	}
	r := together(t, ctx, ahead, behind)
	if r[0].Violations != 0 || r[1].Violations == 0 || r[1].Passed == 0 {
		t.Fatalf("%v%v", r[0], r[1])
	}
}

func TestSharesAddUpToThePlan(t *testing.T) {
	plan := Plan{Gateways: 2500, Rate: 1.5e6, Skew: 1}
	ratesOf := func(worker int) []float64 {
		rates, _ := share{Plan: plan, Index: worker, Of: 21}.gateways()
		return rates
	}
	var gateways int
	var total float64
	for i := range 21 {
		for _, rate := range ratesOf(i) {
			gateways = gateways + 1
			total = total + rate
		}
	}
	first := ratesOf(0)[0]
	second := ratesOf(1)[0]
	if gateways != plan.Gateways || math.Abs(total-plan.Rate) > 1 || math.Abs(first-2*second) > 1 {
		t.Fatalf("%d gateways, %f a second, the hottest %f and %f", gateways, total, first, second)
	}
}

func TestTheLedgerForgetsOnlyWhatIsOld(t *testing.T) {
	var l seenSet
	l.add(5)
	l.add(1 << 30)
	l.age()
	if l.add(5) {
		t.Fatal("a recent timestamp was forgotten")
	}
	l.age()
	if len(l.young)+len(l.old) != 1 {
		t.Fatal("an old page was kept")
	}
}

func FuzzSavedRun(f *testing.F) {
	name := filepath.Join(f.TempDir(), "seed")
	file, err := createTickFile(name)
	if err != nil {
		f.Fatal(err)
	}
	seed := new(tick).reset()
	seed.saw(7)
	seed.waited(time.Millisecond)
	sum, _ := sumTicks([]*tick{seed})
	file.write(sum)
	file.close()
	whole, _ := os.ReadFile(name)
	f.Add(whole)
	f.Fuzz(func(t *testing.T, data []byte) {
		if run, err := readSavedRun("fuzz", bytes.NewReader(data)); err == nil {
			newMerge(true).all([]stream{run})
		}
	})
}

func FuzzCourier(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x00\x00\x00\x00\x01timestmp"))
	f.Fuzz(func(t *testing.T, note []byte) {
		c := &exchange{run: 1, highest: &highest{Uint64: new(atomic.Uint64)}}
		c.accept(note)
		if c.highest.Load() != 0 && !bytes.HasPrefix(note, []byte{0, 0, 0, 0, 0, 0, 0, 1}) {
			t.Fatal("a stray datagram was believed")
		}
	})
}

func TestALotteryGivesEachIndexItsShare(t *testing.T) {
	weights := []float64{50, 0, 25, 1, 10, 10, 4}
	l := newLottery(weights, 100)
	shares := make([]float64, len(l))
	for i, slot := range l {
		shares[i] += min(slot.share, 1)
		shares[slot.alias] += 1 - min(slot.share, 1)
	}
	for i, share := range shares {
		if got := 100 * share / float64(len(l)); math.Abs(got-weights[i]) > 1e-9 {
			t.Errorf("index %d gets %v%%, and not %v%%", i, got, weights[i])
		}
	}
}
