package safety

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/knownbug"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
)

// The only survivor was down during the revocation, but every storage node knows of it.
func TestAMemberThatMissedARevocationRefusesThatAdminsRecovery(t *testing.T) {
	knownbug.Expect(t, "revoked-admin-recovers-stale-member", "the revoked admin gets a plan")
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Stores: 2, TLS: true})
	readRoutes(t, c).await(1)
	stale := c.Members[0]
	awaitNodesInLog(t, c, stale)
	stale.Kill()
	revokeEverywhere(t, c, trust.Admin, "thief")
	for _, n := range c.Members[1:] {
		n.Kill()
	}
	labtest.Must(t, stale.Start())

	thief := trust.Caller{Role: trust.Admin, Name: "thief"}
	certs := filepath.Join(filepath.Dir(c.Certs(trust.Admin)), "guests", thief.String())
	plain := []string{"recover", "--dry-run", "--addr", stale.Addr, "--certs", certs}
	ignoring := append(plain, "--ignore-store", c.Stores[0].Addr+","+c.Stores[1].Addr)
	for _, command := range [][]string{plain, ignoring} {
		var isRefused bool
		labtest.Await(t, func() error {
			_, err := labtest.RunNaming(t, command...)
			isRefused = strings.Contains(fmt.Sprint(err), "bad certificate")
			if isRefused {
				return nil
			}
			return err
		})
		if !isRefused {
			t.Errorf("the revoked admin gets a plan from %q", command)
		}
	}
}
