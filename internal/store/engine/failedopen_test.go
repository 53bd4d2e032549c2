package engine

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/mutant"
)

// Pebble flushes the last run's log, which begins a compaction, and then fails to write its
// options. If it were told so, the compaction would end the process with one of several panics,
// which have only Pebble's frames in common.
func TestAStartThatMeetsAnIOErrorDoesNotPanic(t *testing.T) {
	failures := []errorfs.OpKind{
		errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileSync, errorfs.OpRename,
	}
	for i := range 20 {
		fs := vfs.NewMem()
		failing := errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == failures[i%len(failures)] && strings.HasSuffix(op.Path, ".dbtmp") {
				return errorfs.ErrInjected
			}
			return nil
		}))
		options := diskOptions(fs)
		options.DisableAutomaticCompactions = true
		db, err := pebble.Open(currentDir, options)
		labtest.Must(t, err)
		for range 10 {
			labtest.Must(t, db.Flush())
			labtest.Must(t, db.Set(Key(KeyIdentity), []byte("{}"), pebble.Sync))
		}
		labtest.Must(t, db.Close())
		if _, err := Open(failing, currentDir); !errors.Is(err, errorfs.ErrInjected) {
			t.Fatalf("the start has ended with %v", err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// A new directory has nothing to compact, so this fails without a panic if Pebble cleans up.
func TestPebbleDoesNotCleanUpAfterAFailedWrite(t *testing.T) {
	fs := vfs.NewMem()
	failing := errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".dbtmp") {
			return errorfs.ErrInjected
		}
		return nil
	}))
	_, failure := Open(failing, currentDir)
	if _, err := pebble.LockDirectory(currentDir, fs); err == nil || failure == nil {
		t.Fatalf("Pebble has given up its lock; the start has ended with %v", failure)
	}
}

func TestTheWatchOnPebblesOpenIsMissedWhenRemoved(t *testing.T) {
	labtest.Heavy(t)
	mutant.Mutant{
		File: "internal/store/engine/disk.go", Old: "openDatabase(dir, ", New: "pebble.Open(dir, ",
		Says: "Pebble has given up its lock",
	}.CaughtBy(t, "./internal/store/engine", "^TestPebbleDoesNotCleanUp")
}
