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
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A worker's process reads its share and writes a tick that is empty, or says why it cannot connect.
// It then reads the time to start at, and writes ticks. The end of its input stops it, so it cannot outlive
// its parent for long.

// maxUnsentTicks may wait for a parent that is busy; then the worker waits too, and that shows as lag.
const maxUnsentTicks = 600

// Work is the life of a worker's process, as started by Run from Plan.Worker.
func Work() error {
	shared, err := mapHighest(os.NewFile(3, "highest"))
	if err != nil {
		return fmt.Errorf("this command is for `meridian bench` to start: %w", err)
	}
	defer runtime.KeepAlive(makeCollectionsRare())
	// A write that blocked would keep the worker's one processor from its gateways, for up to 10 ms.
	if err := unix.SetNonblock(unix.Stdout, true); err != nil {
		return err
	}
	return work(os.Stdin, os.NewFile(uintptr(unix.Stdout), "ticks"), shared, nil)
}

// makeCollectionsRare lets the heap grow to a gigabyte, or to its core's share of a quarter of
// the machine's memory. A collection holds up all of a worker's gateways at once, for 200 ms with the stock
// client, as it would not on their own machines. The ballast is never touched, so it takes no memory itself.
func makeCollectionsRare() (ballast []byte) {
	const growth = 5
	var info unix.Sysinfo_t
	unix.Sysinfo(&info)
	heapBytes := min(1<<30, uint64(info.Totalram)*uint64(info.Unit)/4/uint64(runtime.NumCPU()))
	debug.SetGCPercent(100 * (growth - 1))
	ballast = make([]byte, heapBytes/growth)
	runtime.GC()
	return ballast
}

func work(in io.Reader, out io.Writer, shared *highest, dial dialFunc) error {
	orders, reports := json.NewDecoder(in), gob.NewEncoder(out)
	var s share
	if err := orders.Decode(&s); err != nil {
		return err
	}
	s.Plan.dial = dial
	if s.Cores != nil {
		if err := occupy(s.Cores); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	starts := make(chan time.Time, 1)
	go func() {
		defer cancel()
		var start time.Time
		if orders.Decode(&start) == nil {
			starts <- start
			io.Copy(io.Discard, in)
		}
	}()

	w, err := connect(ctx, s, shared)
	if err != nil {
		return reports.Encode(&tick{Counts: Counts{FirstError: err.Error()}})
	}
	defer w.close()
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
	orders io.WriteCloser
	ticks  *gob.Decoder
	// wait says why the ticks ended. It is called once they have, or after abort.
	wait  func() error
	abort func()
}

func (c *child) order(what any) error { return json.NewEncoder(c.orders).Encode(what) }

// next returns io.EOF after the last tick of a worker that ended well.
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

func startProcess(command []string, shared *highest) (*child, error) {
	cmd := exec.Command(command[0], command[1:]...)
	var complaint bytes.Buffer
	cmd.Env = append(os.Environ(), "GOMAXPROCS=1")
	cmd.ExtraFiles, cmd.Stderr = []*os.File{shared.file}, &complaint
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // Ctrl-C goes to the parent, which ends the run in order.
	orders, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	ticks, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("cannot start a worker: %w", err)
	}
	wait := func() error {
		if err := cmd.Wait(); err != nil {
			return fmt.Errorf("a worker ended with %w: %s", err, strings.TrimSpace(complaint.String()))
		}
		return nil
	}
	return &child{orders, gob.NewDecoder(bufio.NewReaderSize(ticks, 64<<10)), sync.OnceValue(wait), func() { cmd.Process.Kill() }}, nil
}

// startHere runs a worker in this process.
func startHere(shared *highest, dial dialFunc) *child {
	in, orders := io.Pipe()
	ticks, out := io.Pipe()
	ended := make(chan error, 1)
	go func() {
		ended <- work(in, out, shared, dial)
		in.Close()
		out.Close()
	}()
	abort := func() {
		orders.Close()
		ticks.Close()
	}
	return &child{orders, gob.NewDecoder(ticks), sync.OnceValue(func() error { return <-ended }), abort}
}
