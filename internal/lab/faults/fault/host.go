// Package fault injects faults into one process's clocks, disk and network, by giving it a
// machine.Machine that misbehaves on request.
//
// The state of every fault is kept in a file that both the lab and the process under test map into
// memory. The lab can therefore change a fault while the process is frozen, and a fault outlasts a
// restart of the process, as a real one would.
//
// A machine has two clocks. The wall clock can be stepped. The monotonic clock counts from boot,
// and is the one that leases and timeouts use.
package fault

import (
	"fmt"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/meridian/internal/machine"
)

// pollEvery is how often an operation that is blocked by a fault checks whether the fault has
// ended.
const pollEvery = 2 * time.Millisecond

// page is the shared memory. All zeros is a healthy machine.
type page struct {
	// clock has two meanings, told apart by its sign. While the clocks run, it is the number of
	// nanoseconds by which they are behind the real monotonic clock. While they are stopped, it is
	// the negative of their reading. Both are in one word so that no reader can see half of a
	// change.
	clock  atomic.Int64
	wallNs atomic.Int64 // added to the wall clock

	diskHung, diskFull atomic.Bool
	syncDelayNs        atomic.Int64

	// These tables have an entry for each other process. See SetDeaf, SetMute and Divert.
	deafTo, muteTo byPort[atomic.Bool]
	divertedTo     byPort[atomic.Uint32]

	leapNs atomic.Int64 // added to the monotonic clock alone

	// New fields go last, so that an older build can run on the same page.
	divertedToIP byPort[atomic.Uint32]
}

// Host controls the faults of one machine. Only one goroutine at a time may change its clocks.
type Host struct {
	page *page
	real *machine.Machine
	// latest is the highest clock reading that this process has returned. A reading that races with
	// StopClocks could otherwise be followed by a lower one, which no real monotonic clock does.
	latest atomic.Int64
}

// Open maps the shared page in the file at path, and creates it without faults if it does not
// exist. It stays mapped until the process ends.
func Open(path string) (*Host, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	const size = int(unsafe.Sizeof(page{}))
	if err := file.Truncate(int64(size)); err != nil {
		return nil, err
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, size,
		unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("mapping %s: %w", path, err)
	}
	return &Host{page: (*page)(unsafe.Pointer(&memory[0])), real: machine.Real()}, nil
}

// Machine is the host as the process under test sees it.
func (h *Host) Machine() *machine.Machine {
	return &machine.Machine{
		Now:     h.now,
		Wall:    h.wall,
		FS:      h.disk(),
		Dial:    h.dial,
		Hears:   h.hears,
		BootDir: h.real.BootDir,
		BootID:  h.real.BootID,
	}
}

// StopClocks stops both the wall clock and the monotonic clock, as a hypervisor can while it has
// paused a machine.
func (h *Host) StopClocks() { h.page.clock.Store(-int64(h.sinceBoot())) }

// StartClocks lets the clocks go on from where they stopped.
func (h *Host) StartClocks() {
	if clock := h.page.clock.Load(); clock < 0 {
		h.page.clock.Store(int64(h.real.Now()) + clock)
	}
}

// Reboot restarts the monotonic clock from just above zero, and leaves the wall clock as it was. No
// process may be running on the host.
func (h *Host) Reboot() {
	const bootTakes = time.Second
	h.ResumeBoot(Boot{clock: int64(h.real.Now() - bootTakes)})
}

// Boot is the state of the monotonic clock during one boot of one machine.
type Boot struct{ clock, leapNs int64 }

// Boot returns the present boot, for ResumeBoot.
func (h *Host) Boot() Boot { return Boot{h.page.clock.Load(), h.page.leapNs.Load()} }

// ResumeBoot gives the host the monotonic clock of an earlier boot, as if that machine had kept
// running since. It leaves the wall clock as it was. No process may be running on the host.
func (h *Host) ResumeBoot(boot Boot) {
	skew := h.wall().Sub(h.real.Wall())
	h.page.clock.Store(boot.clock)
	h.page.leapNs.Store(boot.leapNs)
	h.latest.Store(0)
	h.SetWall(skew)
}

// Leap moves the monotonic clock forward and leaves the wall clock alone. Every timeout that the
// process measures on the monotonic clock then expires at once, if it is shorter than the leap.
func (h *Host) Leap(by time.Duration) { h.page.leapNs.Add(int64(by)) }

// SetWall steps the wall clock to the true time plus skew.
func (h *Host) SetWall(skew time.Duration) {
	h.page.wallNs.Store(int64(skew + h.real.Now() - h.sinceBoot()))
}

func (h *Host) now() time.Duration { return h.sinceBoot() + time.Duration(h.page.leapNs.Load()) }

// sinceBoot is the reading of the monotonic clock, not counting leaps.
func (h *Host) sinceBoot() time.Duration {
	for {
		clock := h.page.clock.Load()
		reading := -clock
		if clock >= 0 {
			reading = int64(h.real.Now()) - clock
		}
		if h.page.clock.Load() != clock {
			continue // The lab stopped or started the clocks between the two loads.
		}
		if latest := h.latest.Load(); reading <= latest {
			return time.Duration(latest)
		} else if h.latest.CompareAndSwap(latest, reading) {
			return time.Duration(reading)
		}
	}
}

func (h *Host) wall() time.Time {
	lost := h.real.Now() - h.sinceBoot()
	return h.real.Wall().Add(time.Duration(h.page.wallNs.Load()) - lost)
}
