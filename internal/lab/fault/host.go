// Package fault makes a machine that lies about its clocks, disk and network.
//
// What it lies about is kept in a page of memory that the lab and the process under test both map. The lab
// can therefore change it while the process is frozen, and a fault outlasts the process, as a real one would.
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

// pollEvery is how soon an operation that a fault holds up notices that the fault has ended.
const pollEvery = 2 * time.Millisecond

// page is the shared memory. All zeros is a healthy machine.
type page struct {
	// clock is the nanoseconds that the clocks have lost so far or, while they stand still, minus their
	// reading. It is one word so that no reader sees half a change.
	clock  atomic.Int64
	wallNs atomic.Int64 // added to the wall clock

	diskHung, diskFull atomic.Bool
	syncDelayNs        atomic.Int64

	deafTo, muteTo byPort[atomic.Bool]
	divertedTo     byPort[atomic.Uint32]
}

// Host is the controls of one lying machine. Only one goroutine at a time may work the clocks.
type Host struct {
	page *page
	real *machine.Machine
	// latest is the highest reading given out here. A reading that races with StopClocks could otherwise be
	// followed by a lower one, which no machine does.
	latest atomic.Int64
}

// Open maps the page at path, making a healthy one if there is none. It stays mapped until the process ends.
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
	memory, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("mapping %s: %w", path, err)
	}
	return &Host{page: (*page)(unsafe.Pointer(&memory[0])), real: machine.Real()}, nil
}

// Machine is the host as the process under test sees it.
func (h *Host) Machine() *machine.Machine {
	return &machine.Machine{Now: h.now, Wall: h.wall, FS: h.disk(), Dial: h.dial, Hears: h.hears, BootDir: h.real.BootDir}
}

// StopClocks holds both clocks still, as a hypervisor can while it has paused a machine.
func (h *Host) StopClocks() { h.page.clock.Store(-int64(h.now())) }

// StartClocks lets the clocks go on from where they stopped.
func (h *Host) StartClocks() {
	if clock := h.page.clock.Load(); clock < 0 {
		h.page.clock.Store(int64(h.real.Now()) + clock)
	}
}

// Reboot starts the time since boot afresh, and leaves the wall clock as it was. No process may be running.
func (h *Host) Reboot() {
	const bootTakes = time.Second
	skew := h.wall().Sub(h.real.Wall())
	h.page.clock.Store(int64(h.real.Now() - bootTakes))
	h.latest.Store(0)
	h.SetWall(skew)
}

// SetWall steps the wall clock to the true time plus skew.
func (h *Host) SetWall(skew time.Duration) { h.page.wallNs.Store(int64(skew + h.real.Now() - h.now())) }

func (h *Host) now() time.Duration {
	for {
		clock := h.page.clock.Load()
		reading := -clock
		if clock >= 0 {
			reading = int64(h.real.Now()) - clock
		}
		if h.page.clock.Load() != clock {
			continue // Frozen between the two reads.
		}
		if latest := h.latest.Load(); reading <= latest {
			return time.Duration(latest)
		} else if h.latest.CompareAndSwap(latest, reading) {
			return time.Duration(reading)
		}
	}
}

func (h *Host) wall() time.Time {
	lost := h.real.Now() - h.now()
	return h.real.Wall().Add(time.Duration(h.page.wallNs.Load()) - lost)
}
