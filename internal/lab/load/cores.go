package load

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"
)

// Above spinRate requests a second, a worker with a core to itself polls instead of sleeping, as the floor's load
// does. Over loopback it is the server that pays for waking a sleeping gateway: over a quarter of its time.
const spinRate = 30_000

// Cores lists those that this process may run on.
func Cores() (cores []int, err error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, err
	}
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

// ownCores are those that have been set aside for this process, as by taskset. With none, it may share them all
// with the servers.
func ownCores() []int {
	all, _ := filepath.Glob("/sys/devices/system/cpu/cpu[0-9]*")
	if cores, err := Cores(); err == nil && len(cores) < len(all) {
		return cores
	}
	return nil
}

// Confine keeps this process, and its future children, to some cores.
func Confine(cores []int) error {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	return eachThread(func(id int) { unix.SchedSetaffinity(id, &set) })
}

// occupy is Confine, and where it is allowed keeps other programs off those cores. A hundred gateways would not all
// stop for a time slice on machines of their own.
func occupy(cores []int) error {
	const priority = -5
	return errors.Join(Confine(cores), eachThread(func(id int) { unix.Setpriority(unix.PRIO_PROCESS, id, priority) }))
}

// eachThread may name a thread that has ended.
func eachThread(do func(id int)) error {
	threads, err := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		do(id)
	}
	return err
}
