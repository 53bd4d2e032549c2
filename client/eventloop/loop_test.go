package eventloop

import (
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"
)

// patience is far longer than anything takes, even on a crowded machine.
const patience = time.Minute

func newLoop(t *testing.T) *Loop {
	l, err := New()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(l.Close)
	return l
}

func mustJoin(t *testing.T, p *Pool, wake func()) Seat {
	s, err := p.Join(-1, nil, wake)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestOnlyAClientsLatestTimerFires(t *testing.T) {
	l := newLoop(t)
	var woken []string
	set := func(name string, hours ...time.Duration) Seat {
		s, _ := l.Join(-1, nil, func() { woken = append(woken, name) })
		for _, hour := range hours {
			if hour == 0 {
				s.WakeAt(time.Time{}, false)
			} else {
				s.WakeAt(l.began.Add(hour*time.Hour), false)
			}
		}
		return s
	}
	set("put off", 1, 4)
	set("brought forward", 5, 2)
	set("gone", 1).Leave()
	set("set again", 3, 0, 3)
	set("cleared", 1, 0)
	byHour := [][]string{nil, nil, {"brought forward"}, {"set again"}, {"put off"}, nil}
	for hour, want := range byHour {
		woken = nil
		now := time.Duration(hour) * time.Hour
		for wake := l.takeDue(now); wake != nil; wake = l.takeDue(now) {
			wake()
		}
		if !slices.Equal(woken, want) {
			t.Fatalf("in hour %d, these were woken: %q", hour, woken)
		}
	}
	if len(l.wakes) > 0 {
		t.Fatalf("%d wakes are left", len(l.wakes))
	}
}

// Each client is woken many times in a row, after it has first asked for a much later time.
func TestNoClientOfARunningLoopMissesItsTime(t *testing.T) {
	for _, clients := range []int{1, 20 * runtime.GOMAXPROCS(0)} {
		var pool Pool
		var running sync.WaitGroup
		for range clients {
			woken := make(chan struct{}, 1)
			s := mustJoin(t, &pool, func() { woken <- struct{}{} })
			running.Go(func() {
				defer pool.Leave(s)
				for i := range 40 {
					s.WakeAt(time.Now().Add(time.Hour), i%2 == 0)
					at := time.Now().Add(time.Duration(i%5) * 200 * time.Microsecond)
					s.WakeAt(at, i%3 == 0)
					select {
					case <-woken:
					case <-time.After(patience):
						t.Error("a client was not woken")
						return
					}
					if time.Now().Before(at) {
						t.Error("a client was woken early")
					}
				}
			})
		}
		running.Wait()
	}
}

func TestClientsShareLoopsOnlyIfThereAreMoreThanProcessors(t *testing.T) {
	var pool Pool
	var seats []Seat
	for each := 1; each <= 2; each++ {
		for range runtime.GOMAXPROCS(0) {
			seats = append(seats, mustJoin(t, &pool, nil))
		}
		for _, s := range seats {
			if n := s.loop.population(); n != each {
				t.Fatalf("a loop has %d clients, and not %d", n, each)
			}
		}
	}
	for _, s := range seats {
		pool.Leave(s)
	}
	if len(pool.loops) > 0 {
		t.Errorf("%d loops have outlived their clients", len(pool.loops))
	}
}
