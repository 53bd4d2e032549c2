// Package coordinatorcmd is the command line of `meridian`. It wires up a member in serve.go, a
// relay in relay.go, a keeper in keeper.go and an agent in agent.go. The operator's commands are in
// package cli.
package coordinatorcmd

import (
	"fmt"

	"github.com/ledgerline/meridian/client/zone"
	"github.com/ledgerline/meridian/internal/cli"
	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/program"
)

const description = "Meridian hands out the timestamps of a distributed database, and decides " +
	"where its replicas live.\n\n" +
	"Exit codes: 0 done, 1 failed, 2 bad input, 3 cluster unreachable or without a leader, " +
	"4 refused, 5 warnings (status --strict)."

type root struct {
	Serve serveCmd `cmd:"" group:"Run a cluster" help:"Run one member of the coordinator group."`
	Relay relayCmd `cmd:"" group:"Run a cluster" help:"Run a stateless frontend, for more gateways."`
	Agent agentCmd `cmd:"" group:"Run a cluster" help:"Serve the gateways of this machine, in any language."`

	Keeper keeperCmd `cmd:"" group:"Run a cluster" help:"Run a keeper of the roll, for a cluster without meridian-store."`

	cli.Commands
	program.VersionFlag
}

// Program returns the program `meridian`.
func Program() program.Program {
	return program.Program{
		Name:        "meridian",
		Description: description,
		Root:        new(root),
		Options:     cli.Options,
		ExitCode:    cli.ExitCode,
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
	// NoSteering sends every stock client to the leader, so that none needs to reach a relay, and a
	// follower's death gives none an error. It used 5.1 to 5.8 s of processor time for a million
	// timestamps, against 6.2 to 6.3 s with steering as first built. It is off because a frozen
	// leader then stalls those clients for 4 to 6 s, against 72 to 146 ms at relays. Turn it on
	// where a firewall hides the relays from them. See journal/stock-steering.md.
	NoSteering bool `help:"Do not spread or move stock PD clients. Give it to every server."`
	// NoBypass takes our own HTTP/2 code out of the path of a timestamp. No gain from that has been
	// measured. It is off because a message then costs 25 to 31 µs of processor time, against 13 to
	// 16 µs, and the p99 wait at the peak load is about 70 ms, against 34 to 39 ms. Turn it on if a
	// client's timestamp stream fails, to rule that code out. See journal/stock-client.md.
	NoBypass bool `help:"Leave PD's timestamp streams to grpc-go, at twice the processor time."`

	// TrustRelays lets relays hide a leader's failure from stock clients. Without TLS, that cut
	// their stall from 4 to 6 s to 72 to 146 ms, and the gain under TLS was not measured. It is off
	// because a stock client never starts if it cannot reach its relay, and cannot check a proof,
	// so that a stolen relay certificate could give it repeated timestamps. Turn it on only if all
	// clients reach the relays, and those are guarded as well as the members. See
	// journal/relay-proofs.md and journal/stock-steering.md.
	TrustRelays bool `help:"Send stock PD clients to relays too. They must reach every relay, and cannot detect one that lies."`
}

type zoneFlag struct {
	// Zone saves the gateways of this zone one round trip between zones. It is empty because a
	// server cannot find out its zone. Set it in a cluster that has several. See journal/zones.md.
	Zone string `placeholder:"NAME" help:"The zone that this server is in, spelt as in the storage nodes' labels. Gateways prefer the servers of their own zone."`
}

func (f zoneFlag) parseZone() (zone.Name, error) {
	name, err := zone.Parse(f.Zone)
	if err != nil {
		return "", cmdline.BadInput(fmt.Errorf("--zone: %w", err))
	}
	return name, nil
}

type xdpFlag struct {
	// XDP let saturated members answer about 30% more messages than UDP sockets did. It
	// is off because it needs privileges, bypasses the host's firewall, and has been tried only on
	// veth devices. Turn it on if meridian_frontend_interval_seconds is often above 0. See
	// journal/af-xdp.md.
	XDP string `name:"xdp" placeholder:"DEVICE" help:"Serve gateways through AF_XDP on this network device, bypassing its firewall. It needs --certs and privileges."`
}
