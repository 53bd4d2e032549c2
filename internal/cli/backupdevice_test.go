package cli

import (
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/machine"
)

func TestABackupOverwritesNoDisk(t *testing.T) {
	var command backupCmd
	command.Data = t.TempDir()
	command.File = filepath.Join(t.TempDir(), "disk")
	// No device has the number 0.
	labtest.Need(t, syscall.Mknod(command.File, syscall.S_IFBLK|0o600, 0))
	err := command.Run(t.Context(), machine.Real())
	if !strings.Contains(fmt.Sprint(err), "is a disk") {
		t.Errorf("the backup ends with %v", err)
	}
}
