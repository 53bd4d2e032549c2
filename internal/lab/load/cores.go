package load

import (
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"
)

// Above spinRate requests a second, a worker with a core to itself polls instead of sleeping, as the floor's load
// does. Over loopback it is the server that pays for waking a sleeping gateway: over a quarter of its time.
const spinRate = 30_000

// ownCores are those that have been set aside for this process, as by taskset. With none, it may share them all
// with the servers.
func ownCores() (cores []int) {
	var allowed unix.CPUSet
	all, _ := filepath.Glob("/sys/devices/system/cpu/cpu[0-9]*")
	if unix.SchedGetaffinity(0, &allowed) != nil || allowed.Count() >= len(all) {
		return nil
	}
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

// Confine keeps this process, and its future children, to some cores.
func Confine(cores []int) error {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	threads, err := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		unix.SchedSetaffinity(id, &set) // It fails only for a thread that has ended.
	}
	return err
}
