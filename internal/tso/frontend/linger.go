package frontend

import (
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
)

// trial selects a rival controller. f fixes the linger at x ms. e follows the pause's excess beyond
// x. d and s rise in rounds whose delay, or standing delay, is over x of the linger.
type trial struct {
	kind        string
	x, up, down float64
	// clip bounds the need, part replaces targetPart, and fill selects the size of a full batch.
	clip       float64
	part, fill int
}

var trialNow atomic.Pointer[trial]

var trialTime, trialLinger, trialExcess atomic.Int64

func init() {
	trialNow.Store(&trial{kind: "f"})
	path := os.Getenv("TRIAL")
	if path == "" {
		return
	}
	go func() {
		last := ""
		for range time.Tick(50 * time.Millisecond) {
			b, _ := os.ReadFile(path)
			t := new(trial)
			if n, _ := fmt.Sscan(strings.ReplaceAll(string(b), ",", " "), &t.kind, &t.x, &t.up, &t.down, &t.clip, &t.part, &t.fill); n < 2 {
				continue
			}
			trialNow.Store(t)
			if string(b) != last {
				last = string(b)
				trialTime.Store(0)
				trialLinger.Store(0)
				trialExcess.Store(0)
			}
			if n := float64(trialTime.Load()); n > 0 {
				_ = os.WriteFile(fmt.Sprint(path, ".", os.Getpid()), fmt.Appendf(nil, "%.1f+%.1f",
					float64(trialLinger.Load())/n/1e3, float64(trialExcess.Load())/n/1e3), 0o666)
			}
		}
	}()
}

func (r *reports) noteLingering(from *tenant, lingers bool) {
	if lingers {
		r[from.bucket].lingering++
	}
}

func (r *reports) mostlyLinger() bool {
	var all, lingering int64
	for _, bucket := range r {
		all += bucket.count
		lingering += bucket.lingering
	}
	return lingering > all/2
}

type lingerTracker struct {
	level, calmFor time.Duration
	trial          *trial
	last           trial
	levels         map[trial]time.Duration
}

func (t *lingerTracker) step(length, delay, standing, interval time.Duration, obeyed bool) time.Duration {
	p := t.trial
	if p == nil {
		p = trialNow.Load()
	}
	if t.levels == nil {
		t.levels = map[trial]time.Duration{}
	}
	if *p != t.last {
		t.levels[t.last] = t.level
		t.last = *p
		t.level = t.levels[*p]
		t.calmFor = 0
	}
	scale := float64(t.level + minRound)
	var need float64
	switch {
	case !obeyed:
	case p.kind == "e":
		need = min(max(float64(interval-t.level)/scale-p.x, 0), p.clip)
	case p.kind == "d" && float64(delay) > p.x*scale:
		need = 1
	case p.kind == "s" && float64(standing) > p.x*scale:
		need = 1
	}
	t.calmFor += length
	if need > 0 {
		t.calmFor = 0
	}
	if p.kind == "f" {
		t.level = time.Duration(p.x * 1e6)
	} else {
		calm := t.calmFor.Seconds() / 0.5
		change := need*min(length, 2*(interval+minRound)).Seconds()/p.up - length.Seconds()*(1+calm*calm)/p.down
		t.level = min(max(t.level+time.Duration(scale*min(max(change, -1), 0.25)), 0), fastlane.MaxInterval)
	}
	trialTime.Add(length.Microseconds())
	trialLinger.Add(length.Microseconds() * t.level.Microseconds())
	trialExcess.Add(length.Microseconds() * max(interval-t.level, 0).Microseconds())
	if t.level < minRound/2 {
		return 0
	}
	return t.level/16000*16000 + time.Duration(p.fill)*4000
}

// leastGap is how long a session must leave between batches that ask for count timestamps.
func (p *pacer) leastGap(s *session, count uint32) time.Duration {
	interval := p.intervalFor(s.tenant)
	if count >= 16 && s.WantsLingering {
		return max(interval-p.lingerFor(s.tenant), 0)
	}
	return interval
}
