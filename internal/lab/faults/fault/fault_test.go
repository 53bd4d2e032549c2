package fault

import (
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/ledgerline/meridian/internal/machine"
)

// open maps one page twice, as the lab and the process under test do.
func open(t *testing.T) (*Host, *machine.Machine) {
	path := filepath.Join(t.TempDir(), "page")
	lab, err := Open(path)
	process, err2 := Open(path)
	if err := errors.Join(err, err2); err != nil {
		t.Fatal(err)
	}
	return lab, process.Machine()
}

func TestStoppedClocksLoseTheTimeThatPassed(t *testing.T) {
	lab, m := open(t)
	trueNow := time.Hour
	lab.real.Now = func() time.Duration { return trueNow }
	lab.StopClocks()
	trueNow += time.Minute
	if got := m.Now(); got != time.Hour {
		t.Fatalf("a stopped clock reads %v, want 1h", got)
	}
	lab.StartClocks()
	trueNow += time.Second
	if got := lab.now(); got != time.Hour+time.Second {
		t.Fatalf("a restarted clock reads %v, want 1h0m1s", got)
	}
}

func TestWallStepsACenturyEitherWay(t *testing.T) {
	lab, m := open(t)
	const century = 100 * 365 * 24 * time.Hour
	for _, skew := range []time.Duration{century, -century, 0} {
		lab.SetWall(skew)
		if off := m.Wall().Sub(time.Now().Add(skew)); off.Abs() > time.Hour {
			t.Errorf("with a skew of %v the wall clock is off by a further %v", skew, off)
		}
	}
}

func TestDiskFaultsEndWhenMended(t *testing.T) {
	lab, m := open(t)
	file, err := m.FS.Create(filepath.Join(t.TempDir(), "log"), vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	lab.FillDisk()
	if _, err := file.Write([]byte("x")); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("a write to a full disk gave %v", err)
	}
	lab.HangDisk()
	synced := make(chan error)
	go func() { synced <- file.Sync() }()
	select {
	case <-synced:
		t.Fatal("a hung disk synced")
	case <-time.After(10 * pollEvery):
	}
	lab.MendDisk()
	if err := <-synced; err != nil {
		t.Fatal(err)
	}
}

func TestAPowerCutKeepsWhatWasSynced(t *testing.T) {
	_, m := open(t)
	dir := t.TempDir()
	path := filepath.Join(dir, "log")
	file, err := m.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	file.Write([]byte("synced"))
	file.SyncData()
	file.Write([]byte("?"))
	file.Close()
	want := "synced"
	if unix.Setxattr(path, "user.probe", nil, 0) != nil {
		want = "synced?" // This file system has no extended attributes.
	}
	if err := CutPower(dir); err != nil {
		t.Fatal(err)
	}
	if got, _ := os.ReadFile(path); string(got) != want {
		t.Fatalf("after a power cut the file reads %q, want %q", got, want)
	}
}

func TestCutHoldsBytesUntilItHeals(t *testing.T) {
	lab, m := open(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		if conn, err := listener.Accept(); err == nil {
			io.Copy(conn, conn)
			conn.Close()
		}
	}()
	addr := listener.Addr().String()
	conn, err := m.Dial(t.Context(), addr)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()

	lab.SetDeaf(addr, true)
	if m.Hears(addr) || !m.Hears("127.0.0.1:1") {
		t.Fatal("deaf to the wrong process")
	}
	conn.Write([]byte("x"))
	conn.SetReadDeadline(time.Now().Add(10 * pollEvery))
	echo := make([]byte, 1)
	if _, err := conn.Read(echo); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("a read across a cut gave %v", err)
	}
	lab.SetDeaf(addr, false)
	conn.SetReadDeadline(time.Time{})
	if _, err := conn.Read(echo); err != nil || echo[0] != 'x' {
		t.Fatalf("after the cut healed, read %q, %v", echo, err)
	}
}

func TestALeapMovesOnlyTheSteadyClockAndLastsForOneBoot(t *testing.T) {
	lab, m := open(t)
	before := m.Now()
	lab.Leap(3 * time.Hour)
	if leapt := m.Now() - before; leapt < 3*time.Hour {
		t.Errorf("the monotonic clock leapt %v, want 3h", leapt)
	}
	if off := time.Until(m.Wall()); off.Abs() > time.Hour {
		t.Errorf("the wall clock moved by %v", off)
	}
	boot := lab.Boot()
	lab.Reboot()
	if now := lab.now(); now > time.Hour {
		t.Errorf("after a reboot the monotonic clock reads %v", now)
	}
	lab.ResumeBoot(boot)
	if now := lab.now(); now < before+3*time.Hour {
		t.Errorf("back on the first machine the monotonic clock reads %v", now)
	}
}
