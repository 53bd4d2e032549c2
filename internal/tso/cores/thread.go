package cores

import (
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/meridian/internal/tso/udp"
)

// yieldEvery is under the 10 ms after which Go's runtime preempts a goroutine.
const yieldEvery = 8 * time.Millisecond

// Thread is the thread of one loop. Only that loop may call Take and Tend.
type Thread struct {
	id atomic.Int64
	// wanted is where the Sharer wants the thread, and applied is where the loop has put it.
	wanted    atomic.Pointer[placement]
	applied   *placement
	yieldedAt time.Duration
}

// placement says where a loop runs, and where the process's other threads do.
type placement struct {
	loop, others unix.CPUSet
	isPinned     bool
}

// Take gives the calling goroutine a thread of its own.
func (t *Thread) Take() { t.id.Store(int64(udp.TakeThread())) }

// IsPinned says that the loop has been given a core of its own. Any goroutine may call it.
func (t *Thread) IsPinned() bool {
	wanted := t.wanted.Load()
	return wanted != nil && wanted.isPinned
}

// Tend must be called in each pass of the loop.
func (t *Thread) Tend(now time.Duration) {
	if wanted := t.wanted.Load(); wanted != t.applied {
		t.applied = wanted
		_ = unix.SchedSetaffinity(0, &wanted.loop)
	}
	if t.applied != nil && t.applied.isPinned && now-t.yieldedAt > yieldEvery {
		t.yieldedAt = now
		t.yield()
	}
}

// yield forestalls Go's preemption. A goroutine that is locked to its thread can only be resumed by
// another thread, which would first have to get a spare core. One that is not locked is nearly
// always resumed at once, by its own thread. If another has taken it, the two change places.
func (t *Thread) yield() {
	runtime.UnlockOSThread()
	runtime.Gosched()
	runtime.LockOSThread()
	before := int(t.id.Load())
	if unix.Gettid() == before {
		return
	}
	if ordinary, err := unix.SchedGetAttr(0, 0); err == nil {
		_ = unix.SchedSetAttr(before, ordinary, 0)
	}
	runtime.UnlockOSThread() // Take locks it again, and such locks nest.
	t.Take()
	_ = unix.SchedSetaffinity(0, &t.applied.loop)
	_ = unix.SchedSetaffinity(before, &t.applied.others)
}
