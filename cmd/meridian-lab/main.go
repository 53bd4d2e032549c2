// Command meridian-lab starts local clusters, measures them and breaks them. This package holds
// only flags and wiring, with one file for each command. The work is done in internal/lab.
//
// The lab starts each process of a cluster by running its own file again, so that
// `go run ./cmd/meridian-lab dev` needs nothing else to be built. For that it also accepts every
// command of `meridian`, and `store` for `meridian-store`. They run the same code as those
// programs do, and are left out of the help.
package main

import (
	"os"

	"github.com/ledgerline/meridian/internal/cli"
	"github.com/ledgerline/meridian/internal/program"
	"github.com/ledgerline/meridian/internal/program/coordinatorcmd"
	"github.com/ledgerline/meridian/internal/program/storecmd"
)

type root struct {
	Dev     devCmd     `cmd:"" help:"Start a whole cluster on this machine, under a light load."`
	Torture tortureCmd `cmd:"" help:"Inject faults into a local cluster, and check every answer."`
	Conform conformCmd `cmd:"" help:"Run your own storage node, and say which promises it keeps."`
	Sim     simCmd     `cmd:"" help:"Run the planner against a simulated cluster, and judge it."`
	Bench   benchCmd   `cmd:"" help:"Put a cluster under load, and report what it did."`
	Faulty  faultyCmd  `cmd:"" hidden:""`

	program.VersionFlag
}

type benchCmd struct {
	All benchAllCmd `cmd:"" help:"Measure gateways, routes and storage nodes at once, through events."`

	Calls  benchCallsCmd  `cmd:"" help:"Time each thing that a user calls, one call at a time."`
	Zones  benchZonesCmd  `cmd:"" help:"Time whole transactions in three zones, before and after one freezes."`
	Caller benchCallerCmd `cmd:"" help:"Time callers that block on timestamps in a busy gateway."`

	Bank benchBankCmd `cmd:"" help:"Move money between accounts, and check the balances."`

	Reports benchReportsCmd `cmd:"" help:"Have made-up storage nodes report all ranges at once."`

	Timestamps benchTimestampsCmd `cmd:"" help:"Time and check the timestamps of many gateways."`

	Merge benchMergeCmd `cmd:"" help:"Sum up the timestamp runs of several machines."`
	Probe benchProbeCmd `cmd:"" help:"Watch routes, repair and the bank through phases of faults."`

	Failover benchFailoverCmd `cmd:"" help:"Measure what each kind of fault costs the gateways."`

	Gaps benchGapsCmd `cmd:"" help:"Measure how long transfers stop for a silent node or zone."`

	ZoneLoss benchZoneLossCmd `cmd:"" help:"Measure how long payments pause as a full zone goes and returns."`

	Repair benchRepairCmd `cmd:"" help:"Measure how long repair takes, and what it costs the bank."`
	Worker benchWorkerCmd `cmd:"" hidden:""`
}

func main() {
	chosen, args := chooseProgram(os.Args[1:])
	chosen.Main(args)
}

func labProgram() program.Program {
	return program.Program{
		Name:        "meridian-lab",
		Description: "The lab is for trying, measuring and breaking Meridian.",
		Root:        new(root),
		Options:     cli.Options,
		ExitCode:    cli.ExitCode,
	}
}

// chooseProgram returns the program that a command line is meant for, and the arguments for it.
func chooseProgram(args []string) (program.Program, []string) {
	switch {
	case len(args) == 0:
		return labProgram(), args
	case args[0] == "store":
		return storecmd.Program(), args[1:]
	case coordinatorcmd.Program().Has(args[0]):
		return coordinatorcmd.Program(), args
	default:
		return labProgram(), args
	}
}
