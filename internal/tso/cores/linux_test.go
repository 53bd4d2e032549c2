package cores

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"testing"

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

func TestALoopIsMovedAwayFromTheOtherThreads(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	loop := unix.Gettid()
	h := linux{threads: []int{loop}}
	all := h.allowed()
	if len(all) < 2 {
		t.Skip("this needs two cores")
	}
	expect := func(loopCores, otherCores []int) {
		t.Helper()
		other := make(chan []int)
		go func() { other <- coresOf(0) }()
		if got := <-other; !slices.Equal(got, otherCores) {
			t.Errorf("another thread is on the cores %v, and not on %v", got, otherCores)
		}
		isTogether := make(chan bool)
		go func() { isTogether <- h.isTogether() }()
		if got := <-isTogether; got != slices.Equal(loopCores, otherCores) {
			t.Errorf("on %v and %v, isTogether is %v", loopCores, otherCores, got)
		}
		if got := h.allowed(); !slices.Equal(got, loopCores) {
			t.Errorf("the loop is on the cores %v, and not on %v", got, loopCores)
		}
	}
	h.arrange(all[:1], all[1:])
	expect(all[:1], all[1:])
	h.arrange(nil, all)
	expect(all, all)
}

func TestTheKernelSaysWhatTheLoopsHaveUsed(t *testing.T) {
	if _, err := os.Stat("/proc/self/schedstat"); err != nil {
		t.Skip("this kernel keeps no such times")
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	h := linux{threads: []int{unix.Gettid()}}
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

func TestALimitOnProcessorsNeverAddsAnyAndIsUndone(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	var h linux
	for _, step := range []struct{ most, want int }{{6, 6}, {7, 7}, {20, 8}, {6, 6}, {0, 8}} {
		h.limitProcessors(step.most)
		if got := runtime.GOMAXPROCS(0); got != step.want {
			t.Errorf("a limit of %d leaves %d processors", step.most, got)
		}
	}
}
