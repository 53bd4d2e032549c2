package mutant

import "testing"

func TestAnEditReachesTheCompiler(t *testing.T) {
	Caught(t, "./internal/lab/fault", "TestDiskFaultsEndWhenMended",
		Edit{File: "internal/lab/fault/disk.go", Old: "syscall.ENOSPC", New: "syscall.EIO"})
}
