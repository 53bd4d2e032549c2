package main

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"golang.org/x/sys/unix"

	"github.com/ledgerline/meridian/client/txn"
)

// The scenario in this file suspends servers together with their clocks, as a hypervisor does. Go's
// clocks are set back through the vDSO, as in clocks.go. But leases go by CLOCK_BOOTTIME, which the
// servers read with a system call. So a seccomp filter hands that call to the check, which answers
// it. The program is unchanged.

// steadyClock is the CLOCK_BOOTTIME of one machine, which is behind the true one by lag.
type steadyClock struct{ lag atomic.Int64 }

func (c *steadyClock) filter() []unix.SockFilter {
	return []unix.SockFilter{
		{Code: bpfLoad, K: 0}, // The number of the call.
		{Code: bpfJumpIfEqual, K: unix.SYS_CLOCK_GETTIME, Jf: 3},
		{Code: bpfLoad, K: 16}, // Its first argument.
		{Code: bpfJumpIfEqual, K: unix.CLOCK_BOOTTIME, Jf: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
	}
}

func (c *steadyClock) answer(call systemCall) {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now)
	now = unix.NsecToTimespec(now.Nano() - c.lag.Load())
	_, _ = unix.ProcessVMWritev(int(call.thread),
		[]unix.Iovec{{Base: (*byte)(unsafe.Pointer(&now)), Len: 16}},
		[]unix.RemoteIovec{{Base: uintptr(call.args[1]), Len: 16}}, 0)
	call.end(0)
}

// wakeBehind resumes a server that has been paused for at least lag, with all of its clocks behind
// by that much.
func (m *machine) wakeBehind(lag time.Duration) {
	lag = lag.Truncate(second)
	m.lab.fault("%s wakes with its clocks %v behind", m, lag)
	m.kernel.(*steadyClock).lag.Add(int64(lag))
	code := skewedClock(-lag)
	code[10] = 0 // The jump for other clocks than the wall clock now goes to the addition too.
	must(replaceClock(m.signal(0), code))
}

// rebuildBesideSuspendedRanges rebuilds ranges whose three nodes are all suspended. They wake where
// only clients reach them. If they are the whole cluster, new nodes take their place.
func rebuildBesideSuspendedRanges(l *lab) {
	router := l.newRouter()
	defer router.Close()
	isWholeCluster := len(l.stores) == 3
	var v victims
	if isWholeCluster {
		v = l.allStores()
	} else {
		v = l.gatherVictims(router)
	}
	for _, m := range v.lost {
		m.stop()
		m.kernel = &steadyClock{}
		m.start()
	}
	l.settleStores()
	oldRoutes := l.lowerHalf(router)
	txns := l.newDB()
	l.await("a read in a new transaction, as a control", func() string {
		serves := func(t target) bool { return l.servesSnapshot(t, l.timestamp(txns)) }
		if !slices.ContainsFunc(oldRoutes, serves) {
			return "no replica serves it"
		}
		return ""
	})
	idleCalls := l.newIdleCalls(v.lost)
	each(v.lost, (*machine).excuse)
	l.noteAway(v.lost)
	each(v.lost, (*machine).pause)
	suspended := l.now()
	l.isolate(v.lost...)
	if isWholeCluster {
		l.replaceStores()
	}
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
	for _, call := range idleCalls {
		l.every(100*time.Millisecond, call)
	}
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
	for _, m := range v.lost {
		l.addWindow(window{Fact: rebuiltAway, Via: m.addr(), From: woke, To: l.now()})
	}
	l.awaitTries(v.lost, woke, false)
}

// newRecordedDB returns a client each of whose requests is recorded, with whether it was served.
func (l *lab) newRecordedDB(name string) *txn.DB {
	return l.newTappedDB(func(call nodeCall) error {
		o := op{Kind: kindTry, Via: call.addr, Key: name, Sent: l.now()}
		err := call.send()
		reply := call.reply.(interface{ GetRegionError() *errorpb.Error })
		o.OK = err == nil && reply.GetRegionError() == nil
		l.add(o)
		return err
	})
}

var idleClients = []string{"idle-puts", "idle-gets", "idle-deletes", "idle-swaps"}

// newIdleCalls makes a client for each kind of call, and returns those calls for each of
// the lower ranges. The clients are then left idle, so they keep their routes to these nodes.
func (l *lab) newIdleCalls(nodes []*machine) (calls []func()) {
	var clients []*txn.DB
	for _, name := range idleClients {
		clients = append(clients, l.newRecordedDB(name))
	}
	for prefix := range registers / 2 {
		key := fmt.Sprintf("k%d/idle", prefix)
		calls = append(calls,
			func() { l.insertWith(clients[0], idleClients[0], prefix) },
			func() { _, _ = clients[1].Get(l.load, []byte(key)) },
			func() { _ = clients[2].Delete(l.load, []byte(key)) },
			func() { _, _, _ = clients[3].CompareAndSwap(l.load, []byte(key), nil, []byte("1")) })
	}
	since := l.now()
	for _, call := range calls {
		call()
	}
	l.awaitTries(nodes, since, true)
	return calls
}

// awaitTries is a control: each idle client must have sent one of these nodes a request.
func (l *lab) awaitTries(nodes []*machine, since time.Duration, mustBeServed bool) {
	tries := map[string]int{}
	l.await("the idle clients' tries, as a control", func() string {
		clear(tries)
		for _, o := range l.snapshot().Ops {
			isTry := o.Kind == kindTry && o.Sent >= since && hasAddr(nodes, o.Via)
			if isTry && (o.OK || !mustBeServed) {
				tries[o.Key]++
			}
		}
		if len(tries) < len(idleClients) {
			return fmt.Sprint("there are only ", tries)
		}
		return ""
	})
	l.note("the idle clients' tries at %v were %v", nodes, tries)
}

// judgeIdleRivals is apart from P4/rival, so that a bug of other clients cannot hide its findings.
func judgeIdleRivals(r *record, fail failFunc) {
	for _, o := range r.answered(kindTry) {
		for _, w := range r.Windows {
			if w.Fact == rebuiltAway && w.Via == o.Via && o.within(w.From, w.To) {
				fail(o.Got, "%s was given up, and served the idle client %s", o.Via, o.Key)
			}
		}
	}
}

// servesSnapshot reports whether a replica answers a transaction's read.
func (l *lab) servesSnapshot(t target, ts uint64) bool {
	ctx, cancel := context.WithTimeout(l.load, requestTimeout)
	defer cancel()
	answer, err := l.direct.node(t.replica.Addr).KvGet(ctx,
		&kvrpcpb.GetRequest{Context: t.route(), Key: accountKey(t.prefix), Version: ts})
	return err == nil && answer.RegionError == nil && answer.Error == nil
}
