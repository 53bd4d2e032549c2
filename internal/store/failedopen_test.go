package store

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ledgerline/meridian/internal/lab/knownbug"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// Pebble flushes the last run's log, which begins a compaction, and then fails to write its
// options. The compaction outlives the failure, and ends the process with one of several panics,
// which have only Pebble's frames in common.
func TestAStartThatMeetsAnIOErrorDoesNotPanic(t *testing.T) {
	knownbug.Expect(t, "failed-open-panic", "cockroachdb/pebble/v2")
	fs := vfs.NewMem()
	failing := errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".dbtmp") {
			return errorfs.ErrInjected
		}
		return nil
	}))
	for range 20 {
		options := diskOptions(fs)
		options.DisableAutomaticCompactions = true
		db, err := pebble.Open(currentDir, options)
		labtest.Must(t, err)
		for range 10 {
			labtest.Must(t, db.Flush())
			labtest.Must(t, db.Set(key(keyIdentity), []byte("{}"), pebble.Sync))
		}
		labtest.Must(t, db.Close())
		if _, err := openDisk(failing, currentDir); err == nil {
			t.Fatal("the start has not failed")
		}
		time.Sleep(100 * time.Millisecond)
	}
}
