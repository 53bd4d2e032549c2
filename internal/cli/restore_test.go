package cli

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/consensus/member"
	"github.com/ledgerline/meridian/internal/lab/labtest"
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
	err = command.Run(ctx, machine.Real())
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("the command has judged an unfinished survey: %v", err)
	}
	if !strings.Contains(err.Error(), "run this command again") {
		t.Errorf("the error names no remedy: %v", err)
	}
}

func TestARestoreRefusesARunningMembersDirectoryBeforeItActs(t *testing.T) {
	silent := httptest.NewServer(http.NotFoundHandler())
	defer silent.Close()
	members, err := leadership.ParseMembers("a=" + silent.Listener.Addr().String())
	labtest.Must(t, err)
	command := restoreCmd{File: filepath.Join(t.TempDir(), "backup"), Name: "a", Data: t.TempDir()}
	command.Yes = true
	command.DiskLost = []string{"a", "later-members"}
	command.OffBy = offByFlag(time.Now().UnixMilli())
	backup := recovery.EncodeBackup(leadership.State{Cluster: 7, Generation: 1, Members: members})
	labtest.Must(t, os.WriteFile(command.File, backup, 0o600))
	running, err := member.LockEmpty(machine.Real(), command.Data, "a")
	labtest.Must(t, err)
	defer running.Close()
	stderr := divert(t, &os.Stderr)
	err = command.Run(t.Context(), machine.Real())
	if ExitCode(err) != cmdline.ExitBadInput || !strings.Contains(err.Error(), "in use") ||
		strings.Contains(stderr(), "Waiting") {
		t.Errorf("the command prints %q, and ends with: %v", stderr(), err)
	}
}
