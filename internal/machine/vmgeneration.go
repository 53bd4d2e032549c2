package machine

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/meridian/internal/logqueue"
)

// A virtual machine that is put back from a snapshot of its memory has its rollback markers put
// back too, and its processes go on as if they had only been paused. Nothing inside the machine
// differs, unless the hypervisor says so. Some do, through the page of the VMClock device, whose
// generation counter they change before the processors resume.
//
// A process that sees the counter change exits at once, as in a crash. The counter is part of the
// boot ID, so the next process finds no marker, and starts as after a reboot. The check must come
// between the arrival of a request and the answer. An answer that was checked before the snapshot
// was taken is then merely late.

// These are from Linux's include/uapi/linux/vmclock-abi.h. All fields are little-endian.
const (
	vmClockDevice = "/dev/vmclock0"
	vmClockMagic  = 0x4b4c4356
	// The offsets are in bytes.
	vmClockFlagsOffset      = 24
	vmClockGenerationOffset = 104
	vmClockHasGeneration    = 1 << 8
)

var errNoGeneration = errors.New("the hypervisor keeps no generation counter there")

// vmGeneration is the mapped counter, and its value when this process began to watch it.
type vmGeneration struct {
	counter *atomic.Uint64
	first   uint64
}

// WatchVMGeneration makes this process exit if its virtual machine is put back from a snapshot, as
// far as the hypervisor tells. Every reading of Now then includes that check. Call it once, before
// any other use of the Machine. MERIDIAN_VMCLOCK names the device, if it is not in its usual place.
func (m *Machine) WatchVMGeneration() error {
	named := os.Getenv("MERIDIAN_VMCLOCK")
	counter, err := mapVMGeneration(cmp.Or(named, vmClockDevice))
	switch {
	case err != nil && named != "":
		return fmt.Errorf("cannot read the VM's generation from MERIDIAN_VMCLOCK=%s (%w): "+
			"name a VMClock device that this user may read, or unset it", named, err)
	case errors.Is(err, fs.ErrNotExist) || errors.Is(err, errNoGeneration):
		return nil
	case err != nil:
		slog.Warn("this process will not notice if its VM is put back from a snapshot: "+
			"let its user read "+vmClockDevice, "why", err)
		return nil
	}
	m.generation = vmGeneration{counter: counter, first: counter.Load()}
	if m.generation.first != 0 {
		// Generation 0 adds nothing, so that the markers of release 0.1.1 still count in it.
		m.BootID += fmt.Sprintf("generation %x\n", m.generation.first)
	}
	now := m.Now
	m.Now = func() time.Duration {
		m.ExitIfPutBack()
		return now()
	}
	return nil
}

// mapVMGeneration returns the counter in the device's page, which stays mapped for good.
func mapVMGeneration(path string) (*atomic.Uint64, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// The header is read first, since a load beyond the end of a mapped file would be fatal.
	var header [vmClockGenerationOffset + 8]byte
	if _, err := file.ReadAt(header[:], 0); err != nil {
		return nil, err
	}
	flags := binary.LittleEndian.Uint64(header[vmClockFlagsOffset:])
	if binary.LittleEndian.Uint32(header[:]) != vmClockMagic || flags&vmClockHasGeneration == 0 {
		return nil, errNoGeneration
	}
	page, err := unix.Mmap(int(file.Fd()), 0, os.Getpagesize(), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	return (*atomic.Uint64)(unsafe.Pointer(&page[vmClockGenerationOffset])), nil
}

// ExitIfPutBack ends the process if WatchVMGeneration has been called, and the generation has
// changed since. It costs one load from memory.
func (m *Machine) ExitIfPutBack() {
	if g := m.generation; g.counter != nil && g.counter.Load() != g.first {
		exitAsPutBack()
	}
}

// exitAsPutBack never returns to any caller, and ends the process even if its log is blocked.
var exitAsPutBack = sync.OnceFunc(func() {
	fmt.Fprintln(logqueue.Stderr, "this machine has been put back from a snapshot, so this "+
		"process may have forgotten what it promised: start it again, and it rejoins as after a "+
		"reboot")
	logqueue.Stderr.FlushBeforeExit()
	os.Exit(1)
})
