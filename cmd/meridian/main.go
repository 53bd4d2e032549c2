// Command meridian is every process of a cluster and every tool for one. This package holds flags and
// wiring, one file for each command, and nothing else. The operator's commands are in internal/cli.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/ledgerline/meridian/internal/cli"
	"github.com/ledgerline/meridian/internal/machine"
)

const description = `Meridian tells a database what time it is and where everything lives.

Exit codes: 0 done, 1 failed, 2 bad input, 3 cluster unreachable or without a leader, 4 refused, 5 warnings (status --strict).`

// root is the command line. A command's Run method may take a context.Context, which ends at SIGINT or
// SIGTERM, and a *machine.Machine.
type root struct {
	// Servers.
	Serve serveCmd `cmd:"" group:"Run a cluster" help:"Run one member of the coordinator group."`
	Relay relayCmd `cmd:"" group:"Run a cluster" help:"Run a stateless door, for more gateways."`
	Store storeCmd `cmd:"" group:"Run a cluster" help:"Run a storage node."`

	cli.Commands

	// The lab.
	Dev     devCmd     `cmd:"" group:"Try and measure" help:"Start a whole cluster on this machine, under a light load."`
	Torture tortureCmd `cmd:"" group:"Try and measure" help:"Break a local cluster in every way it must survive, and check what clients saw."`
	Sim     simCmd     `cmd:"" group:"Try and measure" help:"Run the planner against a simulated cluster of any size, and judge it."`
	Bench   benchCmd   `cmd:"" group:"Try and measure" help:"Put a cluster under load and report what it did."`
	Faulty  faultyCmd  `cmd:"" group:"Try and measure" hidden:""`
}

type benchCmd struct {
	Bank       benchBankCmd       `cmd:"" help:"Move money between accounts through stock txnkv, and check the books."`
	Reports    benchReportsCmd    `cmd:"" help:"Have many made-up storage nodes report all their ranges at once, and read the routes back."`
	Timestamps benchTimestampsCmd `cmd:"" help:"Ask for timestamps from many gateways, time each wait, and check each answer."`
	Merge      benchMergeCmd      `cmd:"" help:"Sum up the timestamp runs of several machines."`
	Probe      benchProbeCmd      `cmd:"" help:"Watch a cluster through its faults, and sum up routes, scheduling, repair and the bank by phase."`
	Failover   benchFailoverCmd   `cmd:"" help:"Start a group here, and measure what each kind of fault costs the gateways."`
	Repair     benchRepairCmd     `cmd:"" help:"Start a cluster here, kill a node and then a rack, and measure what repair costs the bank."`
	Worker     benchWorkerCmd     `cmd:"" hidden:""`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	if err := run(ctx, machine.Real(), os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "meridian:", strings.ReplaceAll(err.Error(), "\n", "; "))
		os.Exit(cli.ExitCode(err))
	}
}

// run parses args and runs the command that they name on the host m.
func run(ctx context.Context, m *machine.Machine, args []string) error {
	if len(args) == 0 {
		args = []string{"--help"}
	}
	parsed, err := newParser(kong.BindTo(ctx, (*context.Context)(nil)), kong.Bind(m)).Parse(args)
	if err != nil {
		return cli.BadInput(withHelpHint(err))
	}
	return parsed.Run()
}

func newParser(bindings ...kong.Option) *kong.Kong {
	return kong.Must(new(root), append(bindings,
		kong.Name("meridian"),
		kong.Description(description),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true, WrapUpperBound: 110}),
		kong.PostBuild(inheritExamples),
		cli.NodeIDs, cli.RangeIDs, cli.Vars,
	)...)
}

// inheritExamples gives a subcommand without examples those of its command.
func inheritExamples(k *kong.Kong) error {
	for _, command := range k.Model.Children {
		for _, sub := range command.Children {
			sub.Detail = cmp.Or(sub.Detail, command.Detail)
		}
	}
	return nil
}

func withHelpHint(err error) error {
	var parse *kong.ParseError
	if !errors.As(err, &parse) || parse.Context == nil || strings.Contains(err.Error(), "did you mean") {
		return err
	}
	command := "meridian"
	if node := parse.Context.Selected(); node != nil {
		command = node.FullPath()
	}
	return fmt.Errorf("%w (see `%s --help`)", err, command)
}
