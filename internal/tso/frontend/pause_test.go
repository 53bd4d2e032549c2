package frontend

import (
	"testing"
	"time"
)

func TestOnlyAQueueThatAPauseHasLeftIsKeptFromThePacer(t *testing.T) {
	var w pauseWatch
	for _, burst := range []struct {
		what           string
		atMs, waitedMs int
		want           bool
	}{
		{"the first after an idle second", 1000, 1, false},
		{"one from a queue that grows", 1005, 5, false},
		{"one from a queue that has grown longer than a pause", 1010, 9, false},
		{"the first after a pause", 1100, 95, true},
		{"one that arrived late in that pause", 1104, 6, true},
		{"one that arrived after it", 1105, 4, false},
	} {
		got := w.sawPause(time.Duration(burst.atMs)*time.Millisecond,
			time.Duration(burst.waitedMs)*time.Millisecond)
		if got != burst.want {
			t.Errorf("%s: %v", burst.what, got)
		}
	}
}
