package cluster

import (
	"debug/buildinfo"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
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

// MemoryGauge returns a function that measures the resident memory of the node's present process,
// in bytes, without what the race detector takes.
//
// For an ordinary build that is all of its resident memory. A build with -race also holds two bytes
// of shadow memory for each byte of its heap, and about 150 kB for each goroutine. The latter is in
// anonymous mappings that cannot be told from others, so there the gauge counts Go's heap alone,
// which includes the goroutines' stacks. That leaves out the runtime's own tables, which grew by
// under 10 MB in a hoarding attack, and Pebble's cache and memtables when they are in C's memory.
func (n *Node) MemoryGauge() func() int64 {
	proc := fmt.Sprintf("/proc/%d/", n.Pid())
	// The node's build need not be this program's: `go test -race` starts ordinary builds.
	build, err := buildinfo.ReadFile(proc + "exe")
	race := debug.BuildSetting{Key: "-race", Value: "true"}
	if err != nil || !slices.Contains(build.Settings, race) {
		return func() int64 { return n.Usage().MemoryBytes }
	}
	return func() int64 {
		smaps, _ := os.ReadFile(proc + "smaps")
		return residentHeapBytes(string(smaps))
	}
}

// The race detector requires Go's heap to lie between these addresses: see mallocinit in Go's
// runtime.
const (
	raceHeapStart = 0x00c0_0000_0000
	raceHeapEnd   = 0x00e0_0000_0000
)

// residentHeapBytes reads the text of /proc/PID/smaps of a build with -race.
func residentHeapBytes(smaps string) (bytes int64) {
	// A mapping that grows while the file is being read is listed again, with the same start.
	residentKiB := map[uint64]int64{}
	var start uint64
	for line := range strings.Lines(smaps) {
		if size, found := strings.CutPrefix(line, "Rss:"); found {
			var kiB int64
			fmt.Sscan(size, &kiB)
			residentKiB[start] = kiB
		} else if address, _, found := strings.Cut(line, "-"); found {
			start, _ = strconv.ParseUint(address, 16, 64)
		}
	}
	for start, kiB := range residentKiB {
		if start >= raceHeapStart && start < raceHeapEnd {
			bytes += kiB << 10
		}
	}
	return bytes
}
