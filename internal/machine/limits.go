package machine

import (
	"math"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"golang.org/x/sys/unix"
)

// MemoryBytes is the memory of this machine, or the limit of this process's control group if that
// is less. Such a limit may come from a container, or from systemd's MemoryMax.
func MemoryBytes() uint64 {
	bytes := uint64(math.MaxUint64)
	for _, read := range []memlimit.Provider{memlimit.FromSystem, memlimit.FromCgroup} {
		if limit, err := read(); err == nil {
			bytes = min(bytes, limit)
		}
	}
	return bytes
}

// MaxOpenFiles is how many descriptors this process may have.
func MaxOpenFiles() uint64 {
	files := unix.Rlimit{Cur: 1024}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &files) // If it fails, the usual default stands.
	return files.Cur
}
