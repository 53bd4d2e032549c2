package safety

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/faults/hostile"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/mutant"
)

// A real process cannot be put back with its memory. So this build's grants tell an early clock
// for as long as a file exists, which is all that a frontend could see of a rollback.
func binaryThatCanBePutBack(t *testing.T) string {
	const quorumCheck = "internal/consensus/quorum/serving.go"
	return mutant.Binary(t,
		mutant.Edit{File: quorumCheck, Old: `"time"`, New: `"os"; "time"`},
		mutant.Edit{File: quorumCheck, Old: "v.LeaderClock = now", New: `v.LeaderClock = now
			if _, err := os.Stat(os.Getenv("MERIDIAN_BOOT_DIR") + "-put-back"); err == nil {
				v.LeaderClock = 1
			}`},
	)
}

func switchOf(n *cluster.Node) string {
	return filepath.Join(filepath.Dir(n.DataDir()), "boot-put-back")
}

// The thief passes on whatever the members say, and compares no clocks.
func TestNoGatewayTakesAGrantFromTheLeadersPastThroughAThief(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Binary: binaryThatCanBePutBack(t), TLS: true})
	awaitPasses(t, c)
	thief := startTunnellingThief(t, c, hostile.Truth)
	gateway := dialOnly(t, c, []string{thief.Addr})
	newRecord(t).take(gateway)
	for _, n := range c.Members {
		labtest.Must(t, os.WriteFile(switchOf(n), nil, 0o600))
	}
	// Just after a chance change of leader, a member may support one that it has yet to hear.
	const mostByChance = 20
	asked := 0
	for refusals := gateway.Stats().Refusals; gateway.Stats().Refusals == refusals; {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		_, err := gateway.Timestamp(ctx)
		cancel()
		asked++
		if asked > mostByChance {
			t.Fatalf("no grant from the leader's past is refused, and the error is %v", err)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func TestNoFrontendConfirmsALeaderWhoseClockHasGoneBack(t *testing.T) {
	t.Parallel()
	binary := binaryThatCanBePutBack(t)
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
	putBack := func() (confirming []string) {
		for _, n := range c.Members {
			labtest.Must(t, os.WriteFile(switchOf(n), nil, 0o600))
		}
		for n, gateway := range gateways {
			if ask(gateway) == nil {
				confirming = append(confirming, n.Name)
			}
		}
		for _, n := range c.Members {
			labtest.Must(t, os.Remove(switchOf(n)))
		}
		awaitAnswers()
		return confirming
	}

	awaitAnswers()
	// If the timestamps change hands by chance, the other member has yet to hear the new clock.
	confirming := putBack()
	for round := 1; round < 3 && len(confirming) > 0; round++ {
		t.Logf("in round %d, %v confirmed", round, confirming)
		confirming = putBack()
	}
	for _, name := range confirming {
		t.Errorf("%s has confirmed a grant from the leader's past", name)
	}
}
