package seeded

import (
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/mutant"
)

// kernelVariable is set in the process of a scene. The edits below do nothing without it.
const kernelVariable = labtest.SimulatedVariable

// kernelEdits give package simos its hooks, which simos/hooks.go names again. They name files in
// Go's standard library.
var kernelEdits = []mutant.Edit{
	{File: "runtime/proc.go", Old: "\tgcenable()\n",
		New: `simOS = gogetenv("` + kernelVariable + `") != ""
		if simOS {
			simStamps = (*[simStampCount]byte)(sysAllocOS(simStampCount, "stamps"))
			// A channel that was made during initialization must not hold time up.
			isIdleInSynctest[waitReasonChanReceive] = true
			isIdleInSynctest[waitReasonChanSend] = true
			isIdleInSynctest[waitReasonSelect] = true
		}
		gcenable()
		`},
	{File: "runtime/sema.go",
		Old: "func poll_runtime_Semacquire(addr *uint32) {",
		New: `func poll_runtime_Semacquire(addr *uint32) {
		if simOS {
			semacquire1(addr, false, semaBlockProfile, 0, waitReasonSyncMutexLock)
			return
		}`},

	// Time begins in January 2027, since the floor for IDs counts from 2026. Packages that read the
	// clock while they are initialized see that time too.
	{File: "runtime/synctest.go", Old: "\tlockInit(&bubble.mu, lockRankSynctest)",
		New: `if simOS {
			bubble.now = 1_800_000_000 * 1e9
		}
		lockInit(&bubble.mu, lockRankSynctest)`},
	{File: "runtime/time.go", Old: "\t\treturn sec, nsec, 0\n\t}\n",
		New: `return sec, nsec, 0
		}
		if simOS {
			return 1_800_000_000, 0, 0
		}
		`},

	// Every host has four cores, and nobody takes a thread or starts the collector.
	{File: "runtime/debug.go", Old: "func GOMAXPROCS(n int) int {",
		New: "func GOMAXPROCS(n int) int {\nif simOS { return 4 }"},
	{File: "runtime/debug.go", Old: "func NumCPU() int {",
		New: "func NumCPU() int {\nif simOS { return 4 }"},
	{File: "runtime/proc.go", Old: "func LockOSThread() {",
		New: "func LockOSThread() {\nif simOS { return }"},

	// The work gate asks how many goroutines are runnable. The runtime's own, such as the one that
	// returns memory after a collection, wake by the real clock, so they do not count.
	{File: "runtime/metrics.go", Old: "\t// Account for Gs that are in _Gsyscall without a P.",
		New: `if simOS {
			a.gRunnable = 0
			forEachGRace(func(gp *g) {
				if gp.bubble != nil && readgstatus(gp) == _Grunnable {
					a.gRunnable++
				}
			})
		}`},

	// A map cannot hold over 1,000 keys that hash alike, and a scene has larger maps of pointers.
	// So each object is stamped with a byte that counts allocations, and its pointers hash by that.
	// The runtime's caches of type assertions and of sudogs fill by chance, so they do not count.
	{File: "runtime/malloc.go", Old: "\t// Post-malloc debug hooks.\n", New: `
		if simOS && elemsize > 16 {
			isRuntimes := (typ == nil && needzero) || size == unsafe.Sizeof(sudog{})
			if gp.bubble != nil && !isRuntimes {
				simAllocated += uint64(size)
				simStamp++
			}
			*simStampOf(uintptr(x)) = 0
			if gp.bubble != nil {
				*simStampOf(uintptr(x)) = simStamp
			}
		}
		`},
	{File: "runtime/hash64.go", Old: "\t\t\ta = 0\n", New: "a = simHashOf(a)\n"},
	{File: "runtime/hash64.go", Old: "func mix(a, b uintptr) uintptr {", New: `
		const simStampCount = 1 << 30 // One for each 16 bytes of a heap of 16 GiB.
		var simStamps *[simStampCount]byte
		var simStamp byte

		func simStampOf(object uintptr) *byte { return &simStamps[object>>4%simStampCount] }

		func simHashOf(p uintptr) uintptr {
			span := spanOfHeap(p)
			if !simOS || span == nil || span.elemsize <= 16 {
				return 0
			}
			return uintptr(*simStampOf(span.base() + span.objIndex(p)*span.elemsize))
		}

		func mix(a, b uintptr) uintptr {`},

	// A goroutine belongs to the process of the one that started it, or that set its timer. When it
	// wakes in a stopped process, it parks again.
	{File: "runtime/runtime2.go", Old: "valgrindStackID uintptr\n}",
		New: "valgrindStackID uintptr\nsimProc *simProc\nsimNext *g\n}"},
	{File: "runtime/proc.go", Old: "newg.bubble = callergp.bubble",
		New: "newg.bubble = callergp.bubble; newg.simProc = callergp.simProc"},
	{File: "time/sleep.go", Old: `"internal/godebug"`, New: `"internal/godebug"; "runtime"`},
	{File: "time/sleep.go", Old: "return newTimer(when(d), 0, goFunc, f, nil)",
		New: `if p, g := runtime.SimCurrent(), f; p != nil {
			f = func() { runtime.SimEnter(p); g() }
		}
		return newTimer(when(d), 0, goFunc, f, nil)`},
	{File: "runtime/proc.go", Old: "func execute(gp *g, inheritTime bool) {",
		New: "func execute(gp *g, inheritTime bool) {\n" +
			"if gp.bubble != nil { simLoad(gp.simProc) }"},
	{File: "runtime/proc.go", Old: "\tmcall(park_m)\n}", New: `mcall(park_m)
		if gp.simProc != nil && reason != waitReasonCoroutine && reason.isIdleInSynctest() {
			simCheck()
		}
	}

	type simProc struct {
		stopped bool
		waiters *g
	}

	var (
		simOS        bool
		simAllocated uint64
		simLoaded    *simProc
		simSwitch    func(to *simProc)
	)

	func simLoad(p *simProc) {
		if p != simLoaded {
			simLoaded = p
			simSwitch(p)
		}
	}

	func SimCurrent() *simProc { return getg().simProc }

	func SimEnter(p *simProc) { getg().simProc = p; simLoad(p); simCheck() }

	func simCheck() {
		for p := getg().simProc; p != nil && p.stopped; {
			gopark(simEnlist, nil, waitReasonCoroutine, traceBlockSleep, 1)
		}
	}

	func simEnlist(gp *g, _ unsafe.Pointer) bool {
		gp.simNext = gp.simProc.waiters
		gp.simProc.waiters = gp
		return true
	}

	func simResume(p *simProc) {
		p.stopped = false
		for p.waiters != nil {
			gp := p.waiters
			p.waiters = gp.simNext
			goready(gp, 1)
		}
	}

	//go:nosplit
	func SimIsInside() bool { return simOS && getg().bubble != nil }

	//go:nosplit
	func SimIsOnStack(p uintptr) bool { return p >= getg().stack.lo && p < getg().stack.hi }`},

	// A system call is an ordinary call of package simos. That may move the stack, so arguments
	// that point into the stack are also passed as pointers, which move with it.
	{File: "runtime/proc.go", Old: "func entersyscall() {",
		New: "func entersyscall() {\nif SimIsInside() { return }"},
	{File: "runtime/proc.go", Old: "func entersyscallblock() {",
		New: "func entersyscallblock() {\nif SimIsInside() { return }"},
	{File: "runtime/proc.go", Old: "func exitsyscall() {",
		New: "func exitsyscall() {\nif SimIsInside() { return }"},
	{File: "runtime/vgetrandom_linux.go", Old: "if vgetrandomAlloc.stateSize == 0 {",
		New: "if vgetrandomAlloc.stateSize == 0 || simOS {"},
	{File: "syscall/syscall_linux.go",
		Old: "\tvar errno uintptr\n\tr1, r2, errno = linux.Syscall6(trap, a1, a2, a3, a4, a5, a6)",
		New: `if runtime.SimIsInside() {
			c := simCall{trap: trap, args: [6]uintptr{a1, a2, a3, a4, a5, a6}}
			for i := range c.args {
				if runtime.SimIsOnStack(c.args[i]) {
					*(*uintptr)(unsafe.Pointer(&c.onStack[i])) = c.args[i]
				}
			}
			hidden := uintptr(unsafe.Pointer(&c)) // This keeps c off the heap.
			r1, err = simSyscall((*simCall)(unsafe.Pointer(hidden ^ 0)))
			runtime.KeepAlive(&c)
			return
		}
		var errno uintptr
		r1, r2, errno = linux.Syscall6(trap, a1, a2, a3, a4, a5, a6)`},
	{File: "syscall/syscall_linux.go", Old: "func rawSyscallNoError(", New: `
		type simCall struct {
			trap    uintptr
			args    [6]uintptr
			onStack [6]unsafe.Pointer
		}
		var simSyscall func(*simCall) (uintptr, Errno)
		var simStart func(string, []string, *ProcAttr) (int, error)
		func rawSyscallNoError(`},

	// These reach the kernel by other ways than package syscall's.
	{File: "syscall/exec_unix.go", Old: "\tpid, err = forkExec(argv0, argv, attr)\n",
		New: `start := forkExec
		if simStart != nil {
			start = simStart
		}
		pid, err = start(argv0, argv, attr)
		`},
	{File: "internal/syscall/unix/fcntl_unix.go",
		Old: "val, errno := fcntl(int32(fd), int32(cmd), int32(arg))",
		New: `r, _, errno := syscall.Syscall(syscall.SYS_FCNTL, uintptr(fd), uintptr(cmd), uintptr(arg))
		val := int32(r)`},
	{File: "os/proc.go", Old: "func Exit(code int) {",
		New: "func Exit(code int) {\nif simExit != nil { simExit(code) }"},
	{File: "os/proc.go", Old: "func runtime_beforeExit(",
		New: "var simExit func(int)\nfunc runtime_beforeExit("},
	{File: "os/signal/signal.go", Old: "func Notify(c chan<- os.Signal, sig ...os.Signal) {",
		New: `var simNotify func(chan<- os.Signal, []os.Signal)
		func Notify(c chan<- os.Signal, sig ...os.Signal) {
		if simNotify != nil { simNotify(c, sig); return }`},
	{File: "os/signal/signal.go", Old: "func Stop(c chan<- os.Signal) {",
		New: "func Stop(c chan<- os.Signal) {\nif simNotify != nil { simNotify(c, nil); return }"},
	{File: netPoller, Old: "var serverInit sync.Once", New: `var serverInit sync.Once
		var (
			simOpen        = runtime_pollOpen
			simClose       = runtime_pollClose
			simUnblock     = runtime_pollUnblock
			simReset       = runtime_pollReset
			simWait        = runtime_pollWait
			simSetDeadline = runtime_pollSetDeadline
		)`},
	{File: netPoller, Old: "runtime_pollOpen(uintptr(", New: "simOpen(uintptr("},
	{File: netPoller, Old: "runtime_pollClose(pd.", New: "simClose(pd."},
	{File: netPoller, Old: "runtime_pollUnblock(pd.", New: "simUnblock(pd."},
	{File: netPoller, Old: "runtime_pollReset(pd.", New: "simReset(pd."},
	{File: netPoller, Old: "runtime_pollWait(pd.", New: "simWait(pd."},
	{File: netPoller, Old: "runtime_pollSetDeadline(fd.", New: "simSetDeadline(fd."},
}

const netPoller = "internal/poll/fd_poll_runtime.go"
