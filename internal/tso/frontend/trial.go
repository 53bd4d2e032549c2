package frontend

import (
	"fmt"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/trial"
	"github.com/ledgerline/meridian/internal/tso/udp"
)

var (
	tSpin      = trial.Int("SPIN", 1)
	tGap       = time.Duration(trial.Int("GAP", -1)) * time.Microsecond
	tStealPoll = trial.Int("STEALPOLL", 0)
	tBurn      = time.Duration(trial.Int("BURN", 0)) * time.Microsecond
	tNet       = trial.Int("NET", 1)
	tTouch     = trial.Int("TOUCH", 0)
	targetPart = time.Duration(trial.Int("TARGET", 24))
)

type trialCounts struct {
	passes, idle, polls atomic.Int64
	sink                uint64
}

func (fe *Frontend) trialLog(self fastlane.Frontend, interval time.Duration) {
	var passes, idle, polls int64
	for _, l := range fe.loops {
		passes += l.trial.passes.Swap(0)
		idle += l.trial.idle.Swap(0)
		polls += l.trial.polls.Swap(0)
	}
	f, err := os.OpenFile(fmt.Sprint(os.Getenv("TRIAL_LOG"), "/", os.Getpid()), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err == nil {
		fmt.Fprintln(f, self.Messages/1000, interval.Microseconds(), passes/250, idle/250, polls/250, self.WorstWaitMicros, fe.steering.LoopsInUse(), udp.LostPercent)
		f.Close()
	}
}

var tNeigh = trial.Int("NEIGH", 1)
var tHuge = trial.Int("HUGE", 0)
var collapsed = map[uintptr]bool{}

func (fe *Frontend) collapseSessions() {
	for range time.Tick(500 * time.Millisecond) {
		for i := range fe.sessions.slots {
			if s := fe.sessions.slots[i].Load(); s != nil {
				for _, p := range []unsafe.Pointer{unsafe.Pointer(s), unsafe.Pointer(s.Session), unsafe.Pointer(s.revoked), s.Key()} {
					if page := uintptr(p) &^ (2<<20 - 1); !collapsed[page] {
						collapsed[page] = true
						unix.Syscall(unix.SYS_MADVISE, page, 2<<20, unix.MADV_COLLAPSE)
					}
				}
			}
		}
	}
}
