package cores

import (
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestANameIsHeldByOneAtATime(t *testing.T) {
	var h linux
	name := fmt.Sprint("@meridian-test/", os.Getpid())
	held, err := h.take(name)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := h.take(name); err == nil || !h.isTaken(name) {
		t.Error("a name that is held seems to be free")
	}
	_ = held.Close()
	if h.isTaken(name) {
		t.Error("a name is still taken after it was freed")
	}
}

// Goroutines that keep yielding make the loop's goroutine change threads.
func TestALoopKeepsItsCoreWhenItChangesThreads(t *testing.T) {
	loop := new(Thread)
	h := linux{threads: []*Thread{loop}, wake: func() {}}
	all := h.allowed()
	if len(all) < 2 {
		t.Skip("this needs two cores")
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	var isOver atomic.Bool
	var running sync.WaitGroup
	defer running.Wait()
	defer isOver.Store(true)
	for range 8 {
		running.Go(func() {
			for !isOver.Load() {
				runtime.Gosched()
			}
		})
	}
	expect := func(what string, thread int, cores []int) {
		t.Helper()
		var got unix.CPUSet
		_ = unix.SchedGetaffinity(thread, &got)
		if got != setOf(cores) {
			t.Errorf("%s is not on the cores %v", what, cores)
		}
	}
	loop.Take()
	h.arrange(all[:1], all[1:])
	var now time.Duration
	for changes := 0; changes < 20; now += 2 * yieldEvery {
		before := unix.Gettid()
		loop.Tend(now)
		expect("the loop", 0, all[:1])
		if unix.Gettid() != before {
			changes++
			expect("its last thread", before, all[1:])
		}
	}
	h.arrange(nil, all)
	loop.Tend(now)
	expect("the loop, after the peak,", 0, all)
}

func TestTheKernelSaysWhatTheLoopsHaveUsed(t *testing.T) {
	loop := new(Thread)
	loop.Take()
	h := linux{threads: []*Thread{loop}}
	if _, err := h.measure(); err != nil {
		t.Fatal(err)
	}
	for {
		u, err := h.measure()
		if err != nil || len(u.idle) < runtime.NumCPU() || len(u.lastCores) != 1 {
			t.Fatalf("measured %+v: %v", u, err)
		}
		if u.loopsRan > 0 {
			return
		}
	}
}
