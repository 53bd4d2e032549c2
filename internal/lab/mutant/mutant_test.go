package mutant

import "testing"

func TestAnEditReachesTheCompiler(t *testing.T) {
	Caught(t, "./internal/lab/faults/fault", "TestDiskFaultsEndWhenMended",
		"a write to a full disk gave",
		Edit{File: "internal/lab/faults/fault/disk.go", Old: "syscall.ENOSPC", New: "syscall.EIO"})
}
