package mutant

import "testing"

func TestAnEditReachesTheCompiler(t *testing.T) {
	Caught(t, "./internal/lab/faults/fault", "TestDiskFaultsEndWhenMended",
		Edit{File: "internal/lab/faults/fault/disk.go", Old: "syscall.ENOSPC", New: "syscall.EIO"})
}
