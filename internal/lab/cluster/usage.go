package cluster

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// Usage is what a node takes of the machine.
type Usage struct {
	MemoryBytes int64 `json:"memory_bytes"` // resident
	DiskBytes   int64 `json:"disk_bytes"`
	OpenFiles   int   `json:"open_files"`
}

// Usage measures the node now. What cannot be read, as of a dead process, counts as nothing.
func (n *Node) Usage() (u Usage) {
	proc := fmt.Sprintf("/proc/%d/", n.Pid())
	var totalPages, residentPages int64
	statm, _ := os.ReadFile(proc + "statm")
	fmt.Sscan(string(statm), &totalPages, &residentPages)
	files, _ := os.ReadDir(proc + "fd")
	u.MemoryBytes = residentPages * int64(os.Getpagesize())
	u.OpenFiles = len(files)
	filepath.Walk(n.DataDir(), func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			u.DiskBytes += info.Sys().(*syscall.Stat_t).Blocks * 512
		}
		return nil
	})
	return u
}
