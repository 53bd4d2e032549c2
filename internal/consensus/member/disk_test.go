package member

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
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
		w.HardState = leadership.HardState{Term: 2, Voter: 9, Stamp: 100 + index}
		d.log, err = d.log.After(w)
		if err == nil {
			err = d.sync(&w)
		}
		if err != nil {
			t.Fatal(err)
		}
		written()
		w = leadership.Write{Entries: []*pb.Entry{{Index: new(index + 1), Term: new(uint64(2))}}}
	}
}

func diskStateOf(m *machine.Machine, dir, name string) (leadership.DiskState, error) {
	d, err := openDisk(m, dir, name)
	if err != nil {
		return "", err
	}
	defer d.close()
	return d.state()
}

func TestAConfirmedWriteSurvivesAPowerCut(t *testing.T) {
	m := testMachine(t)
	host := vfs.NewCrashableMem()
	m.FS = host
	writeLog(t, m, "/var/data", 5, func() {
		after := *m
		after.FS = host.CrashClone(vfs.CrashCloneCfg{})
		diskState, err := diskStateOf(&after, "/var/data", "a")
		if diskState != leadership.Verified {
			t.Fatalf("it is %q: %v", diskState, err)
		}
	})
}

// firstLineOnly returns an edit that leaves a log of one line, whose state has some extra keys.
func firstLineOnly(format int, extraKeys string) func([]byte) []byte {
	const line = `{"format":%d,"member":"a","log":{"base":{"index":1,"cluster":7%s}}}`
	return func([]byte) []byte { return checksummed(fmt.Appendf(nil, line, format, extraKeys)) }
}

func TestWhatADirectoryIsTakenFor(t *testing.T) {
	lines := func(data []byte, n int) []byte {
		return bytes.Join(bytes.SplitAfter(data, []byte("\n"))[:n], nil)
	}
	for name, c := range map[string]struct {
		edit   func([]byte) []byte
		reboot bool
		member string
		want   string
	}{
		"intact":   {want: "current"},
		"rebooted": {reboot: true, want: "unproven"},
		"put back": {edit: func(b []byte) []byte { return lines(b, 4) }, want: "lost"},
		"torn unconfirmed": {
			edit: func(b []byte) []byte { return append(b, "0badc0de {"...) },
			want: "current",
		},
		"torn confirmed": {edit: func(b []byte) []byte { return b[:len(b)-9] }, want: "lost"},
		"corrupt inside": {
			edit: func(b []byte) []byte { b[len(lines(b, 2))+20]++; return b },
			want: "corrupt at line 3",
		},
		"no log at all": {edit: func([]byte) []byte { return nil }, want: "corrupt at line 1"},
		"of a newer version": {
			edit: func([]byte) []byte { return formatLine(firstLine{Format: logFormat + 1}) },
			want: "run a newer meridian",
		},
		"from before 0.1.0": {edit: firstLineOnly(1, ""), want: "from before 0.1.0"},
		"of a newer level": {
			edit: firstLineOnly(logFormat, `,"format_level":99,"novelty":1`),
			want: "uses format level 99",
		},
		"with an unknown key": {
			edit: firstLineOnly(logFormat, `,"novelty":1`),
			want: `unknown field "novelty"`,
		},
		"of another member": {member: "b", want: "belongs to member a"},
	} {
		m := testMachine(t)
		dir := t.TempDir()
		writeLog(t, m, dir, 5, func() {})
		if path := filepath.Join(dir, logFile); c.edit != nil {
			data, _ := os.ReadFile(path)
			os.WriteFile(path, c.edit(data), 0o600)
		}
		if c.reboot {
			m = testMachine(t)
		}
		diskState, err := diskStateOf(m, dir, max(c.member, "a"))
		got := string(diskState)
		if got != c.want && (err == nil || !strings.Contains(err.Error(), c.want)) {
			t.Errorf("%s: got %q and %v, want %q", name, got, err, c.want)
		}
	}
}

// A copy of the directory took a voter ID on another machine, and was then brought to this one. Its
// previous stamp matches this machine's marker, which knows nothing of what that ID has done since.
func TestAVoterIDFromAnotherMachineIsNotTrusted(t *testing.T) {
	home := testMachine(t)
	dir := t.TempDir()
	writeLog(t, home, dir, 5, func() {})
	d, err := openDisk(testMachine(t), dir, "a")
	if err != nil {
		t.Fatal(err)
	}
	admission := leadership.Write{
		Base:      &d.log.Base,
		HardState: leadership.HardState{Term: 2, Voter: 11, Stamp: 1},
	}
	d.log, err = d.log.After(admission)
	if err == nil {
		err = d.sync(&admission)
	}
	if err != nil {
		t.Fatal(err)
	}
	d.close()
	diskState, err := diskStateOf(home, dir, "a")
	if diskState != leadership.Unverified {
		t.Fatalf("it is %q: %v", diskState, err)
	}
}

func TestTheDiskFromBeforeAPromiseIsExposed(t *testing.T) {
	m := testMachine(t)
	dir := t.TempDir()
	writeLog(t, m, dir, 5, func() {})
	before, _ := os.ReadFile(filepath.Join(dir, logFile))
	d, err := openDisk(m, dir, "a")
	if err != nil {
		t.Fatal(err)
	}
	promise := leadership.Write{
		HardState: leadership.HardState{Term: 2, Promised: 5, Stale: true, Stamp: 1},
	}
	d.log, err = d.log.After(promise)
	if err == nil {
		err = d.sync(&promise)
	}
	d.close()
	if err == nil {
		err = os.WriteFile(filepath.Join(dir, logFile), before, 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	diskState, err := diskStateOf(m, dir, "a")
	if diskState != leadership.Stale {
		t.Fatalf("it is %q: %v", diskState, err)
	}
}

func FuzzLog(f *testing.F) {
	f.Add([]byte(`{"format":2,"log":{"base":{"index":1,"cluster":7}}}`),
		[]byte(`{"entries":[{"Index":2}],"commit":9}`), []byte("torn"))
	f.Fuzz(func(t *testing.T, first, write, tail []byte) {
		data := append(append(checksummed(first), checksummed(write)...), tail...)
		parsed, err := parseLog(data)
		if err == nil && parsed.Log.StateAt(parsed.Log.Commit).Index < parsed.Log.Base.Index {
			t.Fatal("the state went back")
		}
	})
}

// Each round is a process that writes once, and crashes before the rollback marker has moved.
func TestCrashesBeforeTheMarkerMovesDoNotMakeADiskStale(t *testing.T) {
	m := testMachine(t)
	dir := t.TempDir()
	writeLog(t, m, dir, 2, func() {})
	for round, voter := range []leadership.ID{11, 0, 13, 15} {
		d, err := openDisk(m, dir, "a")
		if err == nil {
			_, err = d.state()
		}
		if err != nil {
			t.Fatal(err)
		}
		hardState := leadership.HardState{Term: 2, Voter: voter, Stamp: 200 + uint64(round)}
		d.log, _ = d.log.After(leadership.Write{HardState: hardState})
		if err := d.rewrite(); err != nil {
			t.Fatal(err)
		}
		d.close()
		if diskState, err := diskStateOf(m, dir, "a"); diskState != leadership.Unverified {
			t.Fatalf("after round %d it is %q: %v", round, diskState, err)
		}
	}
}

func TestNoWriteIsConfirmedIntoALogThatIsGone(t *testing.T) {
	for name, lose := range map[string]func(dir string) error{
		"the directory is deleted": os.RemoveAll,
		"the directory is moved":   func(dir string) error { return os.Rename(dir, dir+".old") },
		"the log is replaced": func(dir string) error {
			path := filepath.Join(dir, logFile)
			return errors.Join(os.Remove(path), os.WriteFile(path, nil, 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			d, err := openDisk(testMachine(t), filepath.Join(t.TempDir(), "data"), "a")
			if err != nil {
				t.Fatal(err)
			}
			defer d.close()
			if err := errors.Join(d.sync(nil), lose(d.dir)); err != nil {
				t.Fatal(err)
			}
			if err := d.sync(&leadership.Write{}); !errors.Is(err, machine.ErrFileGone) {
				t.Errorf("the write ends with %v", err)
			}
		})
	}
}
