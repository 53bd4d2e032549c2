package door

import (
	"os"
	"reflect"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/meridian/internal/fastlane"
)

func trial(name string, or int) int {
	if n, err := strconv.Atoi(os.Getenv("TRIAL_" + name)); err == nil {
		return n
	}
	return or
}

var trialSteer = trial("STEER", 1) // Loops that answer polls and nothing else.

type knobs struct{ SPIN, STEAL, YIELD, BURST, LOCK, ACTIVE, SHARED, APART, NICE, WSPIN, WYIELD, X int }

var knob atomic.Pointer[knobs]

// rotate goes through the sets of knobs in TRIAL_SETS, 400 ms each, so that all meet the same noise.
func (d *Door) rotate() {
	var sets []*knobs
	for _, set := range strings.Split(os.Getenv("TRIAL_SETS"), ";") {
		k := &knobs{SPIN: 100, WSPIN: 100, STEAL: 100, YIELD: 1, WYIELD: 1, BURST: 32, LOCK: 1, ACTIVE: loopCount, APART: 1, NICE: 0}
		for _, pair := range strings.Fields(set) {
			name, value, _ := strings.Cut(pair, "=")
			n, _ := strconv.Atoi(value)
			reflect.ValueOf(k).Elem().FieldByName(name).SetInt(int64(n))
		}
		sets = append(sets, k)
	}
	knob.Store(sets[0])
	go func() {
		for {
			slot := time.Now().UnixMilli() / 400
			knob.Store(sets[slot%int64(len(sets))])
			_ = d.steer()
			time.Sleep(time.Until(time.UnixMilli((slot + 1) * 400)))
		}
	}()
}

func (d *Door) steer() error {
	k := knob.Load()
	active, poll := k.ACTIVE, fastlane.Poll
	if k.SHARED > 0 {
		active = k.SHARED
	}
	if k.APART == 0 {
		poll = 0
	}
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: 1},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: uint32(poll), Jt: 4},
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: 2},
		{Code: unix.BPF_ALU | unix.BPF_MOD | unix.BPF_K, K: uint32(active)},
		{Code: unix.BPF_RET | unix.BPF_A},
		{Code: unix.BPF_RET | unix.BPF_A},
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: 2},
		{Code: unix.BPF_ALU | unix.BPF_MOD | unix.BPF_K, K: uint32(trialSteer)},
		{Code: unix.BPF_ALU | unix.BPF_ADD | unix.BPF_K, K: uint32(loopCount)},
		{Code: unix.BPF_RET | unix.BPF_A},
	}
	return unix.SetsockoptSockFprog(d.loops[0].front.fd, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
}

// work does what can be done without waiting.
func (l *loop) work() (did bool) {
	l.visited.Store(int64(l.now))
	if _, open := l.queue.RetryAt(); open {
		did = l.readVouches()
	}
	k := knob.Load()
	trialSteal := time.Duration(k.STEAL) * time.Microsecond
	if l.readQuestions(l.source()) {
		return true
	}
	if trialSteal > 0 && !did {
		for _, other := range l.door.loops[:k.ACTIVE] {
			if at := other.visited.Load(); l.index < k.ACTIVE && k.SHARED == 0 && at != 0 && l.now-time.Duration(at) > trialSteal && other.visited.CompareAndSwap(at, int64(l.now)) {
				return l.readQuestions(other.front.fd)
			}
		}
	}
	return did
}

func (l *loop) source() int {
	if k := knob.Load(); k.SHARED > 0 && l.index < k.ACTIVE {
		return l.door.loops[l.index%k.SHARED].front.fd
	}
	return l.front.fd
}
func (l *loop) spin() (time.Duration, bool) {
	k := knob.Load()
	if l.index >= loopCount {
		return time.Duration(k.WSPIN) * time.Microsecond, k.WYIELD == 1
	}
	return time.Duration(k.SPIN) * time.Microsecond, k.YIELD == 1
}

// favour moves the priority to the thread that the loop is on now.
func (l *loop) favour() {
	k := knob.Load()
	if k != l.knobs {
		l.knobs = k
		runtime.UnlockOSThread()
		if k.LOCK == 1 {
			runtime.LockOSThread()
		}
		_ = unix.SchedSetAttr(0, &unix.SchedAttr{Runtime: uint64(slice), Nice: int32(k.NICE)}, 0)
	}
	if tid := unix.Gettid(); tid != l.thread {
		if l.thread != 0 {
			_ = unix.SchedSetAttr(l.thread, &unix.SchedAttr{}, 0)
		}
		l.thread = tid
		_ = unix.SchedSetAttr(0, &unix.SchedAttr{Runtime: uint64(slice), Nice: int32(k.NICE)}, 0)
	}
}

