package machine

import (
	"math"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"golang.org/x/sys/unix"
)

// MemoryBytes is the least of this machine's memory, the limit of this process's control group, and
// its limit on data (RLIMIT_DATA). A container or systemd's MemoryMax sets the second.
func MemoryBytes() uint64 {
	data := unix.Rlimit{Cur: math.MaxUint64}
	_ = unix.Getrlimit(unix.RLIMIT_DATA, &data) // If it fails, there is no such limit.
	bytes := data.Cur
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
