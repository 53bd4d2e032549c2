package main

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"golang.org/x/sys/unix"
)

// The scenario in this file suspends servers together with their clocks, as a hypervisor does. Go's
// clocks are set back through the vDSO, as in clocks.go. But leases go by CLOCK_BOOTTIME, which the
// servers read with a system call. So a seccomp filter hands that call to the check, which answers
// it. The program is unchanged.

// steadyClock is the CLOCK_BOOTTIME of one machine, which is behind the true one by lag.
type steadyClock struct{ lag atomic.Int64 }

// start runs a function that starts a process. The process inherits a filter from the thread, which
// ends afterwards because it stays locked.
func (c *steadyClock) start(start func() error) error {
	const (
		load        = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS
		jumpIfEqual = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
		// Without the second flag, a signal could end a call while its answer is being written.
		flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV
	)
	filter := []unix.SockFilter{
		{Code: load, K: 0}, // The number of the call.
		{Code: jumpIfEqual, K: unix.SYS_CLOCK_GETTIME, Jf: 3},
		{Code: load, K: 16}, // Its first argument.
		{Code: jumpIfEqual, K: unix.CLOCK_BOOTTIME, Jf: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
	}
	started := make(chan error)
	go func() {
		runtime.LockOSThread()
		program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
		listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags,
			uintptr(unsafe.Pointer(&program)))
		if errno != 0 {
			started <- fmt.Errorf("cannot install a seccomp filter: %w", errno)
			return
		}
		go c.answer(listener)
		started <- start()
	}()
	return <-started
}

// answer returns once no process has the filter.
func (c *steadyClock) answer(listener uintptr) {
	defer unix.Close(int(listener))
	for {
		events := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		_, _ = unix.Poll(events, -1)
		if events[0].Revents&unix.POLLHUP != 0 {
			return
		}
		var call struct { // This is the kernel's struct seccomp_notif.
			id     uint64
			thread uint32
			_      [20]byte
			args   [6]uint64
		}
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_RECV,
			uintptr(unsafe.Pointer(&call)))
		if errno != 0 {
			continue
		}
		var now unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now)
		now = unix.NsecToTimespec(now.Nano() - c.lag.Load())
		_, _ = unix.ProcessVMWritev(int(call.thread),
			[]unix.Iovec{{Base: (*byte)(unsafe.Pointer(&now)), Len: 16}},
			[]unix.RemoteIovec{{Base: uintptr(call.args[1]), Len: 16}}, 0)
		success := [3]uint64{call.id} // This is a struct seccomp_notif_resp.
		_, _, _ = unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_SEND,
			uintptr(unsafe.Pointer(&success)))
	}
}

// wakeBehind resumes a server that has been paused for at least lag, with all of its clocks behind
// by that much.
func (m *machine) wakeBehind(lag time.Duration) {
	lag = lag.Truncate(second)
	m.lab.fault("%s wakes with its clocks %v behind", m, lag)
	m.steady.lag.Add(int64(lag))
	code := skewedClock(-lag)
	code[10] = 0 // The jump for other clocks than the wall clock now goes to the addition too.
	must(replaceClock(m.signal(0), code))
}

// rebuildBesideSuspendedRanges rebuilds ranges whose three nodes are all suspended. They wake where
// only clients reach them.
func rebuildBesideSuspendedRanges(l *lab) {
	router := l.newRouter()
	defer router.Close()
	v := l.gatherVictims(router)
	for _, m := range v.lost {
		m.stop()
		m.steady = &steadyClock{}
		m.start()
	}
	l.settleStores()
	oldRoutes := l.lowerHalf(router)
	txns := l.newTxnClient()
	l.await("a read in a new transaction, as a control", func() string {
		serves := func(t target) bool { return l.servesSnapshot(t, l.timestamp(txns)) }
		if !slices.ContainsFunc(oldRoutes, serves) {
			return "no replica serves it"
		}
		return ""
	})
	each(v.lost, (*machine).excuse)
	each(v.lost, (*machine).pause)
	suspended := l.now()
	l.isolate(v.lost...)
	l.hold(11*second, "whole ranges are suspended")
	givenUp := l.now()
	listed := l.listSpans(2*stuckAfter, "range recover --yes --json --accept-total-loss "+v.ids)
	l.admit(loss{Spans: listed, To: l.now(), GivenUp: givenUp, CutOff: suspended})
	l.insist("resume")
	l.awaitWrites()

	lag := l.now() - suspended
	each(v.lost, func(m *machine) { m.wakeBehind(lag) })
	woke := l.now()
	go l.direct.sendAlong(oldRoutes, 5*second)
	for l.now() < woke+5*second {
		for _, t := range oldRoutes {
			ts := l.timestamp(txns)
			go func() {
				if l.servesSnapshot(t, ts) {
					l.observe("P4/lease", "%+v was given up, and served a new transaction", t)
				}
			}()
		}
		time.Sleep(second / 2)
	}
	each(v.lost, (*machine).kill)
	l.findAnswersFrom(v.lost, woke)
}

// servesSnapshot reports whether a replica answers a transaction's read.
func (l *lab) servesSnapshot(t target, ts uint64) bool {
	ctx, cancel := context.WithTimeout(l.load, requestTimeout)
	defer cancel()
	route := &kvrpcpb.Context{
		RegionId:    t.rangeID,
		RegionEpoch: &metapb.RegionEpoch{Version: t.version, ConfVer: t.confVer},
		Peer:        &metapb.Peer{Id: t.replica.ID, StoreId: t.replica.Node},
	}
	answer, err := l.direct.node(t.replica.Addr).KvGet(ctx,
		&kvrpcpb.GetRequest{Context: route, Key: accountKey(t.prefix), Version: ts})
	return err == nil && answer.RegionError == nil && answer.Error == nil
}
