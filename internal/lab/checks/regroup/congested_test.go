package regroup

import (
	"context"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/faults/network"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/machine"
)

// Behind a full queue, a round trip takes so long that no handshake ends within a second. No leader
// could serve there, but the members must have agreed on their log by the time that it drains.
func TestTwoMembersRejoinBehindAFullQueue(t *testing.T) {
	net, err := network.New()
	labtest.Must(t, err)
	t.Cleanup(net.Close)
	c := labtest.Start(t, cluster.Config{Network: net, TLS: true})
	for _, n := range c.Members[:2] {
		n.Kill()
	}
	for _, n := range c.Members[:2] {
		labtest.Must(t, n.Reboot())
	}
	hosts := cluster.Hosts(c.Members...)
	fullQueue := network.Impairment{Delay: 300 * time.Millisecond, Loss: 0.1}
	drain, err := net.Impair(fullQueue, network.Links{From: hosts, To: hosts})
	labtest.Must(t, err)
	for _, n := range c.Members[:2] {
		labtest.Must(t, n.Start())
	}

	began := time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	for _, n := range c.Members {
		for labtest.Status(t, c, n).DiskState != leadership.Verified {
			if !machine.Sleep(ctx, 100*time.Millisecond) {
				t.Fatalf("%s has not rejoined: %s", n.Name, labtest.Status(t, c, n).Waiting)
			}
		}
	}
	t.Logf("all had rejoined after %v", time.Since(began).Round(time.Second))
	labtest.Must(t, drain())
	labtest.Must(t, c.Settle(labtest.Context(t)))
}
