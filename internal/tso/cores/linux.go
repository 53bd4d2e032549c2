package cores

import (
	"os"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/ledgerline/meridian/internal/machine"
)

// linux is the host of a real process.
type linux struct {
	threads []*Thread
	wake    func()
	// The rest is what the last call of measure read.
	at      time.Time
	process float64
	loops   map[int]procfs.ProcSchedstat
	cores   map[int64]procfs.CPUStat
}

// allowed is empty if the kernel does not say.
func (*linux) allowed() (cores []int) {
	var set unix.CPUSet
	_ = unix.SchedGetaffinity(0, &set)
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
	for _, t := range h.threads {
		id := int(t.id.Load())
		stat, core := readThread(fs, id)
		h.loops[id] = stat
		u.lastCores = append(u.lastCores, core)
		last, isKnown := before.loops[id]
		if !isKnown {
			u.loopsRan++ // It has changed threads, which only a busy loop does.
			continue
		}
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

// arrange moves the other threads, and leaves it to each loop to move itself, since only that knows
// for sure which thread it has.
func (h *linux) arrange(pinned, spare []int) {
	others := setOf(spare)
	_ = machine.EachThread(func(id int) {
		isIt := func(t *Thread) bool { return t.id.Load() == int64(id) }
		if !slices.ContainsFunc(h.threads, isIt) {
			_ = unix.SchedSetaffinity(id, &others)
		}
	})
	for i, t := range h.threads {
		p := &placement{loop: others, others: others, isPinned: i < len(pinned)}
		if p.isPinned {
			p.loop = setOf(pinned[i : i+1])
		}
		t.wanted.Store(p)
	}
	h.wake()
}

func setOf(cores []int) (set unix.CPUSet) {
	for _, core := range cores {
		set.Set(core)
	}
	return set
}
