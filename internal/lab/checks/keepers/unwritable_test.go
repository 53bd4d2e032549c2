package keepers

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
)

// The early members must not end their generation, or the late one could not regroup with them.
func TestANodeWhoseDiskHangsStrandsNoRecovery(t *testing.T) {
	s := start(t, cluster.Config{Stores: 3})
	hung := s.Stores[2]
	named := fmt.Sprintf("to write: %d at %s", s.idOf(hung), hung.Addr)
	s.timestamp()
	for _, m := range s.Members {
		m.Kill()
	}
	for _, m := range s.Members {
		s.must(m.Reboot())
	}
	hung.Host.HangDisk()
	defer hung.Host.MendDisk()
	s.revive(s.Members[:2]...)
	time.Sleep(time.Minute)
	if printed, _ := s.run("status"); !strings.Contains(oneLine(printed), named) {
		t.Errorf("status does not name the node: %s", printed)
	}
	s.revive(s.Members[2])
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	s.must(cluster.Await(ctx, func() error { return s.tryTimestamp(ctx) }))
}

func oneLine(text string) string { return strings.Join(strings.Fields(text), " ") }

// A pause may be all that keeps a range from being cut down, so a restore must notice its loss.
func TestAPauseIsNotConfirmedUntilTheRollHasIt(t *testing.T) {
	s := start(t, cluster.Config{})
	for _, k := range s.Keepers {
		k.Kill()
	}
	if _, err := s.run("pause"); !strings.Contains(fmt.Sprint(err), "exit status 3") {
		t.Errorf("without any keeper, a pause ends with %v", err)
	}
	s.revive(s.Keepers...)
	s.operate("pause")
}
