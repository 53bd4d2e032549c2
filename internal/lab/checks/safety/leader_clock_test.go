package safety

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/mutant"
)

// A real process cannot be put back with its memory. So this build's grants tell an early clock
// for as long as a file exists, which is all that a frontend could see of a rollback.
func TestNoFrontendConfirmsALeaderWhoseClockHasGoneBack(t *testing.T) {
	t.Parallel()
	const quorumCheck = "internal/consensus/leadership/quorumcheck.go"
	binary := mutant.Binary(t,
		mutant.Edit{File: quorumCheck, Old: `"fmt"`, New: `"fmt"; "os"`},
		mutant.Edit{File: quorumCheck, Old: "v.LeaderClock = now", New: `v.LeaderClock = now
			if _, err := os.Stat(os.Getenv("MERIDIAN_BOOT_DIR") + "-put-back"); err == nil {
				v.LeaderClock = 1
			}`},
	)
	c := labtest.Start(t, cluster.Config{Binary: binary, TLS: true, Relays: 1})
	awaitPasses(t, c)
	gateways := map[*cluster.Node]*client.Client{}
	for _, n := range c.Nodes() {
		gateways[n] = dialOnly(t, c, []string{n.Addr})
	}
	// After a chance election, a third member could support a leader that it has yet to hear.
	third := cluster.Except(c.Members, labtest.Leader(t, c))[0]
	third.Kill()
	delete(gateways, third)
	ask := func(gateway *client.Client) error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := gateway.Timestamp(ctx)
		return err
	}
	awaitAnswers := func() {
		for _, gateway := range gateways {
			labtest.Await(t, func() error { return ask(gateway) })
		}
	}
	switchOf := func(n *cluster.Node) string {
		return filepath.Join(filepath.Dir(n.DataDir()), "boot-put-back")
	}

	awaitAnswers()
	for _, n := range c.Members {
		labtest.Must(t, os.WriteFile(switchOf(n), nil, 0o600))
	}
	for n, gateway := range gateways {
		if ask(gateway) == nil {
			t.Errorf("%s has confirmed a grant from the leader's past", n.Name)
		}
	}
	for _, n := range c.Members {
		labtest.Must(t, os.Remove(switchOf(n)))
	}
	awaitAnswers()
}
