package torture

import (
	"errors"
	"os"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/faults/network"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/mutant"
)

//suite:quiet
func TestSicknessesShowNoViolation(t *testing.T) {
	t.Parallel()
	labtest.NeedNamespaces(t)
	const flags = "--seed 1 --relays 1 --stores 3 --once --duration 10m --longest 0s " +
		"--faults sickness,sickness-pair,noisy-network,kill"
	report := runCommand(t, labtest.Binary(t), flags)
	if report.Violations > 0 || report.ByWorkload["P8"] == 0 {
		t.Fatalf("rerun with: meridian-lab torture %s", flags)
	}
}

//suite:quiet
func TestServingThroughXDPShowsNoViolation(t *testing.T) {
	t.Parallel()
	labtest.NeedNamespaces(t)
	if os.Geteuid() != 0 {
		labtest.Need(t, errors.New("only root may load an XDP program"))
	}
	const flags = "--seed 1 --tls --xdp --relays 1 --stores 0 --once --duration 10m --longest 0s " +
		"--faults sickness,noisy-network,kill,freeze"
	if runCommand(t, labtest.Binary(t), flags).Violations > 0 {
		t.Fatalf("rerun with: meridian-lab torture %s", flags)
	}
}

// This mutant never gives up on UDP once that has worked. It is caught when recoveryTimeout has
// passed.
func TestTortureCatchesAGatewayThatIsLeftWithoutService(t *testing.T) {
	t.Parallel()
	labtest.NeedNamespaces(t)
	binary := mutant.Binary(t, mutant.Edit{
		File: "client/fastlane/transport.go",
		Old:  "if !suspect || tooSoon {",
		New:  "if true || !suspect || tooSoon {",
	}, mutant.Edit{
		File: "client/fastlane/keeper.go",
		Old:  "k.ticket != nil && k.areOpensInVain\n",
		New:  "false\n",
	})
	const flags = "--seed 1 --relays 0 --stores 0 --once --duration 10m --faults udp-blocked"
	expectViolation(t, runCommand(t, binary, flags), "P8", "timestamps for own")
}

func TestP8IsOwedAtEachFrontendThatReachesAMajority(t *testing.T) {
	for _, test := range []struct {
		cuts []string // Each is a sender and a receiver.
		want string
	}{
		{nil, "r a b c"},
		{[]string{"ab"}, "r a b c"},
		{[]string{"ab", "ca"}, "r b c"},
		{[]string{"ab", "ca", "rb", "cr"}, "b c"},
		{[]string{"ra", "rb"}, "r a b c"},
		{[]string{"ab", "bc", "ca"}, ""},
	} {
		nodes := map[rune]*cluster.Node{}
		var all []*cluster.Node
		for _, name := range "abcr" {
			nodes[name] = &cluster.Node{Name: string(name), Net: new(network.Host)}
			all = append(all, nodes[name])
		}
		links := cutLinks{}
		for _, cut := range test.cuts {
			from := nodes[rune(cut[0])]
			to := nodes[rune(cut[1])]
			links.add(network.Links{From: cluster.Hosts(from), To: cluster.Hosts(to)})
		}
		if got := names(links.frontends(all[:3], all[3:])); got != test.want {
			t.Errorf("with %v cut, service is owed at %q, want %q", test.cuts, got, test.want)
		}
	}
}
