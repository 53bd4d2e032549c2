package main

import (
	"bytes"
	"debug/elf"
	endian "encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// The scenarios in this file step the wall clocks of single servers. Linux has no namespace for
// that clock, and Go reads it through the vDSO, which no preloaded library can replace. So the
// check rewrites clock_gettime in the process's own copy of the vDSO. The program is unchanged,
// and no other process is affected. This works only on amd64.

const day = 24 * time.Hour

// skewedClock is clock_gettime with some seconds added to CLOCK_REALTIME.
func skewedClock(skew time.Duration) []byte {
	code := []byte{
		0xb8, 0xe4, 0, 0, 0, // mov eax, SYS_clock_gettime
		0x0f, 0x05, // syscall
		0x85, 0xff, // test edi, edi
		0x75, 0x07, // jnz to the ret
		0x48, 0x81, 0x06, // add to qword [rsi] the four bytes that follow
	}
	code = endian.LittleEndian.AppendUint32(code, uint32(int32(skew/second)))
	return append(code, 0xc3) // ret
}

// findClock returns the address of clock_gettime in a process.
func findClock(pid int, memory *os.File) (int64, error) {
	maps, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
	var start, end int64
	for line := range strings.Lines(string(maps)) {
		if strings.Contains(line, "[vdso]") {
			_, _ = fmt.Sscanf(line, "%x-%x", &start, &end)
		}
	}
	vdso, err := elf.NewFile(io.NewSectionReader(memory, start, end-start))
	if err != nil {
		return 0, err
	}
	symbols, _ := vdso.DynamicSymbols()
	for _, symbol := range symbols {
		if symbol.Name == "__vdso_clock_gettime" {
			return start + int64(symbol.Value), nil
		}
	}
	return 0, errors.New("the vDSO has no clock_gettime")
}

// rewriteClock stops the process while it writes. It refuses if a thread is inside the old code,
// or if the process has yet to become the server.
func rewriteClock(pid int, code []byte) error {
	defer syscall.Kill(pid, syscall.SIGCONT)
	for isRunning(pid) {
		_ = syscall.Kill(pid, syscall.SIGSTOP)
		if _, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", pid)); err != nil {
			return err
		}
	}
	if program, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", pid)); strings.HasSuffix(
		program, "/nsenter") {
		return errors.New("the server has not begun")
	}
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", pid), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer memory.Close()
	entry, err := findClock(pid, memory)
	if err != nil {
		return err
	}
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/syscall", pid))
	for _, path := range threads {
		state, _ := os.ReadFile(path) // Its last word is the program counter.
		var at int64
		_, _ = fmt.Sscan(string(state[bytes.LastIndexByte(state, ' ')+1:]), &at)
		if at > entry && at < entry+int64(len(code)) {
			return errors.New("a thread is reading the clock")
		}
	}
	_, err = memory.WriteAt(code, entry)
	return err
}

// skewProcess gives a server its wrong clock. One that has just been launched gets it within a few
// milliseconds, before it has opened its disk.
func skewProcess(pid int, skew time.Duration) error { return replaceClock(pid, skewedClock(skew)) }

func replaceClock(pid int, code []byte) (err error) {
	for range 5000 {
		err = rewriteClock(pid, code)
		if err == nil {
			break
		}
		time.Sleep(200 * time.Microsecond)
	}
	return err
}

// setClock steps the clock of a running server, and of its later starts. As a control, the date in
// the server's own answer over HTTP must show the step.
func (m *machine) setClock(skew time.Duration) {
	l := m.lab
	l.fault("the wall clock of %s is off by %v", m, skew)
	m.mu.Lock()
	m.skew = skew
	pid := m.process.Pid
	m.mu.Unlock()
	must(skewProcess(pid, skew))
	l.retry("seeing the clock of "+m.name, func() error {
		web := http.Client{Timeout: requestTimeout}
		answer, err := web.Get("http://" + m.addr() + "/readyz")
		if err != nil {
			return err
		}
		defer answer.Body.Close()
		date, err := http.ParseTime(answer.Header.Get("Date"))
		if err != nil || (time.Until(date)-skew).Abs() > 3*second {
			return fmt.Errorf("its date is %v: %v", date, err)
		}
		return nil
	})
}

// stepOneClock gives the leader and a storage node wrong clocks. The member then restarts, reboots
// with all others, and is asked to lead again. Time must stay near the true time throughout.
func stepOneClock(skew time.Duration) func(*lab) {
	return func(l *lab) {
		m := l.leaderFirst()[0]
		store := l.shuffled(l.stores)[0]
		m.setClock(skew)
		store.setClock(skew)
		l.hold(7*second, "the leader's clock has jumped", reachable, keysServed)
		for _, restarted := range [][]*machine{{m, store}, l.members} {
			each(restarted, (*machine).powerOff)
			each(restarted, (*machine).start)
			l.settle()
			l.operate(5*second, "member handover %s", m.name)
			l.hold(3*second, "a member with a wrong clock is back", mustServe)
		}
		m.setClock(0)
		store.setClock(0)
		l.settle()
	}
}

// recoverBesideWrongClock has the only voter restart with a wrong date, beside two right ones.
func recoverBesideWrongClock(l *lab) {
	members := l.shuffled(l.members)
	members[0].setClock(300 * day)
	each(members[1:], (*machine).wipe)
	each(members[1:], (*machine).start)
	l.hold(3*second, "a majority is lost", noMajority)
	l.recoverFrom(members[:1])
	members[0].kill()
	members[0].start()
	l.settle()
	members[0].setClock(0)
}

// stepAllClocks may move the time in timestamps, but must neither repeat one nor stall.
func stepAllClocks(l *lab) {
	l.addWindow(window{Fact: clocksWrong, From: l.now(), To: never})
	for _, skew := range []time.Duration{-time.Hour, time.Hour, -day, 0} {
		for _, m := range l.shuffled(slices.Concat(l.members, l.stores)) {
			m.setClock(skew)
		}
		l.hold(7*second, "every clock has jumped", reachable, keysServed)
		leader := l.leaderFirst()[0]
		leader.kill()
		l.hold(7*second, "the leader dies after every clock has jumped", mustServe)
		leader.start()
		l.settle()
		each(l.members, (*machine).powerOff)
		each(l.members, (*machine).start)
		l.settle()
	}
}

// slowAllClocks includes the operator's, which `restore` consults too.
func (l *lab) slowAllClocks() {
	const skew = -50 * second
	l.addWindow(window{Fact: clocksWrong, From: l.now(), To: never})
	each(l.machines, func(m *machine) { m.setClock(skew) })
	l.operatorSkew.Store(int64(skew))
}

// restoreUnderSlowClocks restores while the storage nodes, which know the time better, run on.
func restoreUnderSlowClocks(l *lab) {
	backup := l.newPath(l.dir, "backup")
	l.insist("backup %s", backup)
	l.slowAllClocks()
	l.hold(15*second, "every clock is slow", reachable)
	l.restoreFrom(backup)
	l.settle()
}
