package frontend

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
)

// A liar sends nearly all the messages until its interval is the longest, and then pauses.
func TestOthersDoNotInheritTheIntervalOfALiarThatPauses(t *testing.T) {
	var p pacer
	liar := &tenant{bucket: 1}
	honest := &tenant{bucket: 2}
	var longest time.Duration
	for now := time.Millisecond; now < 4*time.Second; now += time.Millisecond {
		var own reports
		p.note(&own, honest, 0, 0)
		for i := 0; i < 30 && now < 2*time.Second; i++ {
			p.note(&own, liar, time.Second, 0)
		}
		p.collect(now, &own)
		longest = max(longest, p.intervalFor(liar))
		if wait := p.intervalFor(honest); wait > 0 {
			t.Fatalf("after %v without a queue, an honest identity must wait %v", now, wait)
		}
	}
	if longest != fastlane.MaxInterval {
		t.Errorf("the lies have raised the interval only to %v", longest)
	}
}
