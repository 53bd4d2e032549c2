package simos

import (
	"context"
	"os"
	"path/filepath"
	"slices"

	"github.com/ledgerline/meridian/internal/cli"
	"github.com/ledgerline/meridian/internal/lab/faults/fault"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/program"
	"github.com/ledgerline/meridian/internal/program/coordinatorcmd"
	"github.com/ledgerline/meridian/internal/program/storecmd"
)

// pausesMembers is seeded.PausesMembers for this run's seed.
var pausesMembers = os.Getenv("MERIDIAN_PAUSES") == "true"

func isMember(args []string) bool { return slices.Contains(args, "serve") }

// mainOf returns the main function of a program of this checkout.
func mainOf(path string, args []string) func() {
	switch path {
	case filepath.Join(labtest.SimulatedPrograms, "meridian"):
		return func() { coordinatorcmd.Program().Main(args) }
	case filepath.Join(labtest.SimulatedPrograms, "meridian-store"):
		return func() { storecmd.Program().Main(args) }
	case filepath.Join(labtest.SimulatedPrograms, "meridian-lab"):
		return func() {
			chosen, args := chooseProgram(args)
			chosen.Main(args)
		}
	}
	refuse("the program %s", path)
	return nil
}

// chooseProgram does what meridian-lab does, which as a main package cannot be imported.
func chooseProgram(args []string) (program.Program, []string) {
	switch {
	case len(args) == 0 || slices.Contains([]string{"dev", "torture", "sim", "bench"}, args[0]):
		refuse("meridian-lab's own commands, such as %q", args)
	case args[0] == "store":
		return storecmd.Program(), args[1:]
	case args[0] == "faulty":
		lab := program.Program{Name: "meridian-lab", Root: new(faultyCmd), ExitCode: cli.ExitCode}
		return lab, args[1:]
	}
	return coordinatorcmd.Program(), args
}

type faultyCmd struct {
	Page    string   `arg:""`
	Command []string `arg:"" passthrough:""`
}

func (c *faultyCmd) Run(ctx context.Context) error {
	host, err := fault.Open(c.Page)
	if err != nil {
		return err
	}
	chosen, args := chooseProgram(c.Command)
	return chosen.Run(ctx, host.Machine(), args)
}
