package simos

import (
	"cmp"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// firstPID is above every real process's ID.
	firstPID = 1 << 30
	// loadTime is about how long a real program takes to reach main.
	loadTime = 5 * time.Millisecond
)

// process is one run of a program.
type process struct {
	gate // It comes first, so that its address is that of the process.

	globals []global
	// dir is its working directory.
	dir string
	// stdio holds what descriptors 0, 1 and 2 stand for.
	stdio []int
	// opened holds its simulated descriptors, with those that it has closed again.
	opened []int

	handlers []handler
	// The process runs unless it is frozen by SIGSTOP, paused at random, or has exited.
	isFrozen, isPaused, hasExited bool
	status                        unix.WaitStatus
	exited                        chan struct{}
}

// handler is a call of signal.Notify.
type handler struct {
	channel chan<- os.Signal
	signals []os.Signal
}

var (
	// scene is the process of the test itself.
	scene = &process{dir: workingDir}
	// current is the process of the running goroutine.
	current = scene
	// processes is indexed from firstPID.
	processes []*process
)

// switchTo is called by Go's scheduler, on its own stack, so it must neither block nor allocate.
func switchTo(to *gate) {
	current.swapGlobals()
	current = scene
	if to != nil {
		current = (*process)(unsafe.Pointer(to))
	}
	current.swapGlobals()
}

func (p *process) resolve(fd int) int {
	if fd >= 0 && fd < len(p.stdio) {
		return p.stdio[fd]
	}
	return fd
}

// start stands for fork and exec.
func start(path string, args []string, attr *syscall.ProcAttr) (pid int, err error) {
	main := mainOf(path, args[1:])
	if len(attr.Files) != 3 {
		refuse("processes with extra files")
	}
	if len(processes) == 0 {
		go collectGarbage()
	}
	p := &process{globals: newGlobals(args, attr.Env), exited: make(chan struct{})}
	p.dir = cmp.Or(attr.Dir, current.dir)
	for _, inherited := range attr.Files {
		fd := current.resolve(int(inherited))
		if d := descriptorOf(fd); d != nil {
			p.stdio = append(p.stdio, dup(d.openFile, p))
		} else {
			p.stdio = append(p.stdio, dupFile(fd, p))
		}
	}
	processes = append(processes, p)
	go func() {
		enter(&p.gate)
		time.Sleep(loadTime)
		main()
		exit(0)
	}()
	if pausesMembers && isMember(args) {
		go p.pauseAtRandom()
	}
	return firstPID + len(processes) - 1, nil
}

// pauseAtRandom does what a crowded machine does: about once in 2 s, the process gets no core for
// 40 to 240 ms. That is long enough for a leader to be replaced.
func (p *process) pauseAtRandom() {
	for !p.hasExited {
		time.Sleep(rand.N(4 * time.Second))
		p.isPaused = true
		p.stopOrResume()
		time.Sleep(40*time.Millisecond + rand.N(200*time.Millisecond))
		p.isPaused = false
		p.stopOrResume()
	}
}

func (p *process) stopOrResume() {
	p.stopped = true
	if !p.isFrozen && !p.isPaused && !p.hasExited {
		resume(&p.gate)
	}
}

// exit returns only in the test's own process, which then really exits.
func exit(code int) {
	if current != scene {
		current.end(unix.WaitStatus(code << 8))
		parkIfStopped()
	}
}

// end leaves the process's goroutines parked for good, so no deferred call runs.
func (p *process) end(status unix.WaitStatus) {
	if p.hasExited {
		return
	}
	p.hasExited = true
	p.status = status
	p.stopOrResume()
	for _, fd := range p.opened {
		closeDescriptor(fd)
	}
	closeFiles(p)
	close(p.exited)
}

func processOf(pid int) *process {
	index := max(pid, -pid) - firstPID // A process group has one process.
	if index < 0 || index >= len(processes) {
		refuse("the process %d", pid)
	}
	return processes[index]
}

// awaitExit stands for waitid and wait4. status may be nil.
func awaitExit(pid int, status *unix.WaitStatus) unix.Errno {
	p := processOf(pid)
	<-p.exited
	if status != nil {
		*status = p.status
	}
	return 0
}

func kill(pid int, signal unix.Signal) unix.Errno {
	p := processOf(pid)
	switch {
	case p.hasExited:
		return unix.ESRCH
	case signal == 0:
		// The caller only asks whether the process exists.
	case signal == unix.SIGSTOP || signal == unix.SIGCONT:
		p.isFrozen = signal == unix.SIGSTOP
		p.stopOrResume()
	case !p.deliver(signal):
		p.end(unix.WaitStatus(signal))
	}
	return 0
}

func (p *process) deliver(signal os.Signal) (isHandled bool) {
	for _, h := range p.handlers {
		if slices.Contains(h.signals, signal) {
			isHandled = true
			select {
			case h.channel <- signal:
			default: // Package signal does not wait either.
			}
		}
	}
	return isHandled
}

// notify stands for signal.Notify or, with no signals, for signal.Stop.
func notify(channel chan<- os.Signal, signals []os.Signal) {
	if signals != nil {
		current.handlers = append(current.handlers, handler{channel, signals})
		return
	}
	current.handlers = slices.DeleteFunc(current.handlers, func(h handler) bool {
		return h.channel == channel
	})
}
