package torture

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/mutant"
)

const ordinaryFlags = "--seed 1 --relays 1 --stores 4 --once --duration 20m --longest 0s --faults "

//suite:quiet
func TestPaymentsGoOnThroughOrdinaryFaults(t *testing.T) {
	t.Parallel()
	labtest.NeedNamespaces(t)
	for _, faults := range []string{
		"large-packets,dead-dns,store-link", "blocked-logs,fleet-restart,lookup-storm",
	} {
		t.Run(faults, func(t *testing.T) {
			t.Parallel()
			report := runCommand(t, labtest.Binary(t), ordinaryFlags+faults)
			if report.Violations > 0 || report.ByWorkload["payments under a fault"] != 6 {
				t.Fatalf("rerun with: meridian-lab torture %s", ordinaryFlags+faults)
			}
		})
	}
}

// This mutant forgets a name's addresses at each lookup. Every answer stays right.
func TestTortureCatchesPaymentsThatStop(t *testing.T) {
	t.Parallel()
	labtest.NeedNamespaces(t)
	binary := mutant.Binary(t, mutant.Edit{
		File: "client/dial/name.go",
		Old:  "	go n.lookUp()",
		New:  "n.ips = nil; go n.lookUp()",
	})
	report := runCommand(t, binary, ordinaryFlags+"dead-dns")
	expectViolation(t, report, "liveness", "tellers have made no payment")
}
