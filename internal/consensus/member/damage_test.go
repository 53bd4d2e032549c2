package member

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// damagesOf returns many ways in which a file of lines can be damaged.
func damagesOf(intact []byte) map[string][]byte {
	damaged := map[string][]byte{}
	for at := range intact {
		damaged[fmt.Sprint("cut to ", at)] = intact[:at]
		flipped := slices.Clone(intact)
		flipped[at] ^= 1
		damaged[fmt.Sprint("a flipped bit at ", at)] = flipped
		zeroed := slices.Clone(intact)
		clear(zeroed[at:min(at+200, len(intact))])
		damaged[fmt.Sprint("zeros at ", at)] = zeroed
	}
	lines := bytes.SplitAfter(intact, []byte("\n"))
	for i := range lines {
		others := slices.Concat(lines[:i], lines[i+1:])
		damaged[fmt.Sprint("no line ", i+1)] = slices.Concat(others...)
		damaged[fmt.Sprint("line ", i+1, " again at the end")] = slices.Concat(intact, lines[i])
	}
	return damaged
}

// A damaged log must be refused untouched, or be exactly what some write left. It may count as
// verified only if that was the last write.
func TestNoDamagedLogPassesForCurrent(t *testing.T) {
	m := testMachine(t)
	dir := t.TempDir()
	d, err := openDisk(m, dir, "a")
	labtest.Must(t, err)
	entry := func(index, term uint64) leadership.Write {
		return leadership.Write{Entries: []*pb.Entry{{Index: &index, Term: &term}}}
	}
	var logs []string
	for i, w := range []leadership.Write{
		{Base: &leadership.State{Index: 1, Cluster: 7}},
		entry(2, 2), entry(3, 2), {},
		entry(3, 3), // Without this line, the entries still follow each other.
		entry(4, 3), entry(5, 3),
	} {
		w.HardState = leadership.HardState{Term: 3, Voter: 9, Stamp: 100 + uint64(i)}
		d.log, err = d.log.After(w)
		labtest.Must(t, err)
		labtest.Must(t, d.sync(&w))
		logs = append(logs, string(formatLine(d.log)))
	}
	d.close()
	path := filepath.Join(dir, logFile)
	intact, err := os.ReadFile(path)
	labtest.Must(t, err)
	for how, damaged := range damagesOf(intact) {
		labtest.Must(t, os.WriteFile(path, damaged, 0o600))
		d, err := openDisk(m, dir, "a")
		if err != nil {
			if after, _ := os.ReadFile(path); !bytes.Equal(after, damaged) {
				t.Errorf("%s: the log is changed, and then refused", how)
			}
			continue
		}
		write := slices.Index(logs, string(formatLine(d.log)))
		diskState, err := d.state()
		d.close()
		labtest.Must(t, err)
		if write < 0 || (diskState == leadership.Verified) != (write == len(logs)-1) {
			t.Errorf("%s: it is the log of write %d, and counts as %q", how, write, diskState)
		}
	}
	labtest.Must(t, os.Remove(path))
	if diskState, err := diskStateOf(m, dir, "a"); diskState != leadership.Stale {
		t.Errorf("without its log, the directory is taken to be %q (%v)", diskState, err)
	}
}
