package load

import (
	"bufio"
	"bytes"
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// The parent talks to a worker's process through its standard input (JSON) and output (gob):
//
//  1. The parent sends the worker's share of the plan.
//  2. The worker connects its gateways and sends one tick, which is empty or says why it could not
//     connect.
//  3. The parent sends the time to start at.
//  4. The worker sends a tick every 100 ms, and the parent may send an Order at any time.
//
// A worker stops when its input ends, so it cannot outlive its parent for long.

// maxUnsentTicks is how many ticks may wait for a parent that is busy. After that the worker
// blocks, which shows as lag.
const maxUnsentTicks = 600

// Work is the main function of a worker's process, which Run starts with Plan.Worker.
func Work() error {
	shared, err := mapHighest(os.NewFile(3, "highest"))
	if err != nil {
		return fmt.Errorf("this command is for `meridian-lab bench` to start: %w", err)
	}
	defer runtime.KeepAlive(makeCollectionsRare())
	// A worker has only one processor. A blocking write would keep it from the gateways for up to
	// 10 ms, until Go's runtime took it back.
	if err := unix.SetNonblock(unix.Stdout, true); err != nil {
		return err
	}
	return work(os.Stdin, os.NewFile(uintptr(unix.Stdout), "ticks"), shared, nil, true)
}

// makeCollectionsRare lets the heap grow to 1 GiB between garbage collections, or to one core's
// share of a quarter of the machine's memory if that is less. A collection delays all of a worker's
// gateways at once, by 200 ms with the stock client, which would not happen on machines of their
// own. The ballast is never touched, so it takes no physical memory.
func makeCollectionsRare() (ballast []byte) {
	const growth = 5
	var info unix.Sysinfo_t
	unix.Sysinfo(&info)
	heapBytes := min(1<<30, uint64(info.Totalram)*uint64(info.Unit)/4/uint64(runtime.NumCPU()))
	debug.SetGCPercent(100 * (growth - 1))
	ballast = make([]byte, heapBytes/growth)
	useHugePages(heapBytes)
	runtime.GC()
	return ballast
}

// collectOnlyWhenFull keeps the heap's present goal, but ends the collections that Go starts every
// two minutes whatever the heap holds. Those would stop all workers at the same moment.
func collectOnlyWhenFull() {
	goal := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
	metrics.Read(goal)
	debug.SetMemoryLimit(int64(goal[0].Value.Uint64()))
	debug.SetGCPercent(-1)
}

// touchHeap makes the first touch of the memory that the heap will grow into before its next
// collection. In a virtual machine, that of one huge page stopped a worker for about 4 ms.
func touchHeap() {
	heap := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(heap)
	goal := heap[0].Value.Uint64()
	const pieceBytes = 64 << 10 // Small pieces also fill the gaps that the handshakes have left.
	var pieces [][]byte
	for used := heap[1].Value.Uint64(); used < goal-goal/10; used += pieceBytes {
		piece := make([]byte, pieceBytes)
		for i := 0; i < pieceBytes; i += os.Getpagesize() {
			piece[i] = 1
		}
		pieces = append(pieces, piece)
	}
	runtime.KeepAlive(pieces)
	runtime.GC()
}

// useHugePages marks the memory that the heap will grow into next, once a collection has freed it.
// Each message touches another gateway's state, which with small pages misses the TLB every time.
func useHugePages(bytes uint64) {
	_ = unix.Madvise(make([]byte, bytes), unix.MADV_HUGEPAGE) // Without them it is only slower.
}

// work leaves the gateways open if it has the process to itself. A process that is about to
// exit would spend seconds on closing them, if their cluster is overloaded.
func work(in io.Reader, out io.Writer, shared *highest, dial dialFunc, ownsProcess bool) error {
	input := json.NewDecoder(in)
	reports := gob.NewEncoder(out)
	var s share
	if err := input.Decode(&s); err != nil {
		return err
	}
	s.Plan.dial = dial
	if s.Cores != nil {
		if err := reserveCores(s.Cores); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	starts := make(chan time.Time, 1)
	orders := make(chan Order)
	go func() {
		defer cancel()
		var start time.Time
		if input.Decode(&start) != nil {
			return
		}
		starts <- start
		for order := (Order{}); input.Decode(&order) == nil; {
			select {
			case orders <- order:
			case <-ctx.Done():
			}
		}
	}()

	w, err := connect(ctx, s, shared)
	if err != nil {
		return reports.Encode(&tick{Counts: Counts{FirstError: err.Error()}})
	}
	w.orders = orders
	// The run then reuses the memory of the handshakes, and need not touch new pages.
	runtime.GC()
	if ownsProcess {
		collectOnlyWhenFull()
	} else {
		defer w.close()
	}
	if s.Cores != nil && s.Plan.Routes.Ranges > 0 {
		touchHeap() // Only lookups make much garbage.
	}
	if err := reports.Encode(&tick{}); err != nil {
		return err
	}
	ticks := make(chan *tick, maxUnsentTicks)
	go func() {
		defer close(ticks)
		select {
		case start := <-starts:
			err = w.run(ctx, start, func(t *tick) { ticks <- t })
		case <-ctx.Done():
			err = ctx.Err()
		}
	}()
	for t := range ticks {
		if reports.Encode(t) != nil {
			cancel()
		}
		select {
		case w.spare <- t:
		default:
		}
	}
	return err
}

// child is the parent's end of a worker.
type child struct {
	input io.WriteCloser
	ticks *gob.Decoder
	// wait says why the ticks ended. It is called once they have, or after abort.
	wait  func() error
	abort func()
}

func (c *child) send(what any) error { return json.NewEncoder(c.input).Encode(what) }

// next returns the worker's next tick, or io.EOF after the last tick of a worker that ended without
// an error.
func (c *child) next() (*tick, error) {
	t := new(tick)
	if err := c.ticks.Decode(t); err != nil {
		if !errors.Is(err, io.EOF) {
			c.abort()
		}
		if why := c.wait(); why != nil {
			return nil, why
		}
		return nil, err
	}
	return t, nil
}

// startWorker starts the process of the plan's ith worker, on its machine if the plan has any.
func startWorker(plan Plan, i int, shared *highest) (worker *child, err error) {
	if len(plan.Machines) == 0 {
		return startProcess(plan.Worker, shared)
	}
	err = plan.Machines[i%len(plan.Machines)].Do(func() error {
		worker, err = startProcess(plan.Worker, shared)
		return err
	})
	return worker, err
}

func startProcess(command []string, shared *highest) (*child, error) {
	cmd := exec.Command(command[0], command[1:]...)
	var stderr bytes.Buffer
	cmd.Env = append(os.Environ(), "GOMAXPROCS=1")
	cmd.ExtraFiles = []*os.File{shared.file}
	cmd.Stderr = &stderr
	// Ctrl-C goes to the parent, which ends the run in order.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	ticks, err := cmd.StdoutPipe()
	if err == nil {
		widen(ticks.(*os.File))
		err = cmd.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("cannot start a worker: %w", err)
	}
	wait := func() error {
		if err := cmd.Wait(); err != nil {
			return fmt.Errorf("a worker ended with %w: %s",
				err, strings.TrimSpace(stderr.String()))
		}
		return nil
	}
	return &child{
		input,
		gob.NewDecoder(bufio.NewReaderSize(ticks, 64<<10)),
		sync.OnceValue(wait),
		func() { cmd.Process.Kill() },
	}, nil
}

// widen lets a pipe hold a whole tick, if the kernel allows that.
func widen(pipe *os.File) {
	const bytes = 1 << 20
	if raw, err := pipe.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _, _ = unix.FcntlInt(fd, unix.F_SETPIPE_SZ, bytes) })
	}
}

// startHere runs a worker in this process.
func startHere(shared *highest, dial dialFunc) *child {
	in, input := io.Pipe()
	ticks, out := io.Pipe()
	ended := make(chan error, 1)
	go func() {
		ended <- work(in, out, shared, dial, false)
		in.Close()
		out.Close()
	}()
	abort := func() {
		input.Close()
		ticks.Close()
	}
	return &child{
		input, gob.NewDecoder(ticks), sync.OnceValue(func() error { return <-ended }), abort,
	}
}
