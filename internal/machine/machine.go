// Package machine is what a process takes from its host: two clocks, a disk, a network, and a little
// memory that lasts until the next boot. Members, relays and storage nodes reach these only through a
// Machine, so that the lab can hand them one that lies, while a process started normally has no hook at all.
package machine

import (
	"context"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// Machine is a host. Its functions are safe for concurrent use.
type Machine struct {
	// Now is the time since boot, suspend included. It never goes back, but a frozen VM can stop it.
	Now func() time.Duration
	// Wall is the calendar time, which may step by any amount in either direction.
	Wall func() time.Time
	// FS holds the data directory.
	FS vfs.FS
	// Dial opens a TCP connection to another process.
	Dial func(ctx context.Context, addr string) (net.Conn, error)
	// Hears says whether a message from the process that listens on addr reaches this one.
	Hears func(addr string) bool
	// BootDir is memory that outlives the process but not the boot, and is never restored with a disk.
	BootDir string
}

// Real is the host that this process runs on.
func Real() *Machine {
	bootDir := os.Getenv("MERIDIAN_BOOT_DIR")
	if bootDir == "" {
		bootDir = fmt.Sprintf("/dev/shm/meridian-%d", os.Getuid())
	}
	return &Machine{
		Now:  sinceBoot,
		Wall: func() time.Time { return time.Now().Round(0) },
		FS:   vfs.Default,
		Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", addr)
		},
		Hears:   func(string) bool { return true },
		BootDir: bootDir,
	}
}

// SyncDir makes the names in a directory durable: without it, a power cut can undo a rename.
func (m *Machine) SyncDir(path string) error {
	dir, err := m.FS.OpenDir(path)
	if err != nil {
		return err
	}
	defer dir.Close()
	return dir.Sync()
}

// Sleep waits for d or the end of ctx, and says whether ctx lives on.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

func sinceBoot() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &now); err != nil {
		panic(fmt.Sprintf("this kernel has no CLOCK_BOOTTIME: %v", err))
	}
	return time.Duration(now.Nano())
}
