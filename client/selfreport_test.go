package client

import (
	"hash/maphash"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/ledgerline/meridian/client/fastlane"
)

func TestAReportedPercentileIsNeverTooLowAndAtMostASixteenthTooHigh(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		micros := rapid.SliceOfN(rapid.Uint32(), 1, 300).Draw(t, "waits")
		var counts waitCounts
		for _, wait := range micros {
			// With 100 requests in each answer, no percentile's rank needs rounding.
			counts.add(time.Duration(wait)*time.Microsecond, 100)
		}
		slices.Sort(micros)
		for _, percent := range []int{50, 99} {
			want := time.Duration(micros[(percent*len(micros)+99)/100-1]) * time.Microsecond
			got := counts.percentile(float64(percent))
			if got < want || got > want+want/16 {
				t.Fatalf("percentile %d is %v, and not %v", percent, want, got)
			}
		}
	})
}

func TestAReportCoversOnlyTheTimeSinceTheLast(t *testing.T) {
	var r selfReporter
	r.waits.add(time.Millisecond, 7)
	if first := r.next(time.Second, 0); first.Requests != 7 || first.P99Wait != time.Millisecond {
		t.Errorf("the first report is %+v", first)
	}
	stalled := r.next(3*time.Second, time.Second)
	if stalled.Period != 2*time.Second || stalled.Requests != 0 || stalled.P99Wait != 0 ||
		stalled.LongestWait != time.Second {
		t.Errorf("the report in a stall is %+v", stalled)
	}
	r.waits.add(10*time.Microsecond, 1)
	r.waits.add(time.Second, 1)
	if next := r.next(5*time.Second, 0); next.MedianWait != 10*time.Microsecond {
		t.Errorf("the next report is %+v", next)
	}
}

func TestANodeIsReportedOnlyWhileItsCallsKeepFailing(t *testing.T) {
	const answer = -1
	for name, c := range map[string]struct {
		// events are the seconds at which calls are lost.
		events    []time.Duration
		at        time.Duration
		isFailing bool
	}{
		"losses go on":          {[]time.Duration{0, 4, 8}, 9, true},
		"one timeout":           {[]time.Duration{8}, 9, false},
		"two timeouts":          {[]time.Duration{0, 8}, 9, false},
		"a short burst":         {[]time.Duration{0, 1, 2, 3}, 9, false},
		"an answer between":     {[]time.Duration{0, 2, answer, 4, 6, 8}, 9, false},
		"an answer since":       {[]time.Duration{0, 4, 8, answer}, 9, false},
		"no calls since":        {[]time.Duration{0, 4, 8}, 19, false},
		"losses that are apart": {[]time.Duration{0, 60, 120}, 121, false},
	} {
		var calls lostCalls
		for _, second := range c.events {
			if second == answer {
				calls.noteAnswer(4)
			} else {
				calls.noteLoss(second*time.Second, 4)
			}
			calls.noteAnswer(5)
		}
		if failing := calls.failing(c.at * time.Second); (len(failing) > 0) != c.isFailing {
			t.Errorf("with %s, the report has %v", name, failing)
		}
	}
}

func TestAReportIsReadableHoweverManyNodesFail(t *testing.T) {
	var r selfReporter
	if err := r.introduce("", "east", maphash.MakeSeed()); err != nil {
		t.Fatal(err)
	}
	for second := range time.Duration(10) {
		for node := range uint64(2 * maxStreaks) {
			r.calls.noteLoss(second*time.Second, node)
		}
	}
	var read fastlane.SelfReport
	read.Parse(r.next(10*time.Second, 0).Append(nil))
	if len(read.Failing) != fastlane.MaxFailingNodes || len(r.calls.streaks) != maxStreaks ||
		!strings.HasSuffix(read.Name, "@"+hostname) || read.Zone != "east" {
		t.Errorf("of %d streaks, the report is %+v", len(r.calls.streaks), read)
	}
}

func TestAGatewaysNameIsPrintableText(t *testing.T) {
	for _, name := range []string{"a\nb", "\x1b[2J", "\xff", strings.Repeat("é", 65)} {
		err := new(selfReporter).introduce(name, "", maphash.MakeSeed())
		if err == nil || !strings.Contains(err.Error(), "WithName") {
			t.Errorf("%q: %v", name, err)
		}
		if fitted := fit(name, 127); len(fitted) > 127 || !fastlane.IsPrintable(fitted) {
			t.Errorf("as a default, %q becomes %q", name, fitted)
		}
	}
	var r selfReporter
	if err := r.introduce(" 支付 7\r\n", "", maphash.MakeSeed()); r.report.Name != "支付 7" {
		t.Errorf("the name is %q: %v", r.report.Name, err)
	}
}

func TestAGatewayReportsTheReleaseHoweverItWasBuilt(t *testing.T) {
	var r selfReporter
	if err := r.introduce("", "", maphash.MakeSeed()); r.report.Version != release {
		t.Errorf("the version is %q: %v", r.report.Version, err)
	}
}

func BenchmarkCountingAWait(b *testing.B) {
	var counts waitCounts
	for wait := time.Duration(0); b.Loop(); wait += 997 {
		counts.add(wait%(20*time.Millisecond), 3)
	}
}
