package cli

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/recovery"
)

func TestAnInterruptedRestoreBlamesNobody(t *testing.T) {
	members, err := leadership.ParseMembers("a=127.0.0.1:1")
	command := restoreCmd{File: filepath.Join(t.TempDir(), "backup"), Name: "a", Data: t.TempDir()}
	backup := recovery.EncodeBackup(leadership.State{Cluster: 7, Generation: 1, Members: members})
	if err := errors.Join(err, os.WriteFile(command.File, backup, 0o600)); err != nil {
		t.Fatal(err)
	}
	ctx, interrupt := context.WithCancel(t.Context())
	interrupt()
	if err := command.Run(ctx, machine.Real()); !errors.Is(err, context.Canceled) {
		t.Errorf("the command has judged an unfinished survey: %v", err)
	}
}
