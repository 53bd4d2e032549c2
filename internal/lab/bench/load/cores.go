package load

import (
	"errors"
	"path/filepath"
	"runtime"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/meridian/internal/machine"
)

// spinRate is the rate, in requests a second for each worker, above which a worker with a core to
// itself polls instead of sleeping. Over loopback, the sender of a packet does the work of waking
// its receiver, and waking sleeping gateways took over a quarter of the server's time.
const spinRate = 30_000

// Cores lists the cores that this process may run on.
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

// ownCores returns the cores that have been set aside for this process, for instance by taskset. It
// returns nil if the process may run on any core, since it then shares them with the servers.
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
	return machine.EachThread(func(id int) { unix.SchedSetaffinity(id, &set) })
}

// confineUntil keeps this process on some of its cores until restore is called. Otherwise its own
// work would now and then take a worker's core, and stop a hundred gateways for a time slice.
func confineUntil(cores []int) (restore func()) {
	before, err := Cores()
	if err != nil {
		return func() {}
	}
	processors := runtime.GOMAXPROCS(len(cores))
	_ = Confine(cores) // A failure only makes the measurement noisier.
	return func() {
		_ = Confine(before)
		runtime.GOMAXPROCS(processors)
	}
}

// reserveCores confines this process to some cores and, if it is allowed to, raises its priority to
// keep other programs off them. Real gateways have machines of their own, so a hundred of them
// would never all stop for one time slice.
func reserveCores(cores []int) error {
	const priority = -5
	return errors.Join(Confine(cores), machine.EachThread(func(id int) {
		unix.Setpriority(unix.PRIO_PROCESS, id, priority)
	}))
}
