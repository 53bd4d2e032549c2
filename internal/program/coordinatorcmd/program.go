// Package coordinatorcmd is the command line of `meridian`. It wires up a member in serve.go and a
// relay in relay.go. The operator's commands are in package cli.
package coordinatorcmd

import (
	"github.com/ledgerline/meridian/internal/cli"
	"github.com/ledgerline/meridian/internal/program"
)

const description = "Meridian hands out the timestamps of a distributed database, and decides " +
	"where its replicas live.\n\n" +
	"Exit codes: 0 done, 1 failed, 2 bad input, 3 cluster unreachable or without a leader, " +
	"4 refused, 5 warnings (status --strict)."

type root struct {
	Serve serveCmd `cmd:"" group:"Run a cluster" help:"Run one member of the coordinator group."`
	Relay relayCmd `cmd:"" group:"Run a cluster" help:"Run a stateless frontend, for more gateways."`

	cli.Commands
	program.VersionFlag
}

// Program returns the program `meridian`.
func Program() program.Program {
	return program.Program{
		Name:        "meridian",
		Description: description,
		Root:        new(root),
		Moved: map[string]string{
			"store":   "meridian-store",
			"dev":     "meridian-lab dev",
			"bench":   "meridian-lab bench",
			"torture": "meridian-lab torture",
			"sim":     "meridian-lab sim",
		},
	}
}

// stockFlags are taken by members and relays, since both serve stock PD clients.
type stockFlags struct {
	NoSteering bool `help:"Do not spread or move stock PD clients. Give it to every server."`
	NoBypass   bool `help:"Leave PD's timestamp streams to grpc-go, at twice the processor time."`

	TrustRelays bool `help:"With TLS, send stock PD clients to relays too. They cannot detect a relay that lies."`
}
