package safety

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
)

// The only survivor was down during the revocation, but every storage node knows of it.
func TestAMemberThatMissedARevocationRefusesThatAdminsRecovery(t *testing.T) {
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
	stolen := filepath.Join(filepath.Dir(c.Certs(trust.Admin)), "guests", thief.String())
	ignoring := []string{"--ignore-store", c.Stores[0].Addr + "," + c.Stores[1].Addr}
	for _, run := range []struct {
		certs   string
		flags   []string
		refusal string
	}{
		// The thief ignores the nodes first, while nothing has told the member of the revocation.
		{stolen, ignoring, "member's own --certs"},
		{stolen, nil, "has been revoked"},
		{c.Members[1].Flag("--certs"), nil, "the certificate that it runs with"},
		{c.Certs(trust.Admin), nil, ""},
		{stale.Flag("--certs"), ignoring, ""},
	} {
		command := []string{"recover", "--dry-run", "--addr", stale.Addr, "--certs", run.certs}
		command = append(command, run.flags...)
		labtest.Await(t, func() error {
			_, err := labtest.RunNaming(t, command...)
			if run.refusal == "" {
				return err
			}
			if err == nil {
				t.Errorf("the revoked admin or another member gets a plan from %q", command)
			}
			if strings.Contains(fmt.Sprint(err), run.refusal) {
				return nil
			}
			return err
		})
	}
}
