package cores

import (
	"cmp"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/ledgerline/meridian/internal/machine"
)

// linux is the host of a real process.
type linux struct {
	// threads has the ID of each loop's thread.
	threads []int
	// allProcessors is what GOMAXPROCS was before it was first limited, or zero until then.
	allProcessors int
	// The rest is what the last call of measure read.
	at      time.Time
	process float64
	loops   map[int]procfs.ProcSchedstat
	cores   map[int64]procfs.CPUStat
}

// allowed asks about a loop's thread, since arrange may have missed one that was just starting.
func (h *linux) allowed() []int { return coresOf(h.threads[0]) }

func (h *linux) isTogether() bool { return slices.Equal(coresOf(0), h.allowed()) }

// coresOf is empty if the kernel does not say. The thread 0 is the calling one.
func coresOf(thread int) (cores []int) {
	var set unix.CPUSet
	_ = unix.SchedGetaffinity(thread, &set)
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

func (h *linux) measure() (u usage, err error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return u, err
	}
	all, err := fs.Stat()
	if err != nil {
		return u, err
	}
	var used unix.Timespec
	err = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used)
	if err != nil {
		return u, err
	}
	before := *h
	h.at = time.Now()
	h.process = time.Duration(used.Nano()).Seconds()
	h.cores = all.CPU
	h.loops = map[int]procfs.ProcSchedstat{}
	seconds := h.at.Sub(before.at).Seconds()
	u.idle = map[int]float64{}
	for core, stat := range h.cores {
		last := before.cores[core]
		u.idle[int(core)] = (stat.Idle + stat.Iowait - last.Idle - last.Iowait) / seconds
	}
	for _, id := range h.threads {
		stat, core := readThread(fs, id)
		h.loops[id] = stat
		u.lastCores = append(u.lastCores, core)
		last := before.loops[id]
		u.loopsRan += time.Duration(stat.RunningNanoseconds-last.RunningNanoseconds).Seconds() /
			seconds
		u.loopsWaited += time.Duration(stat.WaitingNanoseconds-last.WaitingNanoseconds).Seconds() /
			seconds
	}
	u.othersRan = max((h.process-before.process)/seconds-u.loopsRan, 0)
	return u, nil
}

// readThread returns zeros if the kernel does not say, and then no loop seems to wait.
func readThread(fs procfs.FS, id int) (times procfs.ProcSchedstat, lastCore int) {
	thread, err := fs.Thread(os.Getpid(), id)
	if err != nil {
		return times, 0
	}
	times, _ = thread.Schedstat()
	stat, _ := thread.Stat()
	return times, int(stat.Processor)
}

func (h *linux) arrange(pinned, spare []int) {
	move := func(id int) {
		set := setOf(spare)
		if i := slices.Index(h.threads, id); i >= 0 && i < len(pinned) {
			set = setOf(pinned[i : i+1])
		}
		_ = unix.SchedSetaffinity(id, &set) // A refusal costs only speed.
	}
	// A thread that Go starts during the first walk may inherit the cores of before.
	_ = machine.EachThread(move)
	_ = machine.EachThread(move)
}

func (h *linux) limitProcessors(most int) {
	h.allProcessors = cmp.Or(h.allProcessors, runtime.GOMAXPROCS(0))
	runtime.GOMAXPROCS(min(cmp.Or(most, h.allProcessors), h.allProcessors))
}

func setOf(cores []int) (set unix.CPUSet) {
	for _, core := range cores {
		set.Set(core)
	}
	return set
}
