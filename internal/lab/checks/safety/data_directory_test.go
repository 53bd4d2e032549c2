package safety

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/machine"
)

// eachEntry visits all that a server has in its directory. A file may go while the server runs.
func eachEntry(t *testing.T, n *cluster.Node, visit func(path string, mode fs.FileMode)) {
	labtest.Must(t, filepath.Walk(n.DataDir(), func(path string, i fs.FileInfo, err error) error {
		if err == nil && path != n.DataDir() {
			visit(path, i.Mode())
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}))
}

//suite:real Each process must have its own umask.
func TestOtherUsersCannotReadAServersFiles(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0o022))
	s := startStorage(t, cluster.Config{Members: 1, Stores: 1, Ranges: 1})
	expectPrivate := func(when string) {
		s.putUntilAcknowledged("balance", when)
		for _, n := range s.Nodes() {
			eachEntry(t, n, func(path string, mode fs.FileMode) {
				if mode&0o077 != 0 {
					t.Errorf("%s, %s has the mode %v", when, path, mode)
				}
			})
		}
	}
	expectPrivate("at first")

	for _, n := range s.Nodes() {
		s.must(n.Stop(), os.Chmod(n.DataDir(), 0o755))
		eachEntry(t, n, func(path string, mode fs.FileMode) { s.must(os.Chmod(path, mode|0o055)) })
		s.must(n.Start())
	}
	expectPrivate("after a start on open files")
	for _, n := range s.Nodes() {
		info, err := os.Stat(n.DataDir())
		s.must(err)
		if info.Mode().Perm() != 0o755 {
			t.Errorf("%s has changed the mode of --data itself to %v", n.Name, info.Mode())
		}
	}
}

func TestANodeStopsOnceItsFilesAreGone(t *testing.T) {
	removing := func(pattern string) func(*cluster.Node) error {
		return func(n *cluster.Node) (err error) {
			for _, path := range databaseFiles(n, pattern) {
				err = errors.Join(err, os.Remove(path))
			}
			return err
		}
	}
	for name, lose := range map[string]func(n *cluster.Node) error{
		"directory": func(n *cluster.Node) error { return os.RemoveAll(n.DataDir()) },
		"logs":      removing("*.log"),
		"manifest":  removing("MANIFEST-*"),
	} {
		t.Run(name, func(t *testing.T) {
			s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1})
			s.putUntilAcknowledged("balance", "1")
			victim := s.Stores[0]
			s.must(lose(victim))
			err := victim.AwaitCrash(labtest.Context(t))
			if err == nil || !strings.Contains(victim.LogTail(5), machine.ErrFileGone.Error()) {
				t.Fatalf("the node should stop, and say why: %v", err)
			}
			s.putUntilAcknowledged("balance", "2")
		})
	}
}
