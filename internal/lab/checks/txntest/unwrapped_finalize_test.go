package txntest

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// startAdmitting returns a cluster of 0.2.0 that an upgrade has left serving PD's unwrapped client.
func startAdmitting(t *testing.T) *cluster.Cluster {
	founder := labtest.Release020Dev.Binary(t)
	c := labtest.Start(t, cluster.Config{Binary: founder, Members: 1, Relays: 1, Stores: 1})
	install(t, c, labtest.Release020.Binary(t), c.Nodes()...)
	return c
}

func install(t *testing.T, c *cluster.Cluster, binary string, nodes ...*cluster.Node) {
	for _, n := range nodes {
		n.Install(binary)
		labtest.Must(t, errors.Join(n.Stop(), n.Start()))
		labtest.Await(t, func() error { return c.Get(t.Context(), n, "/readyz", nil) })
	}
}

// expectFinalizing repeats the command until it succeeds, or asks about the unwrapped client.
func expectFinalizing(t *testing.T, c *cluster.Cluster, want string) {
	t.Helper()
	var said string
	labtest.Await(t, func() error {
		printed, err := operate(t, c, "upgrade", "finalize", "--yes")
		said = fmt.Sprint(printed, err)
		if strings.Contains(said, "then finalize again") {
			return nil
		}
		return err
	})
	if !strings.Contains(said, want) {
		t.Fatalf("finalizing does not say %q, but: %s", want, said)
	}
}

func TestFinalizingEndsAnAdmissionThatNobodyChose(t *testing.T) {
	c := startAdmitting(t)
	install(t, c, servers(t), c.Nodes()...)
	labtest.Must(t, c.Set(labtest.Context(t), "repair_wait", "7m")) // That is no such choice.
	expectFinalizing(t, c, "no longer served")
	awaitTimestamps(t, false, openUnwrapped(t, c.Members[0]), openUnwrapped(t, c.Relays[0]))
}

func TestFinalizingWaitsForAChoiceWhileTheUnwrappedClientIsInUse(t *testing.T) {
	for _, at := range []string{"a member", "a relay", "a relay of 0.2.0"} {
		t.Run(at, func(t *testing.T) {
			c := startAdmitting(t)
			frontend := c.Relays[0]
			install(t, c, servers(t), c.Members...)
			switch at {
			case "a member":
				frontend = c.Members[0]
			case "a relay":
				install(t, c, servers(t), frontend)
			}
			client := openUnwrapped(t, frontend)
			awaitTimestamps(t, true, client)
			// The word of a use takes a moment, for which the old storage node prevents finalizing.
			for range 100 {
				_, err := operate(t, c, "upgrade", "finalize", "--yes")
				if strings.Contains(fmt.Sprint(err), "seems to have used it") {
					break
				}
				time.Sleep(200 * time.Millisecond)
			}
			install(t, c, servers(t), c.Stores...)
			expectFinalizing(t, c, "seems to have used it")
			labtest.Must(t, c.Set(labtest.Context(t), "admit_unwrapped_pd", "true"))
			expectFinalizing(t, c, "Format level 3 is now active")
			if said, _ := operate(t, c, "status"); !strings.Contains(said, "unwrapped_pd=false") {
				t.Errorf("finalizing has overruled the operator's choice:\n%s", said)
			}
			awaitTimestamps(t, true, client)
		})
	}
}

func TestFinalizingAsksAboutAnAdmissionThatMayHaveBeenChosen(t *testing.T) {
	c := startAdmitting(t)
	labtest.Must(t, c.Set(labtest.Context(t), "admit_unwrapped_pd", "true"))
	install(t, c, servers(t), c.Nodes()...)
	labtest.Must(t, c.Set(labtest.Context(t), "repair_wait", "7m")) // That is no such choice.
	expectFinalizing(t, c, "does not say whether you chose")
	labtest.Must(t, c.Set(labtest.Context(t), "admit_unwrapped_pd", "false"))
	expectFinalizing(t, c, "Format level 3 is now active")
}
