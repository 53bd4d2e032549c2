package coordinator

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/leadership"
	"github.com/ledgerline/meridian/internal/machine"
)

func testMachine(t testing.TB) *machine.Machine {
	m := machine.Real()
	m.BootDir = t.TempDir()
	return m
}

// writeLog makes a log of term 2 with entries 2 to last, and calls back after each write.
func writeLog(t testing.TB, m *machine.Machine, dir string, last uint64, written func()) {
	d, err := openDisk(m, dir, "a")
	if err != nil {
		t.Fatal(err)
	}
	defer d.close()
	w := leadership.Write{Base: &leadership.State{Index: 1, Cluster: 7}}
	for index := uint64(1); index <= last; index++ {
		w.Ballot = leadership.Ballot{Term: 2, Stamp: 100 + index}
		if d.log, err = d.log.After(w); err == nil {
			err = d.sync(&w)
		}
		if err != nil {
			t.Fatal(err)
		}
		written()
		w = leadership.Write{Entries: []*pb.Entry{{Index: new(index + 1), Term: new(uint64(2))}}}
	}
}

func standingOf(m *machine.Machine, dir, name string) (leadership.Standing, error) {
	d, err := openDisk(m, dir, name)
	if err != nil {
		return "", err
	}
	defer d.close()
	return d.standing()
}

func TestAConfirmedWriteSurvivesAPowerCut(t *testing.T) {
	m, host := testMachine(t), vfs.NewCrashableMem()
	m.FS = host
	writeLog(t, m, "/var/data", 5, func() {
		after := *m
		after.FS = host.CrashClone(vfs.CrashCloneCfg{})
		if standing, err := standingOf(&after, "/var/data", "a"); standing != leadership.Current {
			t.Fatalf("it is %q: %v", standing, err)
		}
	})
}

func TestWhatADirectoryIsTakenFor(t *testing.T) {
	lines := func(data []byte, n int) []byte { return bytes.Join(bytes.SplitAfter(data, []byte("\n"))[:n], nil) }
	for name, c := range map[string]struct {
		edit   func([]byte) []byte
		reboot bool
		member string
		want   string
	}{
		"intact":             {want: "current"},
		"rebooted":           {reboot: true, want: "unproven"},
		"put back":           {edit: func(b []byte) []byte { return lines(b, 4) }, want: "lost"},
		"torn unconfirmed":   {edit: func(b []byte) []byte { return append(b, "0badc0de {"...) }, want: "current"},
		"torn confirmed":     {edit: func(b []byte) []byte { return b[:len(b)-9] }, want: "lost"},
		"corrupt inside":     {edit: func(b []byte) []byte { b[len(lines(b, 2))+20]++; return b }, want: "corrupt at line 3"},
		"no log at all":      {edit: func([]byte) []byte { return nil }, want: "corrupt at line 1"},
		"of a newer version": {edit: func([]byte) []byte { return formatLine(firstLine{Format: logFormat + 1}) }, want: "run a newer meridian"},
		"of another member":  {member: "b", want: "belongs to member a"},
	} {
		m, dir := testMachine(t), t.TempDir()
		writeLog(t, m, dir, 5, func() {})
		if path := filepath.Join(dir, logFile); c.edit != nil {
			data, _ := os.ReadFile(path)
			os.WriteFile(path, c.edit(data), 0o600)
		}
		if c.reboot {
			m = testMachine(t)
		}
		standing, err := standingOf(m, dir, max(c.member, "a"))
		if got := string(standing); got != c.want && (err == nil || !strings.Contains(err.Error(), c.want)) {
			t.Errorf("%s: got %q and %v, want %q", name, got, err, c.want)
		}
	}
}

func FuzzLog(f *testing.F) {
	f.Add([]byte(`{"format":1,"log":{"base":{"index":1,"cluster":7}}}`), []byte(`{"entries":[{"Index":2}],"commit":9}`), []byte("torn"))
	f.Fuzz(func(t *testing.T, first, write, tail []byte) {
		data := append(append(checksummed(first), checksummed(write)...), tail...)
		if parsed, err := parseLog(data); err == nil && parsed.Log.StateAt(parsed.Log.Commit).Index < parsed.Log.Base.Index {
			t.Fatal("the state went back")
		}
	})
}
