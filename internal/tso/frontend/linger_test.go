package frontend

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

func targetFleet(service time.Duration) *fleet {
	f := busyFleet()
	f.lingeringTenths = 10
	f.service = service * 3
	f.isUneven = true
	f.active = func(time.Duration) int { return 1111 }
	f.perS = func(now time.Duration) float64 {
		if now%(250*time.Millisecond) < 50*time.Millisecond {
			return 395_000
		}
		return 131_666
	}
	return f
}

func TestSweep(t *testing.T) {
	const s = time.Second
	for _, p := range []trial{{"f", 0, 0, 0, 0, 0, 0}, {"e", .25, .2, 3, 1, 0, 0}, {"e", .1, .1, 4, .25, 0, 0}, {"e", 0, .1, 4, .25, 0, 0}, {"e", 0, .1, 4, .25, 12, 0}, {"e", .1, .05, 4, .15, 0, 0}, {"e", .1, .05, 4, .15, 12, 0}, {"e", .1, .05, 4, .15, 0, 1}, {"e", .1, .05, 4, .15, 0, 2}, {"e", .1, .05, 4, .15, 0, 3}} {
		t.Run(fmt.Sprint(p), func(t *testing.T) {
			t.Parallel()
			out := fmt.Sprint(p)
			for i := range 5 {
				f := targetFleet([]time.Duration{3850, 3850, 9600, 1925, 3850}[i])
				if i == 1 {
					r := rand.New(rand.NewPCG(7, 8))
					for at := time.Duration(0); at < 8*s; at += time.Duration(r.ExpFloat64() * 20e6) {
						d := time.Duration(r.ExpFloat64() * 1e6)
						f.at(at, func() { f.busyUntil = max(f.busyUntil, f.now) + d })
					}
				}
				if i == 4 {
					f.isUneven = false
					f.active = func(time.Duration) int { return 278 }
					f.perS = func(time.Duration) float64 { return 166_666 }
				}
				f.pacer.tracker.trial = &p
				p99 := f.p99(5*s, 8*s)
				out += fmt.Sprintf(" | %.1f %.1f L%.1f", f.waits[len(f.waits)/2].Seconds()*1e3, p99.Seconds()*1e3, f.pacer.tracker.level.Seconds()*1e3)
			}
			fmt.Println(out)
		})
	}
}
