package safety

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
)

// P8. A revocation that the node has missed shows that it follows the new members.
func TestANodeThatWasFrozenWhileAllMembersWereReplacedFindsTheNewOnes(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Stores: 3, Ranges: 1, TLS: true, Faulty: true})
	labtest.AwaitNotaries(t, c)
	frozen := c.Stores[0]
	// Otherwise the answer to its poll, with a new member's address, would wait in its socket.
	cluster.Partition([]*cluster.Node{frozen}, c.Members)
	frozen.Freeze()
	operate := func(args ...string) {
		args = slices.Concat(args, c.OperatorFlags())
		labtest.Await(t, func() error {
			_, err := labtest.Run(t, args...)
			return err
		})
	}
	old := slices.Clone(c.Members)
	for range old {
		added, err := c.Add(cluster.Member)
		labtest.Must(t, err)
		operate("member", "add", added.Name+"="+added.Addr)
		labtest.Must(t, added.Start())
		labtest.Must(t, c.Settle(labtest.Context(t)))
	}
	for _, removed := range old {
		operate("member", "remove", removed.Name, "--yes")
		time.Sleep(5 * time.Second) // The running nodes follow.
		removed.Kill()
	}
	c.Members = c.Members[len(old):]
	operate("cert", "revoke", "--role", string(trust.Gateway), "--name", "thief", "--yes")
	frozen.Thaw()
	labtest.Await(t, func() error { return fileHas(frozen, "revoked.json", "thief") })
	labtest.Await(t, func() error {
		_, err := labtest.Run(t, "ready", frozen.Addr, "--certs", c.Certs(trust.Admin))
		return err
	})
}
